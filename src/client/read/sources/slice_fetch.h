#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "client/read/sources/page_source.h"
#include "schema/merger_messages.h"
#include "storage/segment/record_buffer.h"

namespace storylog {

// Longer than for a keeper, because a merger may have to fetch from the archive.
constexpr Duration kMergerHedgeDelay = 250ms;

// Makes one attempt of `call`, which lasts for as long as the merger replies that the request is queued.
void request_tier_page(Session& session, HedgedCall& call, const NodeEndpoint& merger, ReadTierRequest request,
                       std::function<void(const Result<ReadTierReply>&, SharedBytes)> callback);

// Fails unless `reply` is a page that ends after `position`.
Result<void> check_progress(const Result<ReadTierReply>& reply, const StoryPosition& position);

// Fetches the first page of a slice as a partial summary, or as segment blocks, which it decodes.
// The merger decodes an oversized row group.
class SliceFetch final : private HedgedCall::Handler {
 public:
  // A page ends at a row group boundary, and this is the size of a full row group.
  static constexpr size_t kPageBytes = 4 * kMiB;

  // `on_reply` runs before the page is decoded. The read is updated after the reply and after the result.
  SliceFetch(ReadContext& context, const StorySelection& story, StoryPosition start, const TierSlice& slice,
             std::function<void(const ReadTierReply&, const NodeEndpoint&)> on_reply);

  // Empty until the page is decoded or the request has failed.
  std::optional<Result<RecordBuffer>>& get_result() { return result_; }
  // Returns the size of the decoded page, or kPageBytes before the reply.
  size_t get_size_bytes() const { return size_bytes_; }

 private:
  std::vector<NodeEndpoint> list_nodes() override;
  void send_attempt(const NodeEndpoint& node) override;
  void handle_call_delay() override { story_.refresh_layout(); }
  void handle_call_failure(const Error& error) override;
  void decode_page(const ReadTierReply& reply, SharedBytes bytes);
  void finish_fetch(Result<RecordBuffer> result);

  ReadContext& context_;
  const StorySelection& story_;
  ReadTierRequest request_;
  std::vector<NodeEndpoint> preferred_mergers_;
  std::function<void(const ReadTierReply&, const NodeEndpoint&)> on_reply_;
  HedgedCall call_;
  size_t size_bytes_ = kPageBytes;
  std::optional<Result<RecordBuffer>> result_;
  CallbackScope scope_;
};

}  // namespace storylog
