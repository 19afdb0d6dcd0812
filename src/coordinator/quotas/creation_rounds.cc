#include "coordinator/quotas/creation_rounds.h"

#include "metadata/last_creation_keys.h"

namespace storylog {
namespace {

constexpr size_t kConditionsPerCreation = 3;
constexpr size_t kMaxRoundCreationCount = Transaction::kMaxOperationCount / kConditionsPerCreation;
constexpr Duration kCacheTimeout = 1s;
constexpr Duration kPollInterval = 2ms;

}  // namespace

void CreationRounds::queue_creation(const std::string& chronicle, Creation creation) {
  const auto [queue, is_new] = queues_.try_emplace(chronicle);
  queue->second.creations.push_back(std::move(creation));
  if (!is_new) return;
  queue->second.timer = runtime_.create_timer();
  start_round(chronicle);
}

void CreationRounds::start_round(const std::string& chronicle) {
  store_.get_key(make_last_creation_key(chronicle), scope_.bind([=,
                                                                 this](const Result<std::optional<KeyValue>>& entry) {
    if (!entry) return fail_creations(chronicle, entry.error());
    wait_for_revision(chronicle, entry->value_or(KeyValue()).revision, runtime_.get_monotonic_time() + kCacheTimeout);
  }));
}

void CreationRounds::wait_for_revision(const std::string& chronicle, Revision revision, MonotonicTime deadline) {
  if (cache_.get_revision() >= revision) return run_creations(chronicle, revision);
  if (runtime_.get_monotonic_time() >= deadline) {
    return fail_creations(chronicle, make_error(ErrorCode::kUnavailable,
                                                "cannot count the stories of chronicle {:?}: this coordinator's cache "
                                                "lags behind etcd's revision={}",
                                                chronicle, revision));
  }
  queues_.at(chronicle).timer->start(kPollInterval, [=, this] { wait_for_revision(chronicle, revision, deadline); });
}

void CreationRounds::run_creations(const std::string& chronicle, Revision revision) {
  const Task on_finished = scope_.bind([this, chronicle] {
    Queue& queue = queues_.at(chronicle);
    if (--queue.running_count > 0) return;
    if (!queue.creations.empty()) return start_round(chronicle);
    queues_.erase(chronicle);
  });
  Queue& queue = queues_.at(chronicle);
  queue.running_count = std::min(queue.creations.size(), kMaxRoundCreationCount);
  for (size_t count = queue.running_count; count > 0; --count, queue.creations.pop_front())
    queue.creations.front()(revision, on_finished);
}

void CreationRounds::fail_creations(const std::string& chronicle, const Error& error) {
  const auto queue = queues_.extract(chronicle);
  for (const Creation& creation : queue.mapped().creations) creation(error, nullptr);
}

}  // namespace storylog
