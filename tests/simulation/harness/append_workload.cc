#include "simulation/harness/append_workload.h"

#include <span>

#include "client/write/append_outcome.h"
#include "core/coverage.h"
#include "core/logging.h"

namespace storylog::simulation {
namespace {

constexpr size_t kMaxPendingCount = 100;  // No burst starts above it.
constexpr size_t kMaxBurstCount = 12;
constexpr size_t kMaxHotBurstCount = 200;
constexpr size_t kClaimsPerId = 4;
constexpr size_t kAppendsPerFlush = 8;
constexpr size_t kRacingWriterCount = 5;

}  // namespace

AppendWorkload::AppendWorkload(ClientContext& client)
    : client_(client),
      random_(client.random),
      history_(client.state.history),
      timer_(client, client.scenario.max_append_interval, [this] { start_random_call(); }) {
  const std::vector<std::string>& stories = client_.scenario.stories;
  for (const std::string& story : stories) writers_[story] = create_writer(story);
  for (const std::string& story : std::span(stories).first(client_.scenario.contended_story_count)) {
    while (racing_writers_[story].size() < kRacingWriterCount) racing_writers_[story].push_back(create_writer(story));
  }
}

AppendWorkload::Writer AppendWorkload::create_writer(const std::string& story) {
  const auto on_failure = [this](const EventView& event, const AppendError&, Timestamp retry_horizon) {
    const auto entry =
        retry_horizons_.try_emplace({std::string(event.operation_id), compute_hash64(event.payload)}, retry_horizon)
            .first;
    entry->second = std::min(entry->second, retry_horizon);
  };
  const bool is_ordered = random_.draw_bool(0.8);
  const StoryWriterOptions options{.is_ordered = is_ordered,
                                   .timeout = random_.draw_choice<Duration>({300ms, 2s, 10s}),
                                   .waits_for_tick = random_.draw_bool(0.7),
                                   .shares_deadline = is_ordered && random_.draw_bool(0.3),
                                   .on_failure = on_failure,
                                   .on_stop = [](const Error&) { STORYLOG_COVER("workload.writer_stopped"); }};
  return {.writer = std::make_unique<StoryWriter>(client_.session, story, options),
          .ordered_writer = options.is_ordered ? random_.draw_integer(1, UINT64_MAX) : 0};
}

Timestamp AppendWorkload::get_progress_time() const {
  Timestamp progress_time = Timestamp::max();
  for (const auto& [story, writer] : writers_) {
    if (writer.acknowledged_call_time < progress_time && story != client_.scenario.temporary_story)
      progress_time = writer.acknowledged_call_time;
  }
  return progress_time;
}

void AppendWorkload::start_random_call() {
  if (get_pending_count() >= kMaxPendingCount) return;
  if (!racing_writers_.empty() && random_.draw_bool(0.3)) return start_random_race();
  if (random_.draw_bool(0.05)) return start_random_claim();
  if (!history_.appends.empty() && random_.draw_bool(0.3)) return repeat_operation_id();
  if (client_.scenario.has_hot_story && random_.draw_bool(0.8))
    return append_burst(client_.scenario.stories.front(), random_.draw_integer(1, kMaxHotBurstCount));
  const std::string& story = draw_story();
  append_burst(story, random_.draw_bool(0.2) ? random_.draw_integer(2, kMaxBurstCount) : 1);
}

const std::string& AppendWorkload::draw_story() {
  // Stories come into use one after another, so that some are created during faults and chronicle reads.
  const std::vector<std::string>& stories = client_.scenario.stories;
  const size_t last_index =
      std::min<size_t>(stories.size() - 1, client_.simulator.get_elapsed_time() * stories.size() / 6s);
  // Round robin bounds the time until every story has had an append.
  return stories[random_.draw_bool() ? random_.draw_integer(0, last_index) : story_counter_++ % (last_index + 1)];
}

// The calls share a request, which can mix new events and duplicates.
void AppendWorkload::append_burst(const std::string& story, size_t event_count) {
  append_new_event(story);
  for (size_t index = 1; index < event_count; ++index)
    random_.draw_bool(0.15) ? repeat_operation_id() : append_new_event(story);
}

void AppendWorkload::append_new_event(const std::string& story) {
  AppendCall request{.story = story, .content = {.kind = client_.draw_kind(), .run_id = client_.draw_run_id()}};
  if (random_.draw_bool()) {
    // Without a trailing counter, consecutive untagged ids belong to different shards.
    request.operation_id = fmt::format("{}{}-id", random_.draw_choice({"", "", "{a}", "{b}"}), history_.appends.size());
  }
  send_append(std::move(request), draw_payload());
}

size_t AppendWorkload::draw_earlier_call() {
  const size_t call_count = history_.appends.size();
  const size_t max_distance = std::min(call_count, random_.draw_choice<size_t>({2, 30, 300, call_count}));
  return call_count - random_.draw_integer(1, max_distance);
}

void AppendWorkload::repeat_operation_id() {
  const size_t index = draw_earlier_call();
  const AppendCall& original = history_.appends[index];
  if (original.operation_id.empty()) return;
  // Only other content frees the id of an expired event.
  const bool may_expire = client_.scenario.retention && original.story == client_.scenario.temporary_story;
  send_append({.story = original.story, .operation_id = original.operation_id, .content = original.content},
              random_.draw_bool(may_expire ? 0.4 : 0.8) ? std::string(client_.state.payloads[index]) : draw_payload());
}

void AppendWorkload::start_race(const std::string& story, const std::function<void(Writer&)>& attempt) {
  // The delays are within a commit, within a tick, or around the bound of a registration.
  const auto max_delay = random_.draw_choice<Duration>({1ms, 20ms, 600ms});
  const size_t first_index = random_.draw_integer(0, kRacingWriterCount - 1);
  for (size_t count = random_.draw_integer(2, 3); count > 0; --count) {
    Writer& writer = racing_writers_.at(story)[(first_index + count) % kRacingWriterCount];
    client_.session.schedule_task(random_.draw_duration({0ms, max_delay}), [this, &writer, attempt] {
      if (!client_.state.end_timestamp) attempt(writer);
    });
  }
}

void AppendWorkload::start_random_race() {
  AppendCall request{.story = client_.draw_contended_story(),
                     .operation_id = fmt::format("{}-race", client_.state.race_count++),
                     .content = {.kind = client_.draw_kind(), .run_id = client_.draw_run_id()}};
  if (may_claim(request.story) && random_.draw_bool(0.15))
    return start_race(request.story, [this, request](Writer&) { start_claim(request.story, request.operation_id); });
  std::string payload = request.operation_id;
  if (!history_.appends.empty() && random_.draw_bool(0.4)) {
    const size_t index = draw_earlier_call();
    const AppendCall& original = history_.appends[index];
    if (!original.operation_id.empty() && racing_writers_.contains(original.story)) {
      request = {.story = original.story, .operation_id = original.operation_id, .content = original.content};
      payload = client_.state.payloads[index];
    }
  }
  start_race(request.story, [this, request, payload](Writer& writer) {
    send_append(request, random_.draw_bool(0.6) ? payload : draw_payload(), &writer);
  });
}

// A claim can be won again once its event is gone.
bool AppendWorkload::may_claim(const std::string& story) const {
  const Scenario& scenario = client_.scenario;
  return story != scenario.temporary_story || (!scenario.retention && !scenario.has_recreation);
}

void AppendWorkload::start_random_claim() {
  std::vector<std::string> stories = client_.scenario.stories;
  std::erase_if(stories, [this](const std::string& story) { return !may_claim(story); });
  const size_t id_index = history_.claims.size() / kClaimsPerId;
  start_claim(stories[id_index % stories.size()], fmt::format("{}-claim", id_index));
}

void AppendWorkload::start_claim(const std::string& story, const std::string& operation_id) {
  UnleasedClaimCall& call = history_.claims.emplace_back(
      UnleasedClaimCall{story, operation_id, fmt::format("owner-{}", history_.claims.size())});
  claims_.try_emplace(call.owner, client_.session, ClaimRequest{call.story, {call.operation_id, call.owner}},
                      [this, &call](const ClaimResult& result) {
                        if (result) {
                          STORYLOG_COVER("workload.claim_decided");
                          call.claim = {result->won, result->owner, result->timestamp};
                          STORYLOG_LOG(kDebug, "claim story={} id={} owner={} has winner={} timestamp={}", call.story,
                                       call.operation_id, call.owner, result->owner, result->timestamp);
                        } else {
                          call.error = result.error();
                          STORYLOG_LOG(kDebug, "claim story={} id={} owner={} failed: {}", call.story,
                                       call.operation_id, call.owner, *call.error);
                        }
                        claims_.erase(call.owner);
                      });
}

std::string AppendWorkload::draw_payload() {
  const size_t size_bytes = random_.draw_integer(1, client_.scenario.max_payload_bytes);
  if (!client_.scenario.has_summaries || random_.draw_bool(0.1))
    return fmt::format("{:.<{}}", history_.appends.size(), size_bytes);
  // Large values cancel, so a sum that is not exact depends on the order.
  const double value = random_.draw_choice({0x1p70, -0x1p70, static_cast<double>(history_.appends.size()) / 8});
  const std::string object = fmt::format(R"({{"index":{},"{}":{}}})", history_.appends.size(), kSummarizedField, value);
  std::string payload = fmt::format("{:<{}}", object, size_bytes);
  history_.field_values[compute_hash64(payload)] = value;
  return payload;
}

void AppendWorkload::send_append(AppendCall request, const std::string& payload, Writer* racing_writer) {
  AppendCall& call = history_.appends.emplace_back(std::move(request));
  client_.state.payloads.push_back(payload);
  Writer& writer = racing_writer != nullptr ? *racing_writer : writers_.at(call.story);
  call.content.payload_hash = compute_hash64(payload);
  call.has_passed_id = !call.operation_id.empty();
  call.ordered_writer = writer.ordered_writer;
  call.seen_through = client_.seen_through;
  if (writer.acknowledged_call_time != Timestamp{} &&
      client_.simulator.get_elapsed_time() >= client_.scenario.supplied_timestamp_delay && random_.draw_bool(0.15)) {
    const Duration max_offset = client_.scenario.node_options.coordinator.get_default_window() * 3 / 2;
    // Rounding produces events with equal timestamps.
    call.supplied_timestamp = std::chrono::round<std::chrono::milliseconds>(
        client_.session.estimate_cluster_time() + random_.draw_duration({-max_offset, max_offset}));
  }

  submit_call(history_.appends.size() - 1, std::nullopt, writer);
  if (history_.appends.size() % kAppendsPerFlush == 0) writers_.begin()->second.writer->flush_events();
}

void AppendWorkload::submit_call(size_t call_index, std::optional<Timestamp> id_horizon, Writer& writer) {
  AppendCall& call = history_.appends[call_index];
  NewEvent event{.payload = client_.state.payloads[call_index],
                 .kind = call.content.kind,
                 .run_id = call.content.run_id,
                 .timestamp = call.supplied_timestamp,
                 .id_horizon = id_horizon};
  if (!call.operation_id.empty()) event.operation_id = call.operation_id;
  ++pending_append_count_;
  const auto timeout = random_.draw_choice<Duration>({20ms, 300ms, 2s, 10s, 10s});
  const auto on_result = [this, &call, &writer, call_index,
                          call_time = client_.simulator.get_time()](const AppendResult& result) {
    --pending_append_count_;
    if (result && !result->duplicate)
      writer.acknowledged_call_time = std::max(writer.acknowledged_call_time, call_time);
    record_result(call, result);
    if (!result && result.error().code == ErrorCode::kOutcomeUnknown && random_.draw_bool(0.7))
      schedule_resend(call_index, writer);
  };
  writer.writer->append_valid_event(client::make_event_view(event), client::get_retry_horizon(event), timeout,
                                    on_result);
}

// The longer delays exceed a short retention.
void AppendWorkload::schedule_resend(size_t call_index, Writer& writer) {
  client_.session.schedule_task(random_.draw_choice<Duration>({0ms, 1s, 4s, 8s}), [this, call_index, &writer] {
    if (client_.state.end_timestamp) return;
    AppendCall& call = history_.appends[call_index];
    call.is_resent = true;
    call.ordered_writer = 0;  // The writer's later events were not held back.
    call.resend_horizon = retry_horizons_.at({call.operation_id, call.content.payload_hash});
    submit_call(call_index, call.resend_horizon, writer);
  });
}

void AppendWorkload::record_result(AppendCall& call, const AppendResult& result) {
  if (call.is_resent && !result) {
    call.resend_error = result.error();
    call.resend_return_time = client_.simulator.get_time();
    STORYLOG_LOG(kDebug, "resend story={} id={} failed: {}", call.story, call.operation_id, *call.resend_error);
    return;
  }
  if (call.is_resent) STORYLOG_COVER("workload.resend_acknowledged");
  call.return_time = client_.simulator.get_time();
  if (call.operation_id.empty()) call.operation_id = result ? result->operation_id : result.error().operation_id;
  if (!result) {
    const AppendError& error = result.error();
    call.error = error;
    call.timestamp = error.timestamp.value_or(Timestamp{});
    STORYLOG_LOG(kDebug, "append story={} id={} failed: {}", call.story, call.operation_id, *call.error);
    if (error.code == ErrorCode::kOutcomeUnknown) STORYLOG_COVER("workload.append_unknown");
    if (error.code == ErrorCode::kOperationIdConflict) STORYLOG_COVER("workload.append_conflict");
    if (error.code == ErrorCode::kOutsideAcceptanceWindow) STORYLOG_COVER("workload.append_outside_window");
    return;
  }
  STORYLOG_LOG(kDebug, "append story={} id={} has timestamp={} duplicate={}", call.story, call.operation_id,
               result->timestamp, result->duplicate);
  result->duplicate ? STORYLOG_COVER("workload.append_duplicate") : STORYLOG_COVER("workload.append_stored");
  call.error.reset();
  call.timestamp = result->timestamp;
  call.is_duplicate = result->duplicate;
  if (!call.supplied_timestamp && !call.is_duplicate)
    client_.seen_through = std::max(client_.seen_through, call.timestamp + 1ns);
}

}  // namespace storylog::simulation
