#include "simulation/harness/history_checker.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <map>
#include <set>

#include "clock/saved_time.h"
#include "core/format.h"
#include "core/operation_id.h"
#include "schema/id_record.h"
#include "simulation/harness/lease_checker.h"
#include "simulation/harness/skipped_stories.h"
#include "simulation/harness/summary_checker.h"

namespace storylog::simulation {
namespace {

using OperationKey = std::pair<std::string, std::string>;  // The story and the operation id.

// The most that injected clock drift moves a node's cluster time away from true time.
constexpr Duration kMaxClockError = std::chrono::seconds(5);

// A jump is no elapsed time.
Duration get_elapsed_time(Timestamp start, Timestamp end) {
  return end - start - kClockJump * std::llround(std::chrono::duration<double>(end - start) / kClockJump);
}

std::string describe_event(const StoredEvent& event) {
  return fmt::format("story={} id={} timestamp={}", event.story, event.operation_id, event.timestamp);
}

std::string describe_read(const ReadCall& read) {
  return fmt::format("the read of {} called at {} with start={} complete_through={}", fmt::join(read.sources, ","),
                     read.call_time, read.start, read.complete_through);
}

StoredEvent make_event(const AppendCall& call) { return {call.timestamp, call.story, call.operation_id, call.content}; }

bool is_refusal(const std::optional<Error>& error) { return error && error->code != ErrorCode::kOutcomeUnknown; }

bool indicates_deletion(const Error& error) {
  return error.code == ErrorCode::kExpired || error.code == ErrorCode::kNotFound;
}

bool is_in_source(const std::string& story, const std::string& source) {
  return story == source || story.starts_with(source + "/");
}

bool includes_story(const ReadCall& read, const std::string& story) {
  return std::ranges::any_of(read.sources, [&](const std::string& source) { return is_in_source(story, source); });
}

bool is_selected(const ReadCall& read, const StoredEvent& event) {
  const auto matches = [](const std::vector<std::string>& values, const std::string& value) {
    return values.empty() || std::ranges::count(values, value) > 0;
  };
  return event.timestamp >= read.start && event.timestamp < read.end.value_or(Timestamp::max()) &&
         matches(read.filter.kinds, event.content.kind) && matches(read.filter.run_ids, event.content.run_id) &&
         includes_story(read, event.story) && read.selection.admits_id(event.operation_id);
}

auto get_run_key(const StoredEvent& event) { return std::tie(event.story, event.content.run_id, event.content.kind); }

bool has_lost_range(const ReadCall& read, const StoredEvent& event) {
  return std::ranges::any_of(read.lost_ranges, [&](const LostRange& range) {
    return is_in_source(event.story, range.story) && range.start <= event.timestamp && event.timestamp < range.end;
  });
}

// Returns whether `last` or `latest` rightly omits `event`, because the read has returned later events instead.
bool is_superseded(const ReadCall& read, const StoredEvent& event) {
  if (read.selection.mode == SelectionMode::kLast && !read.events.empty() && event < read.events.front().event)
    return read.events.size() == read.selection.last_count || !read.verdict;
  if (read.selection.mode != SelectionMode::kLatest) return false;
  return !read.verdict || std::ranges::any_of(read.events, [&](const ReadEvent& returned) {
    return returned.event > event && get_run_key(returned.event) == get_run_key(event);
  });
}

class HistoryChecker {
 public:
  explicit HistoryChecker(const History& history) : history_(history) {}

  std::vector<std::string> check_all() && {
    collect_final_events();
    collect_acknowledged_ends();
    for (const AppendCall& call : history_.appends) attempts_[call.content.payload_hash].push_back(&call);
    check_uniqueness();
    for (const AppendCall& call : history_.appends) check_append(call);
    check_claims();
    check_lease_calls();
    for (const StoredEvent& event : final_events_) check_origin(event);
    check_writer_order();
    for (const ReadCall& read : history_.reads) {
      check_returned_events(read);
      check_omitted_events(read);
      check_selection(read);
      check_lost_ranges(read);
      if (read.verdict) check_verdict(read, *read.verdict);
      if (read.error) check_read_error(read, *read.error);
    }
    for (const SummaryCall& call : history_.summaries) check_summary(call);
    return std::move(violations_);
  }

