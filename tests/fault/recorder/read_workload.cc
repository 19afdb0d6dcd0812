#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "fault/recorder/workload.h"
#include "storylog/admin.h"

namespace storylog::fault {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kReadTimeout = 3s;
constexpr Duration kMaxReadDuration = 2s;
constexpr Duration kReadInterval = 20ms;

// Draws the stories, the filter and the page size.
ReadRequest draw_request(Workload& workload, ReadType type) {
  constexpr std::array kKinds = {"crash", "checkpoint", "probe", "claim"};
  ReadRequest request{.type = type, .paths = workload.draw_story()};
  if (draw_one_in(4)) {
    request.paths = workload.chronicle;
  } else if (draw_one_in(3)) {
    const std::set<std::string> stories = {request.paths, workload.draw_story(), workload.draw_story()};
    request.paths = fmt::format("{}", fmt::join(stories, ","));
  }
  if (draw_one_in(4)) request.kind = kKinds[draw_below(kKinds.size())];
  if (draw_one_in(5)) {
    request.run_key = get_run_key(make_content_id(workload.recording.get_id(), 0, false, draw_below(kRunCount)));
  }
  if (draw_one_in(4)) request.page_bytes = 1 << draw_below(15);
  return request;
}

EventFilter make_filter(const ReadRequest& request) {
  EventFilter filter;
  if (!request.kind.empty()) filter.kinds = {request.kind};
  if (request.run_key != 0) filter.run_ids = {format_run_id(request.run_key)};
  return filter;
}

// Chooses a range inside one tier, or at or across the boundary between two.
void draw_tier_range(ReadRequest& request, Timestamp archived_through, Timestamp merged_through) {
  const Duration length = draw_duration(5ms, 1s);
  const Timestamp boundary = (draw_one_in(2) ? archived_through : merged_through) + Duration(draw_below(3) - 1);
  const std::array<std::tuple<Tier, Timestamp, Timestamp>, 6> ranges = {{
      {Tier::kKeeper, merged_through, merged_through + length},
      {Tier::kMerged, std::max(archived_through, merged_through - length), merged_through},
      {Tier::kArchive, archived_through - length, archived_through},
      {kAnyTier, boundary - length, boundary},
      {kAnyTier, boundary, boundary + length},
      {kAnyTier, boundary - length, boundary + length},
  }};
  std::tie(request.tier, request.start, request.end) = ranges[draw_below(ranges.size())];
}

struct FollowPosition {
  ReadRequest request;
  std::optional<std::string> cursor;
};

// Returns a position after one of the events of `batch`, which must have some, or after the whole batch.
FollowPosition draw_position(ReadRequest request, const EventBatch& batch) {
  const bool is_after_batch = draw_one_in(2);
  const Event& event = is_after_batch ? batch.events.back() : batch.events[draw_below(batch.events.size())];
  request.type = ReadType::kResumedFollow;
  request.start = event.timestamp;
  request.start_after = parse_content_id(event.payload);
  return {std::move(request), is_after_batch ? batch.cursor : make_cursor(event)};
}

}  // namespace

void record_replay(Workload& workload, RecordingClient& client, const ReadRequest& request) {
  ReplayOptions options{.filter = make_filter(request),
                        .wait = draw_one_in(2) ? 0s : 1s,
                        .timeout = kReadTimeout,
                        .page_bytes = request.page_bytes};
  if (request.start != kNoTimestamp) options.start = request.start;
  if (request.end != kNoTimestamp) options.end = request.end;
  if (request.tier != kAnyTier) options.tier = request.tier;
  const Reader reader = client.get_client().stories(request.split_paths()).scan(options);
  const auto deadline = Clock::now() + draw_duration(200ms, kMaxReadDuration);
  const Result<bool> is_complete =
      client.record_read(request, reader, [&](const EventBatch&) { return Clock::now() < deadline; });
  if (is_complete && *is_complete) ++workload.complete_replay_count;
}

