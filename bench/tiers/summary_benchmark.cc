// The C++ parts of bench/run_summaries.py. Usage:
//   summary_benchmark ENDPOINT STORY fill EVENT_COUNT RUN_COUNT small|large
//   summary_benchmark ENDPOINT STORY summarize REPETITION_COUNT
// The second prints the duration of each summary in seconds, and then the run ids of the last one.
#include <fmt/format.h>

#include <thread>

#include "bench/events/event_generator.h"
#include "core/bytes.h"
#include "core/hash.h"
#include "core/logging.h"
#include "storylog/client.h"

namespace storylog {
namespace {

constexpr uint64_t kWriterCount = 8;

// All runs are active all the time, so every segment and every pack has the most groups.
void fill_story(const std::vector<std::string>& arguments, uint64_t writer_index) {
  const uint64_t event_count = std::stoull(arguments.at(3));
  const uint64_t run_count = std::stoull(arguments.at(4));
  const bool is_large = arguments.at(5) == "large";
  const Client client = *connect(arguments[0]);
  const Writer writer = client.story(arguments[1]).writer({.is_ordered = false});
  bench::EventGenerator generator;
  std::string payload;
  for (uint64_t index = writer_index; index < event_count; index += kWriterCount) {
    const auto run_index = static_cast<uint32_t>(index % run_count);
    const std::string run_id = fmt::format("run-{}", run_index);
    NewEvent event{.payload = "{}", .kind = "probe", .run_id = run_id};
    if (is_large) event = generator.generate_event(0, {run_index, index / run_count}).event;
    payload.assign(event.payload.substr(0, event.payload.size() - 1));
    payload += is_large ? "," : fmt::format(R"("step":{},)", index / run_count);
    payload += fmt::format(R"("score":0.{:06}}})", compute_hash64(view_bytes(index)) % 1'000'000);
    event.payload = payload;
    writer.append(event, [](const AppendResult& result) { STORYLOG_CHECK(result, "{}", result.error().message); });
  }
  STORYLOG_CHECK(writer.flush());
}

void time_summaries(const std::vector<std::string>& arguments) {
  const Client client = *connect(arguments[0]);
  const Story story = client.story(arguments[1]);
  STORYLOG_CHECK(story.replay({.operation_ids = std::vector<std::string>()}), "cannot open the connections");
  Summary summary;
  for (uint64_t count = std::stoull(arguments.at(3)); count > 0; --count) {
    const auto start_time = std::chrono::steady_clock::now();
    summary = *story.summarize({.fields = {"score"}, .group_by = {"run_id"}, .order_by = "-score.max", .limit = 20});
    fmt::print("{} ", std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count());
  }
  for (const SummaryRow& row : summary.rows) fmt::print("\n{}", row.run_id.value());
}

}  // namespace
}  // namespace storylog

int main(int argument_count, char** argument_values) {
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  STORYLOG_CHECK(arguments.size() >= 4, "see the usage in " __FILE__);
  if (arguments[2] != "fill") {
    storylog::time_summaries(arguments);
    return 0;
  }
  std::vector<std::jthread> writers(storylog::kWriterCount);
  for (size_t index = 0; index < writers.size(); ++index)
    writers[index] = std::jthread(storylog::fill_story, arguments, index);
}