 private:
  template <typename... Arguments>
  void report_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    violations_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  const StoredEvent* find_event(const OperationKey& key, Timestamp timestamp) const {
    const auto event = final_events_.lower_bound({timestamp, key.first, key.second});
    const bool is_found = event != final_events_.end() && event->timestamp == timestamp && event->story == key.first &&
                          event->operation_id == key.second;
    return is_found ? &*event : nullptr;
  }

  // Returns whether the keeper certainly stamped the event for `call` itself, and not for another attempt.
  bool has_own_stamp(const AppendCall& call) {
    return !call.error && !call.supplied_timestamp &&
           (!call.is_duplicate || attempts_[call.content.payload_hash].size() == 1);
  }

  bool is_deleted(const std::string& story) const { return history_.deleted_stories.contains(story); }

  // Otherwise the story counts as holding the events that any call saw in it.
  bool has_final_replay(const std::string& story) const {
    return history_.has_final_replay && !history_.may_remove_events(story);
  }

  bool may_have_expired(const std::string& story, Timestamp timestamp, Timestamp time) const {
    const auto retention = history_.retentions.find(story);
    if (retention == history_.retentions.end()) return false;
    if (timestamp == Timestamp()) return true;
    return get_elapsed_time(timestamp, time) + kMaxClockError +
               kMaxSaveDelay * static_cast<int64_t>(history_.restart_from_saved_time_count) >
           retention->second;
  }

  void collect_final_events() {
    for (const ReadCall& read : history_.reads) {
      for (const ReadEvent& returned : read.events) {
        if (&read == &history_.reads.back() || !has_final_replay(returned.event.story))
          final_events_.insert(returned.event);
      }
    }
    for (const AppendCall& call : history_.appends) {
      if (!call.error && !has_final_replay(call.story)) final_events_.insert(make_event(call));
    }
  }

  // The id of a lost event may be stored again. Only a read of exactly its timestamp proves the loss.
  bool is_lost(const StoredEvent& event) const {
    const auto proves_loss = [&](const ReadCall& read) {
      return read.call_time >= history_.last_read_time && includes_story(read, event.story) &&
             read.start == event.timestamp && read.end == event.timestamp + Duration(1) && read.error &&
             (read.error->code == ErrorCode::kDataLoss || indicates_deletion(*read.error));
    };
    return history_.may_lose_data && std::ranges::any_of(history_.reads, proves_loss);
  }

  // A keeper whose clock lags stores an event later than its timestamp, but before any acknowledgement of it.
  bool may_have_expired_before(const StoredEvent& earlier, const StoredEvent& event) {
    const auto is_expired_at = [&](Timestamp time) { return may_have_expired(event.story, earlier.timestamp, time); };
    if (is_expired_at(event.timestamp)) return true;
    const auto is_replay_of_both = [&](const ReadCall& read) {
      return !read.is_follow && std::ranges::count(read.events, earlier, &ReadEvent::event) > 0 &&
             std::ranges::count(read.events, event, &ReadEvent::event) > 0;
    };
    return is_expired_at(event.timestamp + history_.total_clock_lag) &&
           std::ranges::none_of(history_.reads, is_replay_of_both) &&
           std::ranges::all_of(attempts_[event.content.payload_hash], [&](const AppendCall* call) {
             return call->error || make_event(*call) != event || is_expired_at(call->return_time);
           });
  }

  void check_uniqueness() {
    std::map<uint64_t, const StoredEvent*> events_by_payload;
    for (const StoredEvent& event : final_events_) {
      // Two renewals of a claim can have the same payload. check_leases counts them.
      const StoredEvent* same_payload = event.content.claim_event_type
                                            ? nullptr
                                            : std::exchange(events_by_payload[event.content.payload_hash], &event);
      for (const StoredEvent* earlier :
           {std::exchange(events_by_id_[{event.story, event.operation_id}], &event), same_payload}) {
        if (earlier == nullptr) continue;
        reusing_events_.insert(&event);
        const bool may_be_removed =
            history_.recreated_stories.contains(event.story) || may_have_expired_before(*earlier, event);
        const bool has_two_calls =
            earlier->content != event.content || attempts_[event.content.payload_hash].size() > 1;
        // A story that was created again knows no ids of the deleted one.
        const bool is_resent_to_new_story =
            history_.recreated_stories.contains(event.story) && may_be_deleted_between(*earlier, event) &&
            std::ranges::any_of(attempts_[event.content.payload_hash], &AppendCall::is_resent);
        if ((has_two_calls && may_be_removed) || is_resent_to_new_story || is_lost(*earlier)) continue;
        report_violation("exactly once: {} repeats {}", describe_event(event), describe_event(*earlier));
      }
    }
  }

