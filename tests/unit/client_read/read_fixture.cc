#include "unit/client_read/read_fixture.h"

namespace storylog {

Duration RecordedRead::get_longest_freeze() const {
  Duration longest_freeze{};
  const Mark* last_advance = &marks.at(0);
  for (const Mark& mark : marks) {
    if (mark.complete_through == last_advance->complete_through) continue;
    longest_freeze = std::max(longest_freeze, mark.received_at - last_advance->received_at);
    last_advance = &mark;
  }
  return std::max(longest_freeze, simulator_.get_time() - last_advance->received_at);
}

void RecordedRead::read_next_batch() {
  reader_.read_batch([this](const Result<EventBatch>& batch) {
    if (batch) return record_batch(*batch);
    error = batch.error();
  });
}

void RecordedRead::record_batch(const EventBatch& batch) {
  for (const Event& event : batch.events) {
    (event.provisional ? provisional_events : final_events)
        .push_back({event.timestamp, std::string(event.story), std::string(event.operation_id), std::string(event.kind),
                    std::string(event.payload)});
  }
  marks.push_back({simulator_.get_time(), batch.complete_through, batch.cursor, final_events.size()});
  verdict = batch.verdict;
  if (!verdict) timer_->start(batch_delay, [this] { read_next_batch(); });
}

ReadEnvironment::ReadEnvironment(uint64_t seed) : simulator(seed) {
  model.create_story("c/s");
  simulator.run_for(1s);
}

void ReadEnvironment::wait_until_finished(const RecordedRead& read) {
  EXPECT_TRUE(simulator.run_until([&] { return read.is_finished(); }));
}

std::unique_ptr<RecordedRead> ReadEnvironment::run_replay(ReplayOptions options, std::vector<std::string> sources) {
  std::unique_ptr<RecordedRead> read = start_read(std::move(options), std::move(sources));
  wait_until_finished(*read);
  return read;
}

void ReadEnvironment::append_events(size_t event_count, const std::string& path) {
  for (size_t index = 0; index < event_count; ++index) {
    model.append_event(path);
    simulator.run_for(1ms);
  }
}

void ReadTest::expect_complete(const RecordedRead& read, const std::string& prefix) {
  ASSERT_TRUE(read.verdict) << read.error.value_or(Error{}).message;
  EXPECT_TRUE(read.verdict->complete);
  EXPECT_EQ(read.verdict->complete_through, read.verdict->end);
  EXPECT_EQ(read.verdict->closes_at, std::nullopt);
  EXPECT_THAT(read.provisional_events, testing::IsEmpty());
  EXPECT_EQ(read.final_events, model.list_events(prefix, read.verdict->start, read.verdict->end));
}

}  // namespace storylog
