#include "merger/read/empty_tail_probe.h"

#include "runtime/post_result.h"

namespace storylog {
namespace {

constexpr size_t kMaxReaderCount = 1024;
constexpr size_t kMinCachedPayloadBytes = 64 * kKiB;
constexpr Duration kCacheDuration = 15s;

}  // namespace

void EmptyTailProbe::find_empty_through(const StoryDescriptor& story, Timestamp start, Timestamp end, Duration wait,
                                        const Callback<Timestamp>& callback) {
  if (readers_.size() >= kMaxReaderCount) {
    return post_result(context_.runtime, callback,
                       make_error(ErrorCode::kOverloaded, "{} reads from keepers are pending", readers_.size()));
  }
  const ProbeKey key{story.id, start};
  start = std::clamp(story.created_at, start, end);
  const ReplayOptions options{
      .start = start, .end = end, .wait = wait, .tier = Tier::kKeeper, .timeout = 1s, .page_bytes = 1};
  read_until_event(readers_.emplace(readers_.end(), context_.session, story, options), key, start, callback);
}

std::optional<Timestamp> EmptyTailProbe::find_cached_result(StoryId story, Timestamp start) const {
  const auto entry = cached_results_.find({story, start});
  return entry == cached_results_.end() ? std::nullopt : std::optional(entry->second);
}

void EmptyTailProbe::cache_result(ProbeKey key, const Event& first_event) {
  if (first_event.payload.size() >= kMinCachedPayloadBytes &&
      cached_results_.emplace(key, first_event.timestamp).second)
    context_.session.schedule_task(kCacheDuration, [this, key] { cached_results_.erase(key); });
}

void EmptyTailProbe::read_until_event(Readers::iterator reader, ProbeKey key, Timestamp start,
                                      const Callback<Timestamp>& callback) {
  reader->read_batch([=, this](const Result<EventBatch>& batch) {
    if (batch && batch->events.empty() && !batch->verdict) return read_until_event(reader, key, start, callback);
    if (!batch) {
      callback(make_error(ErrorCode::kUnavailable, "cannot read from the keepers: {}", batch.error()));
    } else if (!batch->events.empty() && !batch->events.front().provisional) {
      cache_result(key, batch->events.front());
      callback(batch->events.front().timestamp);
    } else {
      callback(std::max(start, batch->complete_through));
    }
    readers_.erase(reader);
  });
}

}  // namespace storylog
