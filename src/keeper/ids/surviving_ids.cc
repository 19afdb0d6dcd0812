#include "keeper/ids/surviving_ids.h"

#include <algorithm>

#include "client/read/range_reader.h"
#include "core/coverage.h"
#include "core/logging.h"
#include "keeper/ids/story_ids.h"
#include "keeper/shards/shard_restoration.h"

namespace storylog::keeper {

bool has_publication_wait_ended(const ShardRecord& record, Timestamp partition_clock) {
  constexpr Duration kMaxPublicationWait = 30s;
  // An id owner's `lost_through` leads the loss by the window, but a merger has read only what was closed before the
  // loss.
  const Duration window = record.story.acceptance_window;
  const Timestamp loss_time = record.lost_through - (window > kMaxClosedLossLead ? window : 0ns);
  return partition_clock >= std::max(loss_time, record.lost_events_pending_at) + kMaxPublicationWait;
}

SurvivingIds::SurvivingIds(Session& session, const ShardRecord& owner) {
  const Timestamp end = owner.lost_through;
  const Timestamp start = std::min(std::max(owner.story.created_at, owner.trimmed_through), end);
  reader_ = std::make_unique<RangeReader>(
      session, owner.story,
      ReplayOptions{.start = start, .end = end, .wait = 2s, .tier = Tier::kKeeper, .timeout = 2s, .skip_lost = true});
  read_batch(end);
}

SurvivingIds::~SurvivingIds() = default;

void SurvivingIds::read_batch(Timestamp end) {
  reader_->read_batch([this, end](const Result<EventBatch>& batch) {
    for (size_t index = 0; batch && index < batch->events.size(); ++index) {
      const Event& event = batch->events[index];
      if (parse_generated_id(event.operation_id)) continue;
      const EventView view{event.timestamp, event.operation_id, event.kind, event.run_id, event.payload};
      records_.push_back(make_id_entry(view, compute_id_fingerprint(event.operation_id)).record);
    }
    if (batch && !batch->verdict) return read_batch(end);
    if (batch && batch->verdict->complete_through >= end) {
      STORYLOG_COVER("ids.surviving_ids_read");
      std::ranges::stable_sort(records_, {}, &IdRecord::fingerprint);
      complete_through_ = end;
    } else {
      STORYLOG_LOG(kWarning, "cannot read the operation ids that survived a loss: {}",
                   batch ? "a shard is not complete" : batch.error().message);
    }
    reader_.reset();
  });
}

const IdRecord* SurvivingIds::find_id(IdFingerprint fingerprint) const {
  const auto next = std::ranges::upper_bound(records_, fingerprint, {}, &IdRecord::fingerprint);
  return next != records_.begin() && std::prev(next)->fingerprint == fingerprint ? &*std::prev(next) : nullptr;
}

}  // namespace storylog::keeper
