#include "simulation/harness/claim_load_checker.h"

#include "client/claims/claim_listing.h"
#include "client/read/range_reader.h"
#include "schema/claim_event.h"

namespace storylog::simulation {
namespace {

struct Replay {
  std::vector<std::pair<Timestamp, ClaimEvent>> events;  // But for pending takes.
  Timestamp start;
};

Result<Replay> replay_claim_events(Simulator& simulator, Session& session, const std::string& path) {
  const EventFilter filter{.kinds = {std::string(kClaimKind), std::string(kClaimRenewalKind)}};
  RangeReader reader(session, std::vector{path}, ReplayOptions{.filter = filter, .wait = 1min, .timeout = 1min});
  for (Replay replay;;) {
    std::optional<Result<EventBatch>> result;
    reader.read_batch([&](Result<EventBatch> batch) { result = std::move(batch); });
    if (!simulator.run_until([&] { return result.has_value(); }, 3min))
      return Error{ErrorCode::kUnavailable, "it does not end"};
    const Result<EventBatch>& batch = result.value();
    if (!batch) return batch.error();
    for (const Event& event : batch->events) {
      std::optional<ClaimEvent> decoded = decode_claim_event(event);
      if (!decoded || decoded->type == ClaimEventType::kPendingTake) continue;
      // Neither leaves an entry.
      if (is_unleased_first_take(*decoded, event.operation_id)) decoded->record.phase = ClaimPhase::kFinished;
      replay.events.emplace_back(event.timestamp, std::move(*decoded));
    }
    if (!batch->verdict) continue;
    replay.start = batch->verdict->start;
    return replay;
  }
}

}  // namespace

Result<void> ClaimLoadChecker::check_loads(Simulator& simulator, Session& session, const History& history) const {
  // The replays can cause further loads.
  for (const auto& [path, loads] : std::map(loads_)) {
    if (history.may_lose_data || history.deleted_stories.contains(path)) continue;
    const Result<Replay> replay = replay_claim_events(simulator, session, path);
    if (!replay && history.may_remove_events(path)) continue;
    if (!replay) return add_error_context(replay.error(), "the replay of the claims of " + path + " failed");
    for (const Load& load : loads) {
      std::map<std::string, ClaimRecord> expected;
      std::map<std::string, ClaimRecord> actual;
      for (const auto& [timestamp, event] : replay->events) {
        if (timestamp < load.end) expected[event.record.id] = event.record;
      }
      for (const ClaimRecord& record : load.records) {
        if (record.get_retention_start() >= replay->start) actual[record.id] = record;
      }
      std::erase_if(expected, [&](const auto& entry) {
        return entry.second.phase == ClaimPhase::kFinished ||
               entry.second.get_retention_start() < std::max(load.cutoff, replay->start);
      });
      if (actual == expected) continue;
      return make_error(ErrorCode::kDataLoss, "the table of {} at {} has {} claims, and differs from a replay's {}",
                        path, load.end, actual.size(), expected.size());
    }
  }
  return {};
}

Result<void> check_final_listings(Simulator& simulator, Session& session, const History& history) {
  if (history.may_lose_data) return {};
  std::map<std::string, std::set<std::string>> ids_by_story;
  for (const LeaseCall& call : history.leases) {
    if (!history.accepted_loss_stories.contains(call.story)) ids_by_story[call.story].insert(call.operation_id);
  }
  const Timestamp deadline = simulator.get_time() + 1min;  // The take of a killed client may still be pending.
  for (const auto& [path, claim_ids] : ids_by_story) {
    for (;; simulator.run_for(1s)) {
      std::optional<ClaimListResult> result;
      const ClaimListing listing(session, path, std::vector(claim_ids.begin(), claim_ids.end()), {},
                                 [&](ClaimListResult statuses) { result = std::move(statuses); });
      simulator.run_until([&] { return result.has_value(); }, 3min);
      if (result && *result && (*result)->complete) break;
      if (simulator.get_time() < deadline) continue;
      return make_error(ErrorCode::kUnavailable, "the final listing of the claims of {} failed: {}", path,
                        result && !*result ? result->error().message : "it is incomplete");
    }
  }
  return {};
}

}  // namespace storylog::simulation
