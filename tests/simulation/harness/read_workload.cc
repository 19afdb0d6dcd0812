#include "simulation/harness/read_workload.h"

#include "core/names.h"

namespace storylog::simulation {
namespace {

bool is_running(const std::optional<RecordedRead>& read) { return read && !read->is_finished(); }

}  // namespace

ReadWorkload::ReadWorkload(ClientContext& client)
    : client_(client),
      random_(client.random),
      timer_(client, client.scenario.max_read_interval, [this] { start_random_read(); }) {}

size_t ReadWorkload::get_pending_count() const {
  const size_t follow_count = (is_running(follow_) ? 1 : 0) + (is_running(permanent_follow_) ? 1 : 0);
  return follow_count + replays_.size() - std::ranges::count_if(replays_, &RecordedRead::is_finished);
}

void ReadWorkload::start_random_read() {
  constexpr size_t kMaxReplayCount = 4;
  collect_finished_replays();
  if (client_.scenario.has_permanent_follows && !is_running(permanent_follow_)) start_permanent_follow();
  if (random_.draw_bool(0.05)) {
    follow_.reset();
  } else if (random_.draw_bool(0.1)) {
    const std::vector<std::string> sources = draw_sources();
    follow_.emplace(client_, sources, draw_common_options<FollowOptions>(), 0.01);
  } else if (replays_.size() < kMaxReplayCount) {
    const std::vector<std::string> sources = draw_sources();
    replays_.emplace_back(client_, sources, draw_replay_options());
  }
}

void ReadWorkload::start_permanent_follow() {
  auto options = draw_common_options<FollowOptions>();
  options.skip_expired = true;
  options.timeout = 24h;
  permanent_follow_.emplace(client_, draw_sources(), options, 0);
}

void ReadWorkload::collect_finished_replays() {
  for (const RecordedRead& replay : replays_) {
    if (replay.is_complete() && !replay.get_call().end)
      progress_time_ = std::max(progress_time_, replay.get_call().call_time);
  }
  replays_.remove_if([](const RecordedRead& replay) { return replay.is_finished(); });
}

std::vector<std::string> ReadWorkload::draw_sources() {
  std::vector<std::string> sources(random_.draw_bool(0.2) ? 2 : 1);
  for (std::string& source : sources) {
    const std::string_view story = random_.draw_element(client_.scenario.stories);
    source = random_.draw_bool(0.35) ? get_chronicle_name(story) : story;
  }
  return sources;
}

template <typename Options>
Options ReadWorkload::draw_common_options() {
  Options options;
  if (client_.seen_through != Timestamp{} && random_.draw_bool(0.9)) {
    options.start = client_.seen_through - random_.draw_duration({0ms, random_.draw_choice<Duration>({50ms, 1s, 5s})});
  }
  if (random_.draw_bool(0.2)) options.filter.kinds = {client_.draw_kind()};
  if (random_.draw_bool(0.2)) options.filter.run_ids = {client_.draw_run_id(), client_.draw_run_id()};
  if (random_.draw_bool())
    options.page_bytes = random_.draw_choice({client_.scenario.has_hot_story ? 2000 : 1, 500, 10'000});
  // At one round trip per event, a read of a long history from its start could not end within the recovery timeout.
  constexpr size_t kLongHistoryAppendCount = 40'000;
  if (!options.start && client_.state.history.appends.size() > kLongHistoryAppendCount)
    options.page_bytes = std::max<uint32_t>(options.page_bytes, 10'000);
  options.skip_expired = random_.draw_bool(0.3);
  options.skip_lost = random_.draw_bool(0.3);
  options.timeout = random_.draw_choice<Duration>({1s, 10s});
  return options;
}

ReplayOptions ReadWorkload::draw_replay_options() {
  auto options = draw_common_options<ReplayOptions>();
  options.wait = random_.draw_choice<Duration>({0s, 20ms, 5s, 5s});
  if (options.start && random_.draw_bool(0.4)) {
    options.end = std::get<Timestamp>(*options.start) + random_.draw_duration({0ms, 1s});
    if (random_.draw_bool(0.3)) options.tier = random_.draw_choice({Tier::kKeeper, Tier::kMerged, Tier::kArchive});
  }
  if (random_.draw_bool(0.12)) {
    options.last = random_.draw_choice({1, 3, 20, 200});
  } else if (random_.draw_bool(0.14)) {
    options.latest = true;
  } else if (random_.draw_bool(0.16)) {
    options.operation_ids = draw_operation_ids();
  }
  const bool has_selection = options.last || options.latest || options.operation_ids;
  if (has_selection && random_.draw_bool()) options.start.reset();
  return options;
}

std::vector<std::string> ReadWorkload::draw_operation_ids() {
  std::vector<std::string> operation_ids = {"absent"};
  const std::deque<AppendCall>& appends = client_.state.history.appends;
  for (int count = random_.draw_choice({1, 4, 30}); count > 0 && !appends.empty(); --count) {
    const size_t max_age = random_.draw_choice({appends.size(), std::min<size_t>(appends.size(), 100)});
    const AppendCall& call = appends[appends.size() - random_.draw_integer(1, max_age)];
    if (!call.operation_id.empty()) operation_ids.push_back(call.operation_id);
  }
  return operation_ids;
}

}  // namespace storylog::simulation