  bool may_be_deleted_between(const StoredEvent& earlier, const StoredEvent& event) const {
    const Duration max_error = kMaxClockError + history_.total_clock_lag;
    return std::ranges::any_of(history_.deletions, [&](const DeletionCall& deletion) {
      return deletion.story == event.story && get_elapsed_time(deletion.call_time, event.timestamp) > -max_error &&
             (deletion.success_time == Timestamp::max() ||
              get_elapsed_time(earlier.timestamp, deletion.success_time) > -max_error);
    });
  }

  // Returns whether `error` is right for an attempt with the retry horizon `horizon` that returned at `return_time`.
  bool may_be_dropped_id(const AppendCall& call, const Error& error, Timestamp horizon, Timestamp return_time) const {
    if (const auto id = parse_generated_id(call.operation_id); id && horizon == kUnknownRetryHorizon)
      horizon = std::min(id->time, call.supplied_timestamp.value_or(Timestamp::max()));
    return error.code == ErrorCode::kExpired && may_have_expired(call.story, horizon, return_time);
  }

  void check_append(const AppendCall& call) {
    const StoredEvent expected = make_event(call);
    const StoredEvent* stored = find_event({call.story, call.operation_id}, call.timestamp);
    if (call.resend_error && !may_be_dropped_id(call, *call.resend_error, call.resend_horizon, call.resend_return_time))
      check_append_error(call.story, call.operation_id, *call.resend_error);
    if (call.error) {
      // A first attempt has a horizon only if the caller passed a generated id.
      const bool has_horizon = call.has_passed_id && is_generated_id(call.operation_id);
      if (!has_horizon || !may_be_dropped_id(call, *call.error, kUnknownRetryHorizon, call.return_time))
        check_append_error(call.story, call.operation_id, *call.error);
      if (call.error->code == ErrorCode::kOutsideAcceptanceWindow && !call.supplied_timestamp) {
        report_violation("error: id={} supplied no timestamp, but failed with {}", call.operation_id, *call.error);
      }
      const bool has_conflict = stored == nullptr ? !has_final_replay(call.story) : stored->content != call.content;
      if (call.error->code == ErrorCode::kOperationIdConflict && !has_conflict) {
        report_violation("exactly once: no stored event explains the conflict of {}", describe_event(expected));
      }
    } else if (!events_by_id_.contains({call.story, call.operation_id})) {
      report_violation("durable: acknowledged {} is lost", describe_event(expected));
    } else if (stored == nullptr || *stored != expected) {
      report_violation("exactly once: acknowledged {} is stored with another timestamp or content",
                       describe_event(expected));
    } else if (!call.is_duplicate && !first_acknowledgements_.insert(stored).second) {
      report_violation("exactly once: {} was acknowledged as new twice", describe_event(expected));
    }
  }

  void check_append_error(const std::string& story, const std::string& operation_id, const Error& error) {
    if (is_deleted(story) && indicates_deletion(error)) return;
    if (history_.may_lose_data && error.code == ErrorCode::kDataLoss) return;
    constexpr std::array kExpectedCodes = {ErrorCode::kOutsideAcceptanceWindow, ErrorCode::kOperationIdConflict,
                                           ErrorCode::kOutcomeUnknown, ErrorCode::kOverloaded, ErrorCode::kUnavailable};
    if (std::ranges::count(kExpectedCodes, error.code) == 0)
      report_violation("error: id={} failed with {}", operation_id, error);
  }

