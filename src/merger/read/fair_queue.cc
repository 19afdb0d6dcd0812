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
  reads_.push_item(ticket->chronicle_key, ticket->client_key, {ticket, std::move(callback)});
  if (reads_.get_size() > max_queued_count_) {
    reject_read(reads_.pop_excess_item(ticket->chronicle_key, ticket->client_key),
                make_error(ErrorCode::kOverloaded, "{} tier reads are queued", max_queued_count_));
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
  reads_.remove_items([&](const QueuedRead& read) {
    if (read.ticket->cancel_time > now) return false;
    reject_read(read, make_abandoned_error());
    return true;
  });
}

void FairQueue::start_reads() {
  while (running_count_ < slot_count_ && reads_.get_size() > 0) {
    const QueuedRead read = reads_.pop_item();
    if (read.ticket->cancel_time <= runtime_.get_monotonic_time()) {
      reject_read(read, make_abandoned_error());
      continue;
    }
    force_slot(*read.ticket);
    read.callback({});
  }
}

void FairQueue::reject_read(const QueuedRead& read, Error error) {
  STORYLOG_COVER("merger.read_shed");
  read.ticket->queue = nullptr;
  post_result(runtime_, read.callback, Result<void>(std::move(error)));
}

}  // namespace storylog
