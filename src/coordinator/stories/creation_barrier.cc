#include "coordinator/stories/creation_barrier.h"

#include "metadata/keys.h"
#include "runtime/post_result.h"

namespace storylog {
namespace {

constexpr size_t kMaxWaiterCount = 65'536;
constexpr Duration kPollInterval = 2ms;
// From the end of a round to the next read. Concurrent callers are probably polling, and would keep etcd busy.
constexpr Duration kRoundInterval = 5ms;
constexpr Duration kSharedRoundInterval = 25ms;

}  // namespace

void CreationBarrier::wait_for_creations(Callback<bool> callback) {
  if (next_callbacks_.size() >= kMaxWaiterCount) {
    return post_result(
        runtime_, scope_.bind(std::move(callback)),
        make_error(ErrorCode::kOverloaded, "{} lookups of missing stories are pending", kMaxWaiterCount));
  }
  next_callbacks_.push_back(std::move(callback));
  if (round_callbacks_.empty() && !timer_->is_pending()) start_round();
}

void CreationBarrier::start_round() {
  round_callbacks_ = std::exchange(next_callbacks_, {});
  if (round_callbacks_.empty()) return;
  store_.get_key(std::string(kLastCreationKey), scope_.bind([this](const Result<std::optional<KeyValue>>& entry) {
    if (!entry) return finish_round(entry.error());
    const Duration timeout =
        round_callbacks_.size() <= Transaction::kMaxOperationCount ? small_round_timeout_ : kCacheTimeout;
    wait_for_revision(entry->value_or(KeyValue()).revision, runtime_.get_monotonic_time() + timeout);
  }));
}

void CreationBarrier::wait_for_revision(Revision revision, MonotonicTime deadline) {
  const bool is_current = cache_.get_revision() >= revision;
  if (is_current || runtime_.get_monotonic_time() >= deadline) return finish_round(is_current);
  timer_->start(kPollInterval, [=, this] { wait_for_revision(revision, deadline); });
}

void CreationBarrier::finish_round(const Result<bool>& result) {
  timer_->start(round_callbacks_.size() > 1 ? kSharedRoundInterval : kRoundInterval, [this] { start_round(); });
  for (const Callback<bool>& callback : std::exchange(round_callbacks_, {})) callback(result);
}

}  // namespace storylog
