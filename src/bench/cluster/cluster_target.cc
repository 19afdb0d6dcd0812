#include "bench/cluster/cluster_target.h"

#include "bench/cluster/probe.h"
#include "bench/cluster/probes.h"
#include "bench/cluster/reference_clock_monitor.h"
#include "bench/usage_monitor.h"
#include "client/write/story_writer.h"
#include "schema/protocol/admin_messages.h"

namespace storylog::bench {
namespace {

class StorySink final : public EventSink {
 public:
  StorySink(Session& session, const std::string& path, StoryWriterOptions options) : writer_(session, path, options) {}

  void append_event(const NewEvent& event, std::function<void(AppendResult)> callback) override {
    writer_.append_event(event, std::move(callback));
  }

 private:
  StoryWriter writer_;
};

class StorySource final : public EventSource {
 public:
  StorySource(Session& session, const std::string& path, const FollowOptions& options)
      : reader_(session, std::vector{path}, options) {}

  void read_batch(Callback<EventBatch> callback) override { reader_.read_batch(std::move(callback)); }

 private:
  RangeReader reader_;
};

class ClusterClient final : public LogClient {
 public:
  ClusterClient(ThreadContext& context, const std::vector<Address>& coordinators)
      : session_(context.runtime, coordinators),
        writer_options_{.is_ordered = !context.workload.is_unordered,
                        .timeout = context.workload.append_timeout,
                        .waits_for_tick = true} {}

  void open_story(const std::string& path, Callback<void> callback) override {
    bench::open_story(session_, path, std::move(callback));
  }
  std::unique_ptr<EventSink> create_sink(const std::string& path) override {
    return std::make_unique<StorySink>(session_, path, writer_options_);
  }
  std::unique_ptr<EventSource> create_source(const std::string& path, const FollowOptions& options) override {
    return std::make_unique<StorySource>(session_, path, options);
  }

 private:
  Session session_;
  const StoryWriterOptions writer_options_;
};

// Samples every registered node, including those that join during the run.
class NodeUsageMonitor final : public UsageMonitor {
 public:
  NodeUsageMonitor(ThreadContext& context, const std::vector<Address>& coordinators)
      : UsageMonitor(context), session_(context.runtime, coordinators) {}

  void prepare_run(Callback<void> callback) override { refresh_nodes(std::move(callback)); }
  bool is_finished() override { return UsageMonitor::is_finished() && pending_sample_count_ == 0; }

 private:
  void refresh_nodes(Callback<void> callback) {
    session_.call_coordinator(ListNodesRequest{}, 10s, [this, callback](Result<ListNodesReply> reply) {
      if (!reply) return callback(reply.error());
      nodes_ = std::move(reply->nodes);
      callback({});
    });
  }

  void request_samples() override {
    for (const NodeDescription& node : nodes_) {
      ++pending_sample_count_;
      session_.get_rpc_client().call(node.address, GetProcessStatisticsRequest{}, 1s,
                                     [this, role = node.role](const Result<ProcessStatistics>& statistics) {
                                       --pending_sample_count_;
                                       if (statistics) record_sample(role, *statistics);
                                     });
    }
    refresh_nodes([](const Result<void>&) {});  // After a failure, the previous list stays in use.
  }

  Session session_;
  std::vector<NodeDescription> nodes_;
  size_t pending_sample_count_ = 0;
};

}  // namespace

std::unique_ptr<LogClient> ClusterTarget::create_client(ThreadContext& context) {
  return std::make_unique<ClusterClient>(context, coordinators_);
}

ActivityList ClusterTarget::create_probes(ThreadContext& context, const ThreadAssignment& assignment) {
  return create_cluster_probes(context, coordinators_, assignment);
}

ActivityList ClusterTarget::create_monitors(ThreadContext& context, uint32_t process_index) {
  ActivityList monitors;
  monitors.push_back(std::make_unique<ReferenceClockMonitor>(context, coordinators_));
  if (process_index == 0) monitors.push_back(std::make_unique<NodeUsageMonitor>(context, coordinators_));
  return monitors;
}

}  // namespace storylog::bench
