#include "merger/read/fair_queue.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "runtime/post_result.h"

namespace storylog {
namespace {

Error make_abandoned_error() { return {ErrorCode::kUnavailable, "no client waits for the queued tier read"}; }

}  // namespace

void FairQueue::request_slot(const ReadTicketPointer& ticket, std::function<void(const Result<void>&)> callback) {
  STORYLOG_CHECK(ticket->queue == nullptr);
  ticket->queue = this;
  const auto [entry, is_new] = clients_by_key_.try_emplace(ticket->client_key);
  if (is_new) entry->second = clients_.insert(clients_.end(), {ticket->client_key});
  entry->second->reads.push_back({ticket, std::move(callback)});
  if (++queued_count_ > max_queued_count_) {
    const auto count_reads = [](const ClientQueue& client) { return client.reads.size(); };
    auto longest = std::ranges::max_element(clients_, {}, count_reads);
    if (longest->reads.size() == entry->second->reads.size()) longest = entry->second;
    reject_read(longest->reads.back(),
                make_error(ErrorCode::kOverloaded, "{} tier reads are queued", max_queued_count_));
    longest->reads.pop_back();
    remove_if_empty(longest);
  }
  start_reads();
}

void FairQueue::force_slot(ReadTicket& ticket) {
  STORYLOG_CHECK(!ticket.start_time);
  ticket.queue = this;
  ticket.start_time = runtime_.get_monotonic_time();
  ++running_count_;
}

void FairQueue::release_slot(ReadTicket& ticket, bool has_succeeded) {
  STORYLOG_CHECK(ticket.queue == this && ticket.start_time);
  ticket.queue = nullptr;
  ticket.start_time.reset();
  --running_count_;
  if (has_succeeded) last_success_time_ = runtime_.get_monotonic_time();
  start_reads();
}

void FairQueue::remove_abandoned_reads() {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const auto is_abandoned = [now](const QueuedRead& read) { return read.ticket->cancel_time <= now; };
  for (auto next = clients_.begin(); next != clients_.end();) {
    const auto client = next++;
    for (QueuedRead& read : client->reads) {
      if (is_abandoned(read)) reject_read(read, make_abandoned_error());
    }
    std::erase_if(client->reads, is_abandoned);
    remove_if_empty(client);
  }
}

void FairQueue::start_reads() {
  while (running_count_ < slot_count_ && !clients_.empty()) {
    const auto client = clients_.begin();
    QueuedRead read = std::move(client->reads.front());
    client->reads.pop_front();
    if (!remove_if_empty(client)) clients_.splice(clients_.end(), clients_, client);
    if (read.ticket->cancel_time <= runtime_.get_monotonic_time()) {
      reject_read(read, make_abandoned_error());
      continue;
    }
    --queued_count_;
    force_slot(*read.ticket);
    read.callback({});
  }
}

void FairQueue::reject_read(QueuedRead& read, Error error) {
  STORYLOG_COVER("merger.read_shed");
  --queued_count_;
  read.ticket->queue = nullptr;
  post_result(runtime_, std::move(read.callback), Result<void>(std::move(error)));
}

bool FairQueue::remove_if_empty(ClientIterator client) {
  if (!client->reads.empty()) return false;
  clients_by_key_.erase(client->client_key);
  clients_.erase(client);
  return true;
}

}  // namespace storylog
