#pragma once

#include "client/read/page_source.h"
#include "schema/merger_messages.h"

namespace storylog {

// Reads a range of a whole story from the mergers, which serve the merged and archive tiers.
class TierSource final : public PageSource {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    virtual void refresh_layout() = 0;
    // The source sends no further request.
    virtual void handle_expiration(const Error& error) = 0;
  };

  TierSource(ReadContext& context, const StorySelection& story, Observer& observer, StoryPosition position,
             Timestamp end);

  void extend_range(Timestamp end) { end_ = std::max(end_, end); }
  bool has_fetched_all() const { return buffer_.get_fetch_position().timestamp >= end_; }
  void request_page() override;

 private:
  std::vector<NodeEndpoint> list_nodes() override { return story_.layout.mergers; }
  void send_attempt(const NodeEndpoint& node) override;
  void handle_call_delay() override { observer_.refresh_layout(); }
  void handle_call_failure(const Error& error) override;
  Result<void> accept_reply(const Result<ReadTierReply>& reply, SharedBytes records);

  Observer& observer_;
  Timestamp end_;
  bool has_failed_ = false;
};

}  // namespace storylog
