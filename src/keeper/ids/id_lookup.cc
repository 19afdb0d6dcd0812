#include "keeper/ids/id_lookup.h"

#include "client/session.h"
#include "core/coverage.h"
#include "core/logging.h"

namespace storylog::keeper {
namespace {

constexpr Duration kResolutionTimeout = 1s;
constexpr Duration kMinPollInterval = 2ms;
constexpr Duration kMaxPollInterval = 25ms;

}  // namespace

IdLookup::IdLookup(PartitionContext& partition, const StoredShard& shard, IdCheck& check, IdStep step,
                   Callback<IdStep> on_done)
    : partition_(partition), shard_(shard.record.shard.id), check_(check), on_done_(std::move(on_done)) {
  STORYLOG_CHECK(step == IdStep::kResolve || step == IdStep::kSearch);
  start_step(shard, step);
}

void IdLookup::set_timeout(Duration timeout) {
  timeout_timer_ = partition_.keeper.node.runtime.create_timer();
  timeout_timer_->start(timeout, [this] { finish_lookup(Error{ErrorCode::kUnavailable, "the id lookup timed out"}); });
}

void IdLookup::start_step(const StoredShard& shard, IdStep step) {
  if (step == IdStep::kResolve) return resolve_registrations(shard);
  step == IdStep::kSearch ? search_published_ids(shard) : finish_lookup(step);
}

void IdLookup::resolve_registrations(const StoredShard& shard) {
  for (IdResolution& resolution : check_.list_resolutions(shard)) {
    ++pending_resolution_count_;
    const ResolveIdsRequest request = resolution.request;
    partition_.keeper.session.call_leader(
        request.shard.partition, request, kResolutionTimeout,
        scope_.bind(std::bind_front(&IdLookup::handle_resolution, this, std::move(resolution))));
  }
}

void IdLookup::handle_resolution(const IdResolution& resolution, const Result<ResolveIdsReply>& reply) {
  const StoredShard* shard = partition_.state.find_open_shard(shard_);
  if (shard == nullptr) return;
  if (!reply) {
    return finish_lookup(make_error(ErrorCode::kUnavailable,
                                    "cannot check whether shard={} has stored an operation id: {}",
                                    resolution.request.shard.id, reply.error().message));
  }
  if (!check_.finish_resolution(*shard, resolution, *reply)) unresolved_shard_ = resolution.request.shard.id;
  if (--pending_resolution_count_ > 0) return;
  if (!unresolved_shard_) return continue_lookup();
  if (polled_duration_ >= kResolutionTimeout) {
    return finish_lookup(make_error(ErrorCode::kUnavailable,
                                    "shard={} may still store an event with the same operation id", unresolved_shard_));
  }
  STORYLOG_COVER("ids.registration_polled");
  unresolved_shard_ = {};
  const Duration interval = std::clamp(polled_duration_ / 2, kMinPollInterval, kMaxPollInterval);
  polled_duration_ += interval;
  if (!poll_timer_) poll_timer_ = partition_.keeper.node.runtime.create_timer();
  poll_timer_->start(interval, [this] { continue_lookup(); });
}

void IdLookup::search_published_ids(const StoredShard& shard) {
  const auto on_found = [this](const Result<std::vector<std::optional<IdRecord>>>& originals) {
    const StoredShard* current = partition_.state.find_open_shard(shard_);
    if (current == nullptr) return;
    if (!originals) {
      STORYLOG_COVER("keeper.id_lookup_failed");
      return finish_lookup(make_error(ErrorCode::kUnavailable,
                                      "cannot check operation ids against published events: {}",
                                      originals.error().message));
    }
    check_.finish_search(*current, *originals);
    continue_lookup();
  };
  shard.ids->get_published_ids(shard_).find_ids(check_.list_searched_ids(), check_.get_expired_through(),
                                                scope_.bind(on_found));
}

void IdLookup::continue_lookup() {
  const StoredShard* shard = partition_.state.find_open_shard(shard_);
  if (shard != nullptr) start_step(*shard, check_.continue_check(*shard));
}

void IdLookup::finish_lookup(Result<IdStep> result) {
  scope_.cancel_callbacks();
  std::exchange(on_done_, {})(std::move(result));
}

}  // namespace storylog::keeper
