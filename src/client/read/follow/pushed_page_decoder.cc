#include "client/read/follow/pushed_page_decoder.h"

#include "client/read/shared_read_state.h"
#include "core/coverage.h"
#include "schema/page_refinement.h"

namespace storylog {
namespace {

constexpr size_t kMinOffloadedStoredBytes = 12 * kKiB;
constexpr size_t kMaxPendingStoredBytes = kMaxPageBytes;

bool is_event_loop_busy(Session& session) {
  constexpr Duration kSampleDuration = 100ms;
  SharedReadState::LoadSample& sample = session.get_read_state().load_sample;
  const MonotonicTime now = session.get_runtime().get_monotonic_time();
  if (now - sample.time >= kSampleDuration) {
    const Duration busy_time = session.get_runtime().get_busy_time();
    // Decoding is about half of a follower's work, so moving it halves the load that caused the move.
    sample = {now, busy_time, (busy_time - sample.busy_time) * (sample.is_busy ? 4 : 2) > now - sample.time};
  }
  return sample.is_busy;
}

// The keeper's page is exact for its own position, which may be below that of `request`.
Result<SharedBytes> decode_overlapping_page(const ReadShardRequest& request, ReadShardReply& reply,
                                            SharedBytes attachment, const DictionaryList& dictionaries) {
  if (!reply.record_locations.empty()) return decode_page(request, reply, std::move(attachment), dictionaries);
  if (const Result<size_t> record_count = count_event_records(attachment.view()); !record_count)
    return record_count.error();
  // A buffered page must not retain the other pages of its reply.
  return refine_page(SharedBytes(std::string(attachment.view())), request, reply.next_position);
}

}  // namespace

void PushedPageDecoder::add_page(FeedPage page, SharedBytes attachment, DictionaryList dictionaries,
                                 const StoryPosition& position, const EventFilter& filter) {
  ReadShardRequest request{
      .position = pages_.empty() ? position : std::max(position, pages_.back().reply.next_position),
      .filter = filter,
      .max_bytes = UINT32_MAX};
  if (page.next_position <= request.position) return;
  ReadShardReply reply{.next_position = page.next_position,
                       .closed_through = page.next_position.timestamp,
                       .record_locations = std::move(page.record_locations)};
  const bool may_offload = !reply.record_locations.empty() && attachment.size() >= kMinOffloadedStoredBytes;
  if (pages_.empty() && !(may_offload && is_event_loop_busy(session_)) && !is_large_page(reply, attachment))
    return handler_(reply, decode_overlapping_page(request, reply, std::move(attachment), dictionaries));

  STORYLOG_COVER("read.pushed_page_offloaded");
  size_t pending_bytes = 0;
  for (const PendingPage& pending : pages_) pending_bytes += pending.stored_bytes;
  if (pending_bytes > kMaxPendingStoredBytes)
    return handler_(reply, make_error(ErrorCode::kOverloaded, "{} bytes wait to be decoded", pending_bytes));
  PendingPage& pending = pages_.emplace_back(PendingPage{reply, attachment.size()});
  session_.get_compression_pool().compute_result(
      [request = std::move(request), reply = std::make_shared<ReadShardReply>(std::move(reply)),
       attachment = std::move(attachment), dictionaries = std::move(dictionaries)] {
        return decode_overlapping_page(request, *reply, attachment, dictionaries);
      },
      scope_.bind([this, &pending](Result<SharedBytes> records) {
        pending.records = std::move(records);
        deliver_pages();
      }));
}

bool PushedPageDecoder::extend_last_page(Timestamp closed_through) {
  if (pages_.empty()) return false;
  ReadShardReply& reply = pages_.back().reply;
  reply.next_position = std::max(reply.next_position, {closed_through});
  reply.closed_through = reply.next_position.timestamp;
  return true;
}

void PushedPageDecoder::discard_pages() {
  scope_.cancel_callbacks();
  pages_.clear();
}

void PushedPageDecoder::deliver_pages() {
  while (!pages_.empty() && pages_.front().records) {
    PendingPage page = std::move(pages_.front());
    pages_.pop_front();
    handler_(page.reply, std::move(page.records).value());
  }
}

}  // namespace storylog
