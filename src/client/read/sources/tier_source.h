#pragma once

#include "client/read/sources/slice_read_ahead.h"

namespace storylog {

// Reads a range of a whole story from the mergers, which serve the merged and archive tiers. It requests
// one decoded page at a time, except for the slices that a reply lists.
class TierSource final : public PageSource {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    // The source sends no further request.
    virtual void handle_expiration(const Error& error) = 0;
    virtual void handle_data_loss(const Error& error) = 0;
  };

  TierSource(ReadContext& context, const StorySelection& story, IdFloorCheck& id_floor_check, Observer& observer,
             StoryPosition position, Timestamp end);

  void request_page() override;

 private:
  std::vector<NodeEndpoint> list_nodes() override { return story_.layout.mergers; }
  void send_attempt(const NodeEndpoint& node) override;
  void handle_call_delay() override;
  void handle_call_failure(const Error& error) override;
  Result<void> accept_reply(const Result<ReadTierReply>& reply, SharedBytes records);
  Result<void> append_page(SharedBytes records, const StoryPosition& next_position);
  bool can_read_ahead() const;
  void advance_read_ahead();
  void append_read_ahead_pages();

  Observer& observer_;
  std::optional<SliceReadAhead> read_ahead_;  // Continues at the fetch position.
  bool has_failed_attempt_ = false;           // In the current call, for a cause other than load.
};

}  // namespace storylog
