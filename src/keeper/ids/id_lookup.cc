#include "keeper/ids/id_lookup.h"

#include "core/coverage.h"
#include "core/logging.h"

namespace storylog::keeper {

IdLookup::IdLookup(PartitionContext& partition, const StoredShard& shard, IdCheck& check, IdStep step,
                   Callback<IdStep> on_done)
    : partition_(partition), shard_(shard.record.shard.id), check_(check), on_done_(std::move(on_done)) {
  STORYLOG_CHECK(step == IdStep::kSearch);
  start_step(shard, step);
}

void IdLookup::start_step(const StoredShard& shard, IdStep step) {
  step == IdStep::kSearch ? search_published_ids(shard) : finish_lookup(step);
}

void IdLookup::search_published_ids(const StoredShard& shard) {
  const auto on_found = [this](const Result<std::vector<std::optional<IdRecord>>>& originals) {
    if (!originals) {
      STORYLOG_COVER("keeper.id_lookup_failed");
      return finish_lookup(make_error(ErrorCode::kUnavailable,
                                      "cannot check operation ids against published events: {}",
                                      originals.error().message));
    }
    check_.finish_search(*originals);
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
