#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "core/zstd_dictionary.h"
#include "core/trace.h"
#include "keeper/append/backlog_limit.h"
#include "keeper/keeper_options.h"
#include "keeper/work_budget.h"
#include "rpc/rpc_server.h"
#include "schema/protocol/append_messages.h"

namespace storylog::keeper {

struct AppendCall {
  AppendRequest request;
  SharedBytes records;
  size_t event_count = 0;
  Responder<AppendReply> responder;
  SharedBytes compressed_records;  // The attachment, if the request is compressed.
  SharedBytes record_frames;       // This and the next are those of its DecompressedBatch.
  std::string frame_indexes;
  SharedDictionary dictionary;
  double arrival = trace_now();

  // Approximates both the processing time and the memory of the call, in bytes.
  size_t get_cost() const { return records.size() + 256 * event_count + kKiB; }
};

// The leader of one partition.
class AppendSink {
 public:
  virtual ~AppendSink() = default;

  virtual PartitionId get_partition() const = 0;
  virtual size_t get_backlog_bytes() const = 0;
  virtual void process_append(AppendCall call) = 0;
};

enum class Admission {
  kAccepted,
  kDelayed,  // Accepted behind calls that have waited long enough to show an overload.
  kShed,
};

// Admission control for all appends of a keeper.
//
// A call is processed at once unless the event loop's budget or its partition's commit backlog is exhausted. It then
// waits in its story's queue. The chronicle that was served least goes first, and its stories take turns by deficit
// round robin. A registry, a chronicle that uses less than another one, and a low-rate story bypass the queues.
// Only a story whose own queue is too long or too old has its calls shed. Calls of one story keep their order.
class AppendScheduler {
 public:
  AppendScheduler(Runtime& runtime, const KeeperOptions& options);

  // Moves from `call`, unless the result is kShed.
  Admission submit_call(AppendSink& sink, const StoryDescriptor& story, AppendCall& call);
  // `latency` is that of an entry of a partition that the keeper leads.
  void count_commit(Duration latency) { commit_delay_.count_commit(latency); }
  // Removes the calls that wait for a partition. Required before its sink is destroyed.
  std::vector<AppendCall> take_calls(PartitionId partition);

 private:
  struct QueuedCall {
    AppendCall call;
    MonotonicTime arrival_time;
  };

  struct Flow {
    AppendSink* sink = nullptr;
    std::deque<QueuedCall> calls;
    size_t queued_cost = 0;
    size_t credit = 0;

    Duration get_delay(MonotonicTime now) const { return now - calls.front().arrival_time; }
  };
  using FlowMap = std::map<std::pair<PartitionId, StoryId>, Flow>;

  // Exists while the chronicle has flows, or has lately submitted a call to a congested keeper.
  struct Chronicle {
    std::deque<FlowMap::iterator> service_order;
    size_t queued_cost = 0;
    size_t served_cost = 0;    // Decays in each interval.
    size_t low_rate_cost = 0;  // What its low-rate stories have submitted in the current interval.
    MonotonicTime submit_time;
  };

  void start_interval(MonotonicTime now);
  bool has_capacity(const AppendSink& sink) const;
  Chronicle& get_chronicle(std::string_view name);
  bool try_bypass_queues(const AppendSink& sink, Chronicle& chronicle, StoryId story, size_t cost);
  bool has_queue_space(const Chronicle& chronicle, size_t flow_cost, size_t call_cost) const;
  void process_call(AppendSink& sink, AppendCall call);
  void charge_chronicle(Chronicle& chronicle, size_t cost);
  void serve_flow(Chronicle& chronicle, Flow& flow);
  // Returns false if the partitions of all of the chronicle's flows are backlogged.
  bool serve_next_flow(Chronicle& chronicle);
  void serve_flows();

  Runtime& runtime_;
  const KeeperOptions& options_;
  WorkBudget budget_;
  BacklogLimit backlog_limit_;
  CommitDelayDetector commit_delay_;
  FlowMap flows_;  // None is empty.
  std::map<std::string, Chronicle, std::less<>> chronicles_;
  size_t max_served_cost_ = 0;  // Over `chronicles_`.
  size_t queued_cost_ = 0;
  // What each story has submitted in the current interval while the keeper was congested.
  boost::unordered_flat_map<StoryId, size_t> interval_costs_;
  MonotonicTime interval_start_;
  Duration busy_time_at_interval_start_{};
};

}  // namespace storylog::keeper
