#include "coordinator/cluster/cluster_probe.h"

#include "metadata/keys.h"
#include "schema/health_messages.h"

namespace storylog {
namespace {

// Below the timeout of a client's first attempt.
constexpr Duration kProbeTimeout = 800ms;
constexpr Duration kRelayedReportTimeout = 300ms;
// Above the relay's own timeout, because a timeout of the call could close the connection to a healthy keeper.
constexpr Duration kRelayCallTimeout = 6s;

// Returns a live keeper that shares an epoch with `keeper_name`, or null.
const NodeRecord* find_relay(const ClusterView& view, std::string_view keeper_name) {
  for (const auto& [id, partition] : view.partitions) {
    const EpochRecord& epoch = get_active_epoch(partition);
    if (find_member(epoch, keeper_name) == nullptr) continue;
    for (const EpochMember& member : epoch.members) {
      if (view.is_live(member.node.name)) return &view.find_node(member.node.name)->status.node;
    }
  }
  return nullptr;
}

// A check may wait for the rest of one attempt on the archive, and then for its own. Only that time is subject to
// `max_timeout`.
Duration compute_timeout(const ClusterView& view, RpcClient& client, Duration max_timeout) {
  // Two requests to a node, and two of that node to a peer or to etcd.
  constexpr int kRoundTripCount = 4;
  Duration extra_timeout{};
  Duration round_trip_time{};
  for (const auto& [name, node] : view.nodes) {
    if (!node.status.is_live) continue;
    extra_timeout = std::max(extra_timeout, node.merger_status.extra_health_timeout);
    round_trip_time = std::max(round_trip_time, client.get_round_trip_time(node.status.node.address));
  }
  const Duration min_timeout = kProbeTimeout + kRoundTripCount * round_trip_time;
  return std::clamp(max_timeout, min_timeout, min_timeout + 2 * extra_timeout);
}

class ClusterProbe {
 public:
  ClusterProbe(client::TaskId id, CoordinatorContext& context, Duration max_timeout,
               std::function<void(ProbeResult)> callback)
      : id_(id),
        context_(context),
        timeout_(compute_timeout(context.cluster.get_view(), context.session.get_rpc_client(), max_timeout)),
        callback_(std::move(callback)),
        timer_(context.node.runtime.create_timer()) {
    timer_->start(timeout_, [this] { finish_probe(); });
    list_keys(kNodePrefix, node_listing_);
    list_keys(kNodeStatePrefix, state_listing_);
    list_keys(kPartitionPrefix, partition_listing_);
    context_.node.confirm_mirrors(track_request<std::vector<IncarnationId>>(
        [this](Result<std::vector<IncarnationId>> holders) { mirror_holders_ = std::move(holders); }));
    for (const auto& [name, node] : context_.cluster.get_view().nodes) {
      const NodeRecord& record = node.status.node;
      if (!node.status.is_live) {
        if (const NodeRecord* relay = find_relay(context_.cluster.get_view(), name))
          request_relayed_load(record, *relay);
        continue;
      }
      NodeReport& report = reports_[record.incarnation];
      report.address = record.address;
      report.health = make_error(ErrorCode::kUnavailable, "no reply within {}", timeout_);
      if (record.role == NodeRole::kKeeper) {
        request_role_report<GetKeeperLoadRequest>(report, report.load);
      } else if (record.role == NodeRole::kMerger) {
        request_role_report<GetMergerStatusRequest>(report, report.merger_status);
      } else {
        request_health(report);
      }
    }
  }

 private:
  struct NodeReport {
    Address address;
    KeeperLoad load;
    MergerStatus merger_status;
    Result<HealthReport> health = Error{};
  };

  // The probe finishes early once every callback that this has returned has run.
  template <typename Reply, typename Function>
  Callback<Reply> track_request(Function on_reply) {
    ++pending_count_;
    return scope_.bind([this, on_reply](Result<Reply> reply) {
      on_reply(std::move(reply));
      if (--pending_count_ == 0) finish_probe();
    });
  }

  void list_keys(std::string_view prefix, std::optional<KeyListing>& listing) {
    context_.node.metadata.list_keys(std::string(prefix),
                                     track_request<KeyListing>([&listing](Result<KeyListing> reply) {
                                       if (reply) listing = std::move(*reply);
                                     }));
  }

  // The health checks follow the report, so that they cover every replica that it names, and prove its incarnation.
  template <typename Request, typename Reply>
  void request_role_report(NodeReport& report, Reply& target) {
    const auto on_reply = [this, &report, &target](Result<Reply> reply) {
      if (reply) {
        target = std::move(*reply);
        request_health(report);
      } else {
        report.health = reply.error();
      }
    };
    context_.session.get_rpc_client().call(report.address, Request{}, kProbeTimeout, track_request<Reply>(on_reply));
  }