  void check_claims() {
    std::map<OperationKey, std::string> winners;
    for (const UnleasedClaimCall& call : history_.claims) {
      if (call.error) check_append_error(call.story, call.operation_id, *call.error);
      const bool may_have_won = call.claim ? call.claim->won : !is_refusal(call.error);
      if (may_have_won) possible_winners_[{call.story, call.operation_id}].insert(call.owner);
    }
    for (const UnleasedClaimCall& call : history_.claims) {
      if (!call.claim) continue;
      const ClaimOutcome& claim = *call.claim;
      const OperationKey key(call.story, call.operation_id);
      const bool is_stored = find_event(key, claim.timestamp) != nullptr || !has_final_replay(call.story);
      // The uniqueness check requires that the earlier claim's event is lost.
      const OperationKey winner_key(call.story, history_.accepted_loss_stories.contains(call.story)
                                                    ? fmt::format("{} {}", call.operation_id, claim.timestamp)
                                                    : call.operation_id);
      if (!is_stored || claim.won != (claim.owner == call.owner) ||
          winners.emplace(winner_key, claim.owner).first->second != claim.owner ||
          !possible_winners_[key].contains(claim.owner)) {
        report_violation("one winner: owner={} of id={} was told won={} winner={} timestamp={}", call.owner,
                         call.operation_id, claim.won, claim.owner, claim.timestamp);
      }
    }
  }

  void check_lease_calls() {
    for (const LeaseCall& call : history_.leases) {
      if (!call.status && (call.error.code != ErrorCode::kLeaseLost || call.generation == 0))
        check_append_error(call.story, call.operation_id, call.error);
    }
    std::ranges::copy(check_leases(history_, final_events_), std::back_inserter(violations_));
  }

  void check_origin(const StoredEvent& event) {
    if (std::ranges::any_of(history_.leases, [&](const LeaseCall& call) { return may_have_stored_event(call, event); }))
      return;
    const auto may_have_stored = [&](const AppendCall* call) {
      return !is_refusal(call->error) && call->story == event.story && call->content == event.content &&
             (call->operation_id.empty() || call->operation_id == event.operation_id) &&
             call->supplied_timestamp.value_or(event.timestamp) == event.timestamp;
    };
    if (std::ranges::none_of(attempts_[event.content.payload_hash], may_have_stored) &&
        possible_winners_[{event.story, event.operation_id}].empty()) {
      report_violation("refused means absent: {} is stored, but was refused or never sent", describe_event(event));
    }
  }

  void check_writer_order() {
    struct RunCalls {
      const AppendCall* last = nullptr;
      const AppendCall* with_highest_stamp = nullptr;
    };
    std::map<std::pair<uint64_t, std::string>, RunCalls> runs;
    for (const AppendCall& call : history_.appends) {
      // A call that repeats the id of another call's event has no position in the call order.
      if (!has_own_stamp(call) || reusing_events_.contains(find_event({call.story, call.operation_id}, call.timestamp)))
        continue;
      if (call.timestamp < call.seen_through) {
        report_violation("writer order: {} is below seen_through={}", describe_event(make_event(call)),
                         call.seen_through);
      }
      if (call.ordered_writer == 0) continue;
      RunCalls& run = runs[{call.ordered_writer, call.content.run_id}];
      if (run.last != nullptr) check_call_order(*run.last, call);
      if (run.with_highest_stamp != run.last) check_call_order(*run.with_highest_stamp, call);
      if (run.last == nullptr || call.timestamp > run.with_highest_stamp->timestamp) run.with_highest_stamp = &call;
      run.last = &call;
    }
  }

  void check_call_order(const AppendCall& predecessor, const AppendCall& call) {
    if (call.timestamp > predecessor.timestamp) return;
    // If both events are lost before the predecessor's acknowledgement arrives, its retry stores it as a new event.
    if (predecessor.return_time > call.return_time && is_lost(make_event(call))) return;
    report_violation("writer order: {} is not after its predecessor at {}", describe_event(make_event(call)),
                     predecessor.timestamp);
  }

