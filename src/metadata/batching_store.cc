#include "metadata/batching_store.h"

#include <algorithm>
#include <map>
#include <set>

#include "core/coverage.h"

namespace storylog {
namespace {

constexpr Duration kMaxDelay = 20ms;

}  // namespace

void BatchingStore::commit_transaction(Transaction transaction, Callback<std::optional<Revision>> callback) {
  queued_requests_.push_back({std::move(transaction), std::move(callback)});
  if (pending_batch_count_ == 0) return send_queued_requests();
  if (!timer_->is_pending()) timer_->start(kMaxDelay, [this] { send_queued_requests(); });
}

void BatchingStore::send_queued_requests() {
  timer_->cancel();
  while (!queued_requests_.empty()) send_batch(take_batch());
}

std::vector<BatchingStore::Request> BatchingStore::take_batch() {
  std::vector<Request> batch;
  std::map<std::string, std::optional<std::string>> writes;
  size_t condition_count = 0;
  size_t size_bytes = 0;
  for (; !queued_requests_.empty(); queued_requests_.pop_front()) {
    const Transaction& transaction = queued_requests_.front().transaction;
    bool has_conflict = false;
    for (const auto& [key, revision] : transaction.conditions) {
      has_conflict |= writes.contains(key);
      size_bytes += key.size();
      ++condition_count;
    }
    for (const auto& [key, value] : transaction.writes) {
      has_conflict |= writes.try_emplace(key, value).first->second != value;
      size_bytes += key.size() + (value ? value->size() : 0);
    }
    const bool is_too_large = std::max(condition_count, writes.size()) > Transaction::kMaxOperationCount ||
                              size_bytes > Transaction::kMaxSizeBytes;
    if ((has_conflict || is_too_large) && !batch.empty()) break;
    batch.push_back(std::move(queued_requests_.front()));
  }
  return batch;
}

void BatchingStore::send_batch(std::vector<Request> batch) {
  Transaction combined;
  std::set<std::string_view> written_keys;
  for (const Request& request : batch) {
    std::ranges::copy(request.transaction.conditions, std::back_inserter(combined.conditions));
    for (const Transaction::Write& write : request.transaction.writes) {
      if (written_keys.insert(write.key).second) combined.writes.push_back(write);
    }
  }
  auto on_result = [this, batch = std::move(batch)](const Result<std::optional<Revision>>& result) {
    if (result && !*result && batch.size() > 1) {
      STORYLOG_COVER("metadata.batch_repeated");
      for (const Request& request : batch) send_batch({request});
    } else {
      const auto observer = scope_.create_observer();
      for (const Request& request : batch) {
        request.callback(result);
        if (observer.expired()) return;
      }
    }
    if (--pending_batch_count_ == 0) send_queued_requests();
  };
  ++pending_batch_count_;
  store_.commit_transaction(std::move(combined), scope_.bind(std::move(on_result)));
}

}  // namespace storylog
