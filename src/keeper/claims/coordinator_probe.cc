#include "keeper/claims/coordinator_probe.h"

#include "metadata/merger_ranking.h"

namespace storylog::keeper {
namespace {

constexpr Duration kProbeInterval = 1s;
constexpr Duration kMaxSilence = 3s;

}  // namespace

void CoordinatorProbe::continue_probing(bool has_client) {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  const Duration request_age = request_time_ ? now - *request_time_ : Duration::max();
  if (has_client && request_age > kMaxSilence) answer_time_ = now;
  if (request_age < kProbeInterval) return;
  request_time_ = now;
  session_.list_mergers(kProbeInterval, scope_.bind([this](Result<ListMergersReply> reply) {
    if (!reply) return;
    answer_time_ = session_.get_runtime().get_monotonic_time();
    mergers_ = std::move(reply->mergers);
  }));
}

bool CoordinatorProbe::has_recent_answer() const {
  return answer_time_ && session_.get_runtime().get_monotonic_time() - *answer_time_ <= kMaxSilence;
}

std::vector<NodeEndpoint> CoordinatorProbe::list_mergers(StoryId story) const {
  return select_mergers(story, mergers_);
}

}  // namespace storylog::keeper