  void check_returned_events(const ReadCall& read) {
    const StoredEvent* previous = nullptr;
    std::set<std::pair<std::string_view, std::string_view>> replayed_ids;
    for (const auto& [event, is_provisional, previous_complete_through] : read.events) {
      std::string_view problem;
      if (previous != nullptr && *previous >= event) {
        problem = "one order: repeated or misordered";
      } else if (!read.is_follow && !history_.may_lose_data && !history_.recreated_stories.contains(event.story) &&
                 !replayed_ids.emplace(event.story, event.operation_id).second) {
        problem = "exactly once: a replay repeats the id of";
      } else if (!final_events_.contains(event)) {
        problem = "durable: later lost";
      } else if (event.timestamp < previous_complete_through) {
        problem = "final: late";
      } else if (!is_selected(read, event)) {
        problem = "filter: unselected";
      } else if (read.verdict && is_provisional != (event.timestamp >= read.complete_through)) {
        problem = "verdict: wrong provisional flag on";
      }
      if (!problem.empty()) return report_violation("{} {} in {}", problem, describe_event(event), describe_read(read));
      previous = &event;
    }
  }

  // Returns a bound above the timestamps of all appends that returned before `time`.
  Timestamp get_acknowledged_end(Timestamp time) const {
    return std::prev(acknowledged_ends_.lower_bound(time))->second;
  }

  void collect_acknowledged_ends() {
    for (const AppendCall& call : history_.appends)
      acknowledged_ends_.emplace(call.return_time, call.timestamp + Duration(1));
    Timestamp highest_end;
    for (auto& [return_time, end] : acknowledged_ends_) end = highest_end = std::max(highest_end, end);
  }

  // A replay that ends now returns every event stamped before the call, even provisionally.
  bool must_precede_now(const ReadCall& read, const StoredEvent& event) {
    if (!read.verdict || read.end) return false;
    return std::ranges::any_of(attempts_[event.content.payload_hash], [&](const AppendCall* call) {
      return call->return_time < read.call_time && call->timestamp == event.timestamp && has_own_stamp(*call);
    });
  }

  // Returns whether the read has listed the event's story as skipped, after its deletion or the event's expiry.
  bool has_reported_removal(const ReadCall& read, const StoredEvent& event) const {
    const auto registry_skip = read.skip_times.find(make_registry_path(event.story));
    if (registry_skip != read.skip_times.end() && is_deleted(event.story) &&
        history_.deleted_stories.at(event.story) <= registry_skip->second)
      return true;
    const auto skip = read.skip_times.find(event.story);
    if (skip == read.skip_times.end()) return false;
    return (is_deleted(event.story) && history_.deleted_stories.at(event.story) <= skip->second) ||
           may_have_expired(event.story, event.timestamp, read.return_time);
  }

  // By default, each story starts at its own oldest retained time.
  bool may_precede_default_start(const ReadCall& read, const StoredEvent& event) const {
    if (read.start != Timestamp{}) return false;
    if (!is_deleted(event.story) && !may_have_expired(event.story, event.timestamp, read.return_time)) return false;
    const bool is_named = std::ranges::count(read.sources, event.story) > 0;
    if (!is_named && !has_reported_removal(read, event)) return false;
    if (read.verdict && event.timestamp >= read.verdict->start && !is_skipped(history_, *read.verdict, event.story))
      return false;
    const auto first =
        std::ranges::find(read.events, event.story, [](const ReadEvent& returned) { return returned.event.story; });
    return first == read.events.end() || event.timestamp < first->event.timestamp;
  }

  bool may_skip_event(const ReadCall& read, const StoredEvent& event) const {
    return read.skips_expired &&
           (is_deleted(event.story) || may_have_expired(event.story, event.timestamp, read.return_time)) &&
           (!read.verdict || is_skipped(history_, *read.verdict, event.story));
  }

  void check_omitted_events(const ReadCall& read) {
    auto next_returned = read.events.begin();
    const Timestamp required_end = std::max(read.complete_through, get_acknowledged_end(read.call_time));
    for (auto event = final_events_.lower_bound({read.start}); event != final_events_.end(); ++event) {
      const bool has_later_event = next_returned != read.events.end();
      if (!has_later_event && event->timestamp >= required_end) return;
      if (!is_selected(read, *event)) continue;
      if (has_later_event && next_returned->event == *event) {
        ++next_returned;
      } else if (may_skip_event(read, *event) || may_precede_default_start(read, *event) ||
                 has_lost_range(read, *event) || is_superseded(read, *event)) {
        continue;
      } else if (event->timestamp < read.complete_through || (has_later_event && !next_returned->is_provisional)) {
        return report_violation("final: {} is missing from {}", describe_event(*event), describe_read(read));
      } else if (must_precede_now(read, *event)) {
        return report_violation("end=now: acknowledged {} is missing from {}", describe_event(*event),
                                describe_read(read));
      }
    }
  }