void run_replays(const std::stop_token& stop, Workload& workload) {
  const Timestamp first_timestamp = workload.draw_client().get_observed_timestamp();
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kReadInterval)) {
    RecordingClient& client = workload.draw_client();
    const Timestamp now = client.get_observed_timestamp();
    const Duration length = draw_duration(1ms, 2s);
    ReadRequest request = draw_request(workload, ReadType::kReplay);
    request.start = now - length;
    if (draw_one_in(50)) {
      request.start = kNoTimestamp;
    } else if (draw_one_in(3) && now > first_timestamp) {
      request.start -= Duration(draw_below((now - first_timestamp).count()));
      request.end = request.start + length;
    } else if (draw_one_in(3)) {
      request.end = now + (draw_one_in(4) ? 60s : draw_duration(1us, 100ms));
    }
    record_replay(workload, client, request);
  }
}

void run_tier_replays(const std::stop_token& stop, Workload& workload) {
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kReadInterval)) {
    RecordingClient& client = workload.draw_client();
    ReadRequest request = draw_request(workload, ReadType::kReplay);
    request.paths = workload.draw_story();
    const Result<StoryDescription> story = Admin(client.get_client(), kReadTimeout).describe_story(request.paths);
    if (!story || !story->archived_through || !story->merged_through) continue;
    draw_tier_range(request, *story->archived_through, *story->merged_through);
    // A watermark is the epoch until its tier has a segment, and a read that ends in 1970 is refused as a mistake.
    if (kNoTimestamp < request.start && std::max(request.start, Timestamp(std::chrono::days(365))) < request.end)
      record_replay(workload, client, request);
  }
}

void run_follows(const std::stop_token& stop, Workload& workload) {
  Sample<FollowPosition> positions;
  for (; !stop.stop_requested(); std::this_thread::sleep_for(kReadInterval)) {
    RecordingClient& client = workload.draw_client();
    FollowPosition position{draw_request(workload, ReadType::kFollow)};
    position.request.start = client.get_observed_timestamp() - draw_duration(1ms, 100ms);
    if (draw_one_in(2)) position = positions.draw_value().value_or(position);
    const ReadRequest& request = position.request;
    FollowOptions options{.cursor = position.cursor,
                          .filter = make_filter(request),
                          .timeout = kReadTimeout,
                          .page_bytes = request.page_bytes};
    if (!position.cursor) options.start = request.start;
    const Reader reader = client.get_client().stories(request.split_paths()).follow(options);
    const std::stop_callback cancel_on_stop(stop, [&] { reader.cancel(); });
    const auto deadline = Clock::now() + draw_duration(200ms, kMaxReadDuration);
    std::ignore = client.record_read(request, reader, [&](const EventBatch& batch) {
      if (!batch.events.empty()) positions.add_value(draw_position(request, batch));
      return Clock::now() < deadline;
    });
  }
}

void run_idle_follows(const std::stop_token& stop, Workload& workload, RecordingClient& client) {
  while (sleep_unless_stopped(stop, kReadInterval)) {
    const ReadRequest request{.type = ReadType::kFollow,
                              .paths = workload.draw_quiet_story(),
                              .start = workload.draw_client().get_observed_timestamp()};
    const Reader reader = client.get_client().story(request.paths).follow({.start = request.start});
    const std::stop_callback cancel_on_stop(stop, [&] { reader.cancel(); });
    const auto deadline = Clock::now() + draw_duration(1s, 60s);
    std::ignore = client.record_read(request, reader, [&](const EventBatch&) { return Clock::now() < deadline; });
  }
}

void read_written_stories(RecordingClient& client, const Recording& recording) {
  constexpr Duration kTimeout = 120s;
  for (const std::string& story : recording.list_written_stories()) {
    for (const auto deadline = Clock::now() + kTimeout;; std::this_thread::sleep_for(200ms)) {
      if (Clock::now() > deadline) return;
      const Reader reader = client.get_client().story(story).scan();
      const Result<bool> is_complete = client.record_read({.type = ReadType::kFinal, .paths = story}, reader,
                                                          [](const EventBatch&) { return true; });
      if (is_complete ? *is_complete : is_complete.error().code == ErrorCode::kNotFound) break;
    }
  }
}

}  // namespace storylog::fault
