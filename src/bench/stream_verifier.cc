#include "bench/stream_verifier.h"

#include "core/format.h"

namespace storylog::bench {
namespace {

using OrderKeyView = std::tuple<Timestamp, std::string_view, std::string_view>;

Error make_violation(const Event& event, std::string_view description) {
  return make_error(ErrorCode::kDataLoss, "the event with timestamp={} operation_id={:?} {}", event.timestamp,
                    event.operation_id, description);
}

}  // namespace

Result<void> StreamVerifier::verify_batch(const EventBatch& batch, const EventHandler& on_event) {
  if (batch.complete_through < complete_through_) {
    return make_error(ErrorCode::kDataLoss, "complete_through decreased from {} to {}", complete_through_,
                      batch.complete_through);
  }
  OrderKeyView previous_key = last_order_key_;
  for (const Event& event : batch.events) {
    const OrderKeyView key{event.timestamp, event.story, event.operation_id};
    if (event.timestamp < complete_through_) {
      return make_violation(event, fmt::format("is below the earlier complete_through={}", complete_through_));
    }
    if (key <= previous_key) return make_violation(event, "does not sort after its predecessor");
    const std::optional<PayloadHeader> header = parse_payload_header(event.kind, event.run_id, event.payload);
    if (!header) return make_violation(event, "has a wrong checksum");
    on_event(event, *header);
    previous_key = key;
  }
  if (!batch.events.empty()) last_order_key_ = previous_key;
  complete_through_ = batch.complete_through;
  return {};
}

}  // namespace storylog::bench
