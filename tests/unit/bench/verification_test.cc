// Each test corrupts a correct run in one way, and expects the benchmark to report exactly that.
#include <gmock/gmock.h>

#include <set>

#include "bench/load_writer.h"
#include "bench/story_follower.h"
#include "core/serialization.h"
#include "runtime/linux/linux_runtime.h"

namespace storylog::bench {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct StoredEvent {
  Timestamp timestamp;
  std::string operation_id;
  std::string kind;
  std::string run_id;
  std::string payload;
  bool is_provisional = false;
};

// The test decides the outcome of each append and the content of each batch.
struct ScriptedLog {
  StoredEvent last_event;
  std::function<void(AppendResult)> append_callback;
  Callback<EventBatch> read_callback;
};

class ScriptedClient final : public LogClient, public EventSink, public EventSource {
 public:
  explicit ScriptedClient(ScriptedLog& log) : log_(log) {}

  void open_story(const std::string&, Callback<void> callback) override { callback({}); }
  std::unique_ptr<EventSink> create_sink(const std::string&) override { return std::make_unique<ScriptedClient>(log_); }
  std::unique_ptr<EventSource> create_source(const std::string&, const FollowOptions&) override {
    return std::make_unique<ScriptedClient>(log_);
  }
  void append_event(const NewEvent& event, std::function<void(AppendResult)> callback) override {
    log_.last_event = {log_.last_event.timestamp + 10ns, std::string(*event.operation_id), std::string(event.kind),
                       std::string(event.run_id), std::string(event.payload)};
    log_.append_callback = std::move(callback);
  }
  void read_batch(Callback<EventBatch> callback) override { log_.read_callback = std::move(callback); }

 private:
  ScriptedLog& log_;
};

// The writer and the follower share nothing but result files, as if they ran on different machines.
class VerificationTest : public testing::Test {
 protected:
  VerificationTest() {
    run_.load_start = 0s;
    writer_.open_stories([this](const Result<void>&) { runtime_.stop(); });
    runtime_.run();
    start_follower(false);
  }

  void start_follower(bool is_filtered) {
    follower_.emplace(reader_context_, std::make_shared<ScriptedClient>(log_), 0, is_filtered);
    follower_->prepare_run([](const Result<void>&) {});
    deliver_batch({}, {});
    follower_->start_run();
  }

  StoredEvent append_event(std::optional<ErrorCode> failure = std::nullopt, Duration send_time = 3s) {
    writer_.append_batch(send_time, send_time);
    log_.append_callback(failure ? AppendResult(AppendError{{*failure}})
                                 : Acknowledgement{log_.last_event.timestamp, log_.last_event.operation_id});
    return log_.last_event;
  }

  void deliver_batch(const std::vector<StoredEvent>& events, Timestamp complete_through = Timestamp(1h)) {
    EventBatch batch{.complete_through = complete_through};
    for (const StoredEvent& event : events) {
      batch.events.push_back(
          {event.timestamp, "c/s", event.operation_id, event.kind, event.run_id, event.payload, event.is_provisional});
    }
    std::exchange(log_.read_callback, nullptr)(batch);
  }

  std::vector<std::string> list_violations() {
    follower_->finish_run();
    std::vector<ProcessResult> results;
    for (const ThreadContext* context : {&writer_context_, &reader_context_}) {
      const ProcessResult result{workload_, context->measurements, results.size()};
      results.push_back(*deserialize_versioned<ProcessResult>(serialize_versioned(result)));
    }
    Measurements total = *combine_results(results);
    verify_histories(workload_, total);
    EXPECT_EQ(total.violation_count, total.violations.size());
    return total.violations;
  }

  Workload workload_{.chronicle = "c", .process_count = 2, .writer_count = 1, .story_count = 1, .duplicate_share = 0};
  LinuxRuntime runtime_;
  RunState run_{workload_, 1};
  ThreadContext writer_context_{runtime_, run_};
  ThreadContext reader_context_{runtime_, run_};
  ScriptedLog log_;
  ScriptedLog other_log_;
  EventSender other_sender_{writer_context_, std::make_unique<ScriptedClient>(other_log_)};
  LoadWriter writer_{writer_context_, std::make_unique<ScriptedClient>(log_), other_sender_, 0, [](LoadWriter&) {}};
  std::optional<StoryFollower> follower_;
};

TEST_F(VerificationTest, AcceptsCorrectRun) {
  deliver_batch({append_event(), append_event()}, make_timestamp(21));
  append_event(ErrorCode::kOverloaded);
  deliver_batch({append_event()});
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(VerificationTest, DetectsLostEvent) {
  append_event();
  deliver_batch({append_event()});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("read_count=1 acknowledged_count=2")));
}

TEST_F(VerificationTest, DetectsDuplicateWithNewTimestamp) {
  const StoredEvent original = append_event();
  StoredEvent duplicate = original;
  duplicate.timestamp += 1ns;
  deliver_batch({original, duplicate});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("read_count=2 acknowledged_count=1"), HasSubstr("duplicated")));
}

TEST_F(VerificationTest, DetectsTimestampThatDiffersFromAcknowledgement) {
  StoredEvent event = append_event();
  event.timestamp += 1ns;
  deliver_batch({event});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("read_count=1 acknowledged_count=1")));
}

TEST_F(VerificationTest, DetectsChangedOperationId) {
  StoredEvent event = append_event();
  event.operation_id = "other";
  deliver_batch({event});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("read_count=1 acknowledged_count=1")));
}

TEST_F(VerificationTest, DetectsRefusedEventThatWasStored) {
  deliver_batch({append_event(ErrorCode::kOutsideAcceptanceWindow)});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("read_count=1 acknowledged_count=0")));
}

