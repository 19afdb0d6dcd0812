#include "keeper/claims/claim_event_read.h"

namespace storylog::keeper {

ClaimEventRead::ClaimEventRead(Session& session, StoryLayout layout, std::string operation_id, Timestamp timestamp,
                               Callback<Outcome> callback)
    : session_(session),
      story_(layout.story),
      operation_id_(std::move(operation_id)),
      timestamp_(timestamp),
      callback_(std::move(callback)) {
  start_read(std::move(layout));
}

void ClaimEventRead::start_read(std::optional<StoryLayout> layout) {
  ReplayOptions options{.start = timestamp_, .end = timestamp_ + 1ns, .wait = 0s, .timeout = 5s, .skip_lost = true};
  options.operation_ids = std::vector{operation_id_};
  reader_ = std::make_unique<RangeReader>(session_, story_, std::move(options));
  reads_all_shards_ = !layout;
  if (layout) reader_->set_layout(std::move(*layout));
  read_next_batch();
}

void ClaimEventRead::read_next_batch() {
  reader_->read_batch([this](const Result<EventBatch>& batch) {
    batch ? handle_batch(*batch) : std::exchange(callback_, {})(batch.error());
  });
}

void ClaimEventRead::handle_batch(const EventBatch& batch) {
  if (!batch.events.empty()) {
    const Event& event = batch.events.front();
    return std::exchange(callback_, {})(Outcome{std::string(event.kind), decode_claim_event(event)});
  }
  if (!batch.verdict) return read_next_batch();
  if (!reads_all_shards_) return start_read(std::nullopt);
  const bool is_lost = batch.verdict->complete_through > timestamp_;
  std::exchange(callback_, {})(make_error(is_lost ? ErrorCode::kDataLoss : ErrorCode::kUnavailable,
                                          "operation_id {:?} is taken, but its event at {} is {}", operation_id_,
                                          timestamp_, is_lost ? "lost" : "not readable yet"));
}

}  // namespace storylog::keeper
