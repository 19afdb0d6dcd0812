#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/activity.h"
#include "bench/log_client.h"

namespace storylog::bench {

// One independent writer, which records the outcome and latency of each of its appends.
//
// Writer i of n owns the quantiles [i / n, (i + 1) / n) of the story distribution. So all writers have the same rate,
// and each writer of a large fleet appends to few stories. Indexes from Workload::writer_count write the hot story.
class LoadWriter {
 public:
  // `on_outcome` runs after each append has ended.
  LoadWriter(ThreadContext& context, std::unique_ptr<LogClient> client, uint32_t writer_index,
             std::function<void(LoadWriter&)> on_outcome);

  void open_stories(Callback<void> callback);

  // Appends Workload::batch_size events to one story. Latencies count from `send_time`.
  void append_batch(Duration send_time);

  size_t get_pending_count() const { return pending_count_; }

 private:
  struct StoryTarget {
    std::unique_ptr<EventSink> sink;
    AppendHistory* history;
  };

  struct PendingAppend {
    AppendHistory* history;
    Duration send_time;
    uint32_t checksum;
    bool is_rare;
  };

  uint32_t get_story_index(double fraction) const;
  std::optional<std::string_view> make_operation_id(std::string_view run_id, uint64_t sequence);
  void record_acknowledgement(const PendingAppend& append, const Acknowledgement& acknowledgement);
  void record_failure(const PendingAppend& append, ErrorCode code);

  ThreadContext& context_;
  const std::unique_ptr<LogClient> client_;
  const uint32_t writer_index_;
  const uint32_t first_story_index_;
  const std::function<void(LoadWriter&)> on_outcome_;
  std::vector<StoryTarget> stories_;  // Consecutive, from first_story_index_.
  std::string operation_id_;
  uint64_t next_sequence_ = 1;
  size_t pending_count_ = 0;
};

}  // namespace storylog::bench
