// The C++ parts of bench/run_queries.py. Usage:
//   query_benchmark ENDPOINT STORY fill EVENT_COUNT RUN_COUNT ACTIVE_RUN_COUNT PAYLOAD_BYTES
//   query_benchmark ENDPOINT STORY latest | last COUNT | operation_ids ID...
// A query prints its duration in seconds, and then the operation ids of its events.
#include <fmt/format.h>

#include <thread>

#include "core/logging.h"
#include "storylog/client.h"

namespace storylog {
namespace {

constexpr uint64_t kWriterCount = 4;

// The runs start and end one after another, so their last events are spread over the story.
void fill_story(const std::vector<std::string>& arguments, uint64_t writer_index) {
  const uint64_t event_count = std::stoull(arguments.at(3));
  const uint64_t run_count = std::stoull(arguments.at(4));
  const uint64_t active_run_count = std::stoull(arguments.at(5));
  const uint64_t payload_bytes = std::stoull(arguments.at(6));
  const Client client = *connect(arguments[0]);
  const Writer writer = client.story(arguments[1]).writer();
  for (uint64_t index = writer_index; index < event_count; index += kWriterCount) {
    const uint64_t first_run = index * (run_count - active_run_count + 1) / event_count;
    const std::string run_id = fmt::format("run-{}", first_run + index % active_run_count);
    const std::string payload = fmt::format("{:<{}}", fmt::format(R"({{"step":{}}})", index), payload_bytes);
    const std::string operation_id = fmt::format("event-{}", index);
    writer.append({payload, "step", run_id, operation_id},
                  [](const AppendResult& result) { STORYLOG_CHECK(result, "{}", result.error().message); });
  }
  STORYLOG_CHECK(writer.flush());
}

void time_query(const std::vector<std::string>& arguments) {
  const Client client = *connect(arguments[0]);
  const Story story = client.story(arguments[1]);
  STORYLOG_CHECK(story.replay({.operation_ids = std::vector<std::string>()}), "cannot open the connections");
  ReplayOptions options{.latest = arguments[2] == "latest"};
  if (arguments[2] == "last") options.last = std::stoull(arguments.at(3));
  if (arguments[2] == "operation_ids") options.operation_ids.emplace(arguments.begin() + 3, arguments.end());
  const auto start_time = std::chrono::steady_clock::now();
  const ReplayResult result = *story.replay(options);
  fmt::print("{}\n", std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count());
  for (const Event& event : result.events) fmt::print("{}\n", event.operation_id);
}

}  // namespace
}  // namespace storylog

int main(int argument_count, char** argument_values) {
  const std::vector<std::string> arguments(argument_values + 1, argument_values + argument_count);
  STORYLOG_CHECK(arguments.size() >= 3, "see the usage in " __FILE__);
  if (arguments[2] != "fill") {
    storylog::time_query(arguments);
    return 0;
  }
  std::vector<std::jthread> writers(storylog::kWriterCount);
  for (size_t index = 0; index < writers.size(); ++index)
    writers[index] = std::jthread(storylog::fill_story, arguments, index);
}
