#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "bench/event_sender.h"

namespace storylog::bench {

// One independent writer, which records the outcome and latency of each of its appends.
// Indexes from Workload::writer_count write the hot story.
class LoadWriter {
 public:
  // `other_sender` appends half of the writer's duplicates, as the successor of a preempted job would.
  // `on_outcome` runs after each append of a new event has ended.
  LoadWriter(ThreadContext& context, std::unique_ptr<LogClient> client, EventSender& other_sender,
             uint32_t writer_index, std::function<void(LoadWriter&)> on_outcome);

  // Creates the stories to which the writer appends before a campaign.
  void open_stories(Callback<void> callback);

  // Appends Workload::batch_size events to one story. Latencies count from `send_time`.
  void append_batch(Duration send_time, Duration now);

  uint32_t get_writer_index() const { return writer_index_; }
  // Excludes duplicates.
  size_t get_pending_count() const { return pending_count_; }
  bool is_idle() const { return pending_count_ == 0 && !sender_.has_pending_duplicates(); }

 private:
  struct PendingAppend {
    AppendHistory* history;
    PayloadHeader header;
    Duration send_delay;
    uint32_t story_index;
    bool is_rare;
    bool has_ended = false;
  };

  struct Destination {
    uint32_t story_index = 0;
    EventSink* sink = nullptr;
    AppendHistory* history = nullptr;
  };

  uint32_t choose_story(Duration send_time);
  void append_random_duplicate();
  void finish_append(PendingAppend& append, const AppendResult& result);
  void remember_original(const AcknowledgedEvent& event);
  void record_acknowledgement(const PendingAppend& append, const Acknowledgement& acknowledgement);
  void record_failure(const PendingAppend& append, ErrorCode code);

  ThreadContext& context_;
  EventSender sender_;
  EventSender& other_sender_;
  const uint32_t writer_index_;
  const Duration campaign_start_;
  const std::function<void(LoadWriter&)> on_outcome_;
  Destination destination_;            // Of the last batch.
  std::deque<PendingAppend> appends_;  // From the oldest that has not ended.
  // Element k is replaced at every 2^(k+1)-th acknowledgement, so the ages span the run on a logarithmic scale.
  std::vector<AcknowledgedEvent> originals_;
  uint64_t acknowledged_count_ = 0;
  uint64_t next_sequence_ = 1;
  size_t pending_count_ = 0;
};

}  // namespace storylog::bench