  void check_selection(const ReadCall& read) {
    if (read.selection.mode == SelectionMode::kLast && read.events.size() > read.selection.last_count)
      report_violation("selection: more than last={} events in {}", read.selection.last_count, describe_read(read));
    if (read.selection.mode != SelectionMode::kLatest) return;
    std::set<decltype(get_run_key({}))> keys;
    for (const ReadEvent& returned : read.events) {
      if (!keys.insert(get_run_key(returned.event)).second)
        return report_violation("selection: {} repeats a run and kind in {}", describe_event(returned.event),
                                describe_read(read));
    }
  }

  void check_lost_ranges(const ReadCall& read) {
    if (!read.lost_ranges.empty() && !(read.skips_lost && history_.may_lose_data))
      report_violation("error: story={} has a lost range in {}", read.lost_ranges.front().story, describe_read(read));
  }

  void check_verdict(const ReadCall& read, const Verdict& verdict) {
    const bool is_closed = verdict.complete_through == verdict.end;
    if (verdict.complete != (is_closed && read.lost_ranges.empty()) ||
        verdict.lost_ranges.empty() != read.lost_ranges.empty() || verdict.complete_through > verdict.end ||
        is_closed == verdict.closes_at.has_value() || verdict.end != read.end.value_or(verdict.end)) {
      report_violation("verdict: complete={} end={} is inconsistent in {}", verdict.complete, verdict.end,
                       describe_read(read));
    }
  }

  void check_summary(const SummaryCall& call) {
    ReadCall read{.sources = {call.source},
                  .start = std::get<Timestamp>(call.options.start.value_or(Timestamp())),
                  .call_time = call.call_time,
                  .return_time = call.return_time};
    if (!call.result) return check_read_error(read, call.result.error());
    read.complete_through = call.result->verdict.complete_through;
    const std::string violation = find_summary_violation(history_, final_events_, call, *call.result);
    if (!violation.empty()) report_violation("summary: {}, in {}", violation, describe_read(read));
  }

  void check_read_error(const ReadCall& read, const Error& error) {
    if (error.code == ErrorCode::kUnavailable || error.code == ErrorCode::kOverloaded) return;
    if (history_.may_lose_data && error.code == ErrorCode::kDataLoss) return;
    for (const auto& [story, retention] : history_.retentions) {
      if (error.code == ErrorCode::kExpired && includes_story(read, story) &&
          may_have_expired(story, read.start, read.return_time))
        return;
    }
    for (const auto& [story, deletion_time] : history_.deleted_stories) {
      if (indicates_deletion(error) && includes_story(read, story)) return;
    }
    const auto existed_before_read = [&](const std::string& source) {
      return std::ranges::any_of(history_.appends, [&](const AppendCall& call) {
        return !call.error && call.return_time < read.call_time && is_in_source(call.story, source);
      });
    };
    if (error.code == ErrorCode::kNotFound &&
        (read.has_tier || !std::ranges::all_of(read.sources, existed_before_read)))
      return;
    report_violation("error: {} in {}", error, describe_read(read));
  }

  const History& history_;
  std::set<StoredEvent> final_events_;
  std::map<OperationKey, const StoredEvent*> events_by_id_;
  std::map<uint64_t, std::vector<const AppendCall*>> attempts_;  // By payload hash.
  std::set<const StoredEvent*> reusing_events_;                  // They have the id of an earlier, removed event.
  std::multimap<Timestamp, Timestamp> acknowledged_ends_ = {{Timestamp::min(), {}}};  // By return time.
  std::set<const StoredEvent*> first_acknowledgements_;
  std::map<OperationKey, std::set<std::string>> possible_winners_;
  std::vector<std::string> violations_;
};

}  // namespace

std::vector<std::string> check_history(const History& history) { return HistoryChecker(history).check_all(); }

}  // namespace storylog::simulation
