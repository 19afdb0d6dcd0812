#include "metadata/batching_store.h"

#include <algorithm>
#include <map>
#include <set>

#include "core/coverage.h"
#include "metadata/last_creation_keys.h"

namespace storylog {
namespace {

constexpr Duration kBatchDelay = 20ms;        // Applies only while another batch is pending.
constexpr size_t kMaxPendingBatchCount = 16;  // Of transactions, and of reads.
// A transaction that found a batch pending shows that callers are concurrent, so it waits this long for others.
constexpr Duration kMinBatchDelay = 10ms;
constexpr Duration kQueueTimeout = 1s;

// Lets queued requests share the error of `batch`. During an outage, each would otherwise wait for the timeouts of all
// batches before it.
template <typename Entry>
void take_expired_entries(std::deque<Entry>& queue, MonotonicTime now, std::vector<Entry>& batch) {
  for (; !queue.empty() && now - queue.front().queue_time >= kQueueTimeout; queue.pop_front()) {
    batch.push_back(std::move(queue.front()));
  }
}

}  // namespace

void BatchingStore::commit_transaction(Transaction transaction, Callback<std::optional<Revision>> callback) {
  queued_requests_.push_back({std::move(transaction), std::move(callback), runtime_.get_monotonic_time()});
  if (queued_requests_.size() == 1)
    batch_timer_->start(pending_batch_count_ == 0 ? 0ms : kBatchDelay, [this] { send_queued_requests(); });
}

void BatchingStore::send_queued_requests() {
  batch_timer_->cancel();
  while (!queued_requests_.empty() && pending_batch_count_ < kMaxPendingBatchCount) send_batch(take_batch());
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
      // A coordinator counts its own pending creations, so they need not see each other.
      has_conflict |= writes.contains(key) && !key.starts_with(kLastCreationPrefix);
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
  auto on_result = [this, batch = std::move(batch)](const Result<std::optional<Revision>>& result) mutable {
    result && !*result && batch.size() > 1 ? resolve_conflicts(std::move(batch))
                                           : finish_batch(std::move(batch), result);
  };
  ++pending_batch_count_;
  store_.commit_transaction(std::move(combined), scope_.bind(std::move(on_result)));
}

void BatchingStore::resolve_conflicts(std::vector<Request> batch) {
  STORYLOG_COVER("metadata.batch_repeated");
  std::vector<std::string> keys;
  for (const Request& request : batch) {
    for (const auto& [key, revision] : request.transaction.conditions) keys.push_back(key);
  }
  auto on_read = [this, batch = std::move(batch)](const Result<KeyLookups>& entries) mutable {
    if (!entries) return finish_batch(std::move(batch), entries.error());
    std::vector<Request> failed_requests;
    auto entry = entries->begin();
    auto queue_position = queued_requests_.begin();
    for (Request& request : batch) {
      bool has_failed = false;
      for (const auto& [key, revision] : request.transaction.conditions)
        has_failed |= (entry++)->value_or(KeyValue()).revision != revision;
      if (has_failed) {
        failed_requests.push_back(std::move(request));
      } else {
        queue_position = std::next(queued_requests_.insert(queue_position, std::move(request)));
      }
    }
    finish_batch(std::move(failed_requests), std::optional<Revision>());
  };
  store_.get_keys(keys, scope_.bind(std::move(on_read)));
}

void BatchingStore::finish_batch(std::vector<Request> batch, const Result<std::optional<Revision>>& result) {
  if (!result) take_expired_entries(queued_requests_, runtime_.get_monotonic_time(), batch);
  // A callback's next transaction is not concurrent with this batch.
  const bool is_idle = --pending_batch_count_ == 0;
  if (!queued_requests_.empty() && (is_idle || !batch_timer_->is_pending())) {
    const Duration age = runtime_.get_monotonic_time() - queued_requests_.front().queue_time;
    batch_timer_->start(std::max(kMinBatchDelay - age, 0ns), [this] { send_queued_requests(); });
  }
  const auto observer = scope_.create_observer();
  for (const Request& request : batch) {
    request.callback(result);
    if (observer.expired()) return;
  }
}

void BatchingStore::get_key(const std::string& key, Callback<std::optional<KeyValue>> callback) {
  get_keys({key}, [callback = std::move(callback)](Result<KeyLookups> entries) {
    entries ? callback(std::move(entries->front())) : callback(entries.error());
  });
}

void BatchingStore::get_keys(const std::vector<std::string>& keys, Callback<KeyLookups> callback) {
  queued_reads_.push_back({keys, std::move(callback), runtime_.get_monotonic_time()});
  if (queued_reads_.size() == 1) read_timer_->start(0ms, [this] { send_queued_reads(); });
}

void BatchingStore::send_queued_reads() {
  for (; !queued_reads_.empty() && pending_read_batch_count_ < kMaxPendingBatchCount; ++pending_read_batch_count_) {
    std::vector<Read> reads;
    std::vector<std::string> keys;
    for (; !queued_reads_.empty(); queued_reads_.pop_front()) {
      if (!reads.empty() && keys.size() + queued_reads_.front().keys.size() > Transaction::kMaxOperationCount) break;
      std::ranges::copy(reads.emplace_back(std::move(queued_reads_.front())).keys, std::back_inserter(keys));
    }
    store_.get_keys(keys, scope_.bind([this, reads = std::move(reads)](Result<KeyLookups> entries) mutable {
      finish_reads(std::move(reads), std::move(entries));
    }));
  }
}

void BatchingStore::finish_reads(std::vector<Read> reads, Result<KeyLookups> entries) {
  if (!entries) take_expired_entries(queued_reads_, runtime_.get_monotonic_time(), reads);
  const auto observer = scope_.create_observer();
  size_t entry_index = 0;
  for (const Read& read : reads) {
    KeyLookups own_entries;
    while (entries && own_entries.size() < read.keys.size())
      own_entries.push_back(std::move((*entries)[entry_index++]));
    entries ? read.callback(std::move(own_entries)) : read.callback(entries.error());
    if (observer.expired()) return;
  }
  --pending_read_batch_count_;
  send_queued_reads();
}

}  // namespace storylog