  // A keeper that is cut off only from this coordinator still leads its partitions.
  void request_relayed_load(const NodeRecord& keeper, const NodeRecord& relay) {
    const auto on_reply = track_request<KeeperLoad>([this, name = keeper.name](Result<KeeperLoad> load) {
      if (load) relayed_loads_[name] = std::move(*load);
    });
    const auto finish_request = [pending = std::make_shared<Callback<KeeperLoad>>(on_reply)](Result<KeeperLoad> load) {
      if (*pending) std::exchange(*pending, nullptr)(std::move(load));
    };
    context_.session.get_rpc_client().call(Destination{keeper.address, relay.address},
                                           GetKeeperLoadRequest{false, {}, keeper.name}, kRelayCallTimeout,
                                           finish_request);
    context_.session.schedule_task(kRelayedReportTimeout,
                                   [finish_request] { finish_request(Error{ErrorCode::kUnavailable}); });
  }

  void request_health(NodeReport& report) {
    const auto on_reply = [&report](Result<HealthReport> health) { report.health = std::move(health); };
    context_.session.get_rpc_client().call(report.address, CheckHealthRequest{}, call_timeout_,
                                           track_request<HealthReport>(on_reply));
  }

  Problems apply_report(NodeView& node, FailureDomain merger_domain) {
    const auto entry = reports_.find(node.status.node.incarnation);
    if (entry == reports_.end()) return {"has just started to answer"};
    NodeReport& report = entry->second;
    if (!report.health) return {"did not confirm its health: " + report.health.error().message};
    if (report.health->incarnation != entry->first) return {"has just restarted"};
    node.load = std::move(report.load);
    node.merger_status = std::move(report.merger_status);
    if (node.merger_status.failure_domain.value_or(merger_domain) != merger_domain)
      report.health->problems.emplace_back("has not yet checked its files against the cluster's failure domain");
    return std::move(report.health->problems);
  }

  // A removed node answers until it is stopped, and the mirrors' own list of nodes may still have it.
  void check_mirrors(ProbeResult& result) const {
    const NodeRecordList nodes = result.view.list_node_records();
    const auto is_registered = [&](IncarnationId holder) {
      return std::ranges::count(nodes, holder, &NodeRecord::incarnation) > 0;
    };
    if (mirror_holders_ && std::ranges::all_of(*mirror_holders_, is_registered)) return;
    result.problems.push_back("the metadata has no confirmed mirror in a second failure domain: " +
                              (mirror_holders_ ? "its node has just left" : mirror_holders_.error().message));
  }

  void finish_probe() {
    const auto self = context_.session.get_scheduler().release_task(id_);
    ClusterMonitor& monitor = context_.cluster;
    ProbeResult result{.view = monitor.get_view(), .has_metadata = node_listing_ && partition_listing_};
    if (!result.has_metadata) {
      result.problems.push_back(fmt::format("etcd does not answer {}", context_.node.self.name));
    } else if (!monitor.get_node_records().is_as_new_as(*node_listing_) || !state_listing_ ||
               !monitor.get_node_states().is_as_new_as(*state_listing_) ||
               !monitor.get_partition_records().is_as_new_as(*partition_listing_)) {
      result.problems.push_back(fmt::format("node {} has not seen etcd's latest changes", context_.node.self.name));
    }
    if (result.has_metadata) check_mirrors(result);
    const FailureDomain merger_domain = result.view.get_failure_domain(NodeRole::kMerger);
    for (auto& [name, node] : result.view.nodes) {
      if (const auto load = relayed_loads_.find(name); load != relayed_loads_.end() && !node.status.is_live) {
        node.status.is_live = true;
        node.load = std::move(load->second);
        result.problems.push_back(fmt::format("node {} does not answer at {}, but it runs, and other keepers reach it",
                                              name, node.status.node.address));
        continue;
      }
      if (!node.status.is_live) continue;
      for (const std::string& problem : apply_report(node, merger_domain))
        result.problems.push_back(fmt::format("node {} {}", name, problem));
      const auto report = reports_.find(node.status.node.incarnation);
      if (node.status.node.role == NodeRole::kMerger && report != reports_.end() && report->second.health)
        result.responsive_mergers.push_back(report->second.address);
    }
    callback_(std::move(result));
  }

  const client::TaskId id_;
  CoordinatorContext& context_;
  const Duration timeout_;
  // A timeout of a call could close the connection to a node whose check is only slow.
  const Duration call_timeout_ =
      compute_timeout(context_.cluster.get_view(), context_.session.get_rpc_client(), Duration::max());
  const std::function<void(ProbeResult)> callback_;
  const std::unique_ptr<Timer> timer_;
  size_t pending_count_ = 0;
  std::optional<KeyListing> node_listing_;
  std::optional<KeyListing> state_listing_;
  std::optional<KeyListing> partition_listing_;
  Result<std::vector<IncarnationId>> mirror_holders_ =
      make_error(ErrorCode::kUnavailable, "no reply within {}", timeout_);
  std::map<IncarnationId, NodeReport> reports_;
  std::map<std::string, KeeperLoad> relayed_loads_;
  CallbackScope scope_;
};

}  // namespace

void probe_cluster(CoordinatorContext& context, Duration max_timeout, std::function<void(ProbeResult)> callback) {
  context.session.get_scheduler().create_task<ClusterProbe>(context, max_timeout, std::move(callback));
}

}  // namespace storylog