TEST_F(VerificationTest, DetectsCorruptPayload) {
  StoredEvent event = append_event();
  event.payload.back() ^= 1;
  deliver_batch({event});
  EXPECT_THAT(list_violations(), Contains(HasSubstr("wrong checksum")));
}

TEST_F(VerificationTest, DetectsUnsortedBatch) {
  const StoredEvent first = append_event();
  deliver_batch({append_event(), first});
  EXPECT_THAT(list_violations(), Contains(HasSubstr("does not sort after")));
}

TEST_F(VerificationTest, DetectsEventRepeatedInNextBatch) {
  const StoredEvent event = append_event();
  deliver_batch({event}, event.timestamp);
  deliver_batch({event});
  EXPECT_THAT(list_violations(), Contains(HasSubstr("does not sort after")));
}

TEST_F(VerificationTest, DetectsEventBelowCompleteThrough) {
  const StoredEvent event = append_event();
  deliver_batch({}, event.timestamp + 1ns);
  deliver_batch({event});
  EXPECT_THAT(list_violations(), Contains(HasSubstr("below the earlier complete_through")));
}

TEST_F(VerificationTest, DetectsDecreasingCompleteThrough) {
  deliver_batch({}, Timestamp(2h));
  deliver_batch({});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("complete_through decreased")));
}

TEST_F(VerificationTest, DetectsProvisionalEvent) {
  StoredEvent event = append_event();
  event.is_provisional = true;
  deliver_batch({event});
  EXPECT_THAT(list_violations(), Contains(HasSubstr("provisional")));
}

TEST_F(VerificationTest, DetectsStampsThatContradictCallOrder) {
  log_.last_event.timestamp = make_timestamp(100);
  const StoredEvent first = append_event();
  log_.last_event.timestamp = {};
  deliver_batch({append_event(), first});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("writer=0 sequence=1 is duplicated or out of order")));
}

TEST_F(VerificationTest, DetectsWrongAnswersToDuplicates) {
  const AcknowledgedEvent original{.timestamp = make_timestamp(10)};
  for (const AppendResult& result : std::vector<AppendResult>{
           Acknowledgement{original.timestamp, "id", true}, AppendError{{ErrorCode::kOutcomeUnknown}},
           Acknowledgement{original.timestamp + 1ns, "id", true}, Acknowledgement{original.timestamp, "id", false},
           AppendError{{ErrorCode::kOperationIdConflict}}}) {
    other_sender_.append_duplicate(original);
    other_log_.append_callback(result);
  }
  deliver_batch({});
  EXPECT_THAT(list_violations(),
              ElementsAre(HasSubstr("duplicate=true"), HasSubstr("duplicate=false"), HasSubstr("got a conflict")));
}

TEST_F(VerificationTest, DuplicatesRepeatOldAndRecentEventsFromBothClients) {
  std::vector<StoredEvent> originals(1000);
  for (StoredEvent& original : originals) original = append_event();
  workload_.duplicate_share = 1;
  std::map<const ScriptedLog*, std::set<size_t>> ages_by_client;
  for (int count = 0; count < 1000; ++count) {
    other_log_ = {};
    writer_.append_batch(3s, 3s);
    const ScriptedLog& log = other_log_.append_callback ? other_log_ : log_;
    const auto original = std::ranges::find(originals, log.last_event.operation_id, &StoredEvent::operation_id);
    ASSERT_NE(original, originals.end());
    EXPECT_EQ(log.last_event.payload, original->payload);
    ages_by_client[&log].insert(originals.end() - original);
  }
  ASSERT_EQ(ages_by_client.size(), 2);
  for (const auto& [client, ages] : ages_by_client) {
    EXPECT_EQ(*ages.begin(), 1);
    EXPECT_GT(*ages.rbegin(), 400);
  }
}

TEST_F(VerificationTest, DetectsConflictForNewId) {
  append_event(ErrorCode::kOperationIdConflict);
  deliver_batch({});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("conflict")));
}

TEST_F(VerificationTest, AcceptsUnknownOutcomesThatAreAbsentOrLate) {
  append_event(ErrorCode::kOutcomeUnknown);
  StoredEvent late = append_event(ErrorCode::kOutcomeUnknown);
  late.timestamp += 1s;
  deliver_batch({append_event(), late});
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(VerificationTest, UnknownOutcomeDoesNotHideLossInAnotherBucket) {
  append_event();
  deliver_batch({append_event(ErrorCode::kOutcomeUnknown, 4s)});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("read_count=0 acknowledged_count=1")));
}

TEST_F(VerificationTest, DetectsFilteredFollowerThatMissesMatch) {
  std::vector<StoredEvent> events{append_event()};
  while (events.back().kind != kRareKind) events.push_back(append_event());
  deliver_batch(events);
  follower_->finish_run();
  start_follower(true);
  deliver_batch({events.back()});
  EXPECT_THAT(list_violations(), IsEmpty());

  start_follower(true);
  deliver_batch({});
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("acknowledged_count=1 unknown_count=0 is_filtered=true")));
}

TEST_F(VerificationTest, RejectsStoryThatWasNotReadToTheEnd) {
  deliver_batch({append_event()}, make_timestamp(11));
  EXPECT_THAT(list_violations(), ElementsAre(HasSubstr("timed out"), HasSubstr("no unfiltered follower")));
}

TEST_F(VerificationTest, CountsFreezeThatLastsUntilTheEnd) {
  run_.load_start = reader_context_.get_time();
  run_.reference_clock_offset = 1min;
  follower_->finish_run();
  EXPECT_EQ(reader_context_.measurements.stories[0].longest_freeze, workload_.duration - 1ns);
  EXPECT_EQ(reader_context_.measurements.timeline.at(2).background_followers.longest_freeze, 3s - 1ns);
}

}  // namespace
}  // namespace storylog::bench
