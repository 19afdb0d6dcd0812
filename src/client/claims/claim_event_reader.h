#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/read/range_reader.h"

namespace storylog::client {

// Replays the committed events of a story, including provisional ones and those that survive in lost ranges, and skips
// expired ones. Destruction is allowed inside `on_done`.
class ClaimEventReader {
 public:
  // `options.operation_ids` may be of any length. `on_event` may get an event more than once. `on_done` gets the lost
  // ranges.
  ClaimEventReader(Session& session, std::string story_path, ReplayOptions options,
                   std::function<void(const Event&)> on_event, Callback<std::vector<LostRange>> on_done);

 private:
  void start_read();
  void read_next_batch();
  void handle_verdict(const Verdict& verdict);
  void finish_read(Result<std::vector<LostRange>> result);

  Session& session_;
  const std::string story_path_;
  ReplayOptions options_;
  std::vector<std::string> remaining_ids_;
  std::function<void(const Event&)> on_event_;
  Callback<std::vector<LostRange>> on_done_;
  MonotonicTime retry_deadline_;
  std::vector<LostRange> lost_ranges_;
  std::unique_ptr<RangeReader> reader_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace storylog::client
