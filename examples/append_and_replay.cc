// Claims a launch, appends the run's checkpoints, and replays the story. Usage: append_and_replay HOST:PORT
#include <iostream>
#include <string>

#include "storylog/client.h"

namespace {

int report_error(const storylog::Error& error) {
  std::cerr << storylog::get_error_name(error.code) << ": " << error.message << '\n';
  return 1;
}

storylog::FlushResult append_checkpoints(const storylog::Story& story) {
  const storylog::Writer writer = story.writer();
  for (int step = 1; step <= 3; ++step) {
    const std::string payload = R"({"step":)" + std::to_string(step) + "}";
    const auto future = writer.append({.payload = payload, .kind = "checkpoint", .run_id = "run-42"});
    if (!future) return future.error();
  }
  return writer.flush();
}

}  // namespace

int main(int argument_count, char** arguments) {
  const auto client = storylog::connect(argument_count > 1 ? arguments[1] : "127.0.0.1:7400");
  if (!client) return report_error(client.error());
  const storylog::Story story = client->story("examples/cpp");

  const auto claim = story.claim("launch/run-42", "agent-17");
  if (!claim) return report_error(claim.error());
  if (claim->won) {
    if (const auto flushed = append_checkpoints(story); !flushed) return report_error(flushed.error());
  }

  const auto result = story.replay({.start = claim->timestamp, .filter = {.kinds = {"checkpoint"}}});
  if (!result) return report_error(result.error());
  for (const storylog::Event& event : result->events) {
    std::cout << storylog::format_timestamp(event.timestamp) << ' ' << event.payload << '\n';
  }
  std::cout << (result->verdict.complete ? "complete" : "incomplete") << '\n';
}
