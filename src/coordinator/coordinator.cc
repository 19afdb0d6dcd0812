#include "coordinator/coordinator.h"

#include <algorithm>
#include <optional>

#include "coordinator/balancer/partition_balancer.h"
#include "coordinator/balancer/shard_balancer.h"
#include "coordinator/change_counts.h"
#include "coordinator/cluster/node_admin_service.h"
#include "coordinator/cluster/status_service.h"
#include "coordinator/cluster/upgrade_service.h"
#include "coordinator/loss/loss_admin_service.h"
#include "coordinator/loss/loss_repair.h"
#include "coordinator/quotas/quota_service.h"
#include "coordinator/stories/lookup_service.h"
#include "coordinator/stories/membership_service.h"
#include "coordinator/stories/running_time_writer.h"
#include "coordinator/stories/story_admin_service.h"

namespace storylog {
namespace {

constexpr Duration kRoundInterval = 250ms;
constexpr Duration kReportDelay = 30ms;  // From the polls of a round to its decisions.
constexpr Duration kStandbyPollInterval = 1s;

}  // namespace

class Coordinator::Implementation {
 public:
  Implementation(const NodeContext& node, const CoordinatorOptions& options) : context_(node, options) {
    start_round();
  }

  void prepare_shutdown(Task on_stopped) { election_.release_lease(std::move(on_stopped)); }

 private:
  struct Services {
    Services(CoordinatorContext& context, StoryDriver& driver, const BalancerElection& election)
        : lookup(context, driver),
          membership(context),
          story_admin(context, driver),
          loss_admin(context, driver),
          node_admin(context),
          quotas(context),
          status(context, election),
          upgrade(context.node, context.session.get_rpc_client()) {
      register_change_count_handler(context.node);
    }

    LookupService lookup;
    MembershipService membership;
    StoryAdminService story_admin;
    LossAdminService loss_admin;
    NodeAdminService node_admin;
    QuotaService quotas;
    StatusService status;
    UpgradeService upgrade;
  };

  struct Balancer {
    Balancer(CoordinatorContext& context, StoryDriver& driver) : partitions(context), shards(context, driver) {}

    PartitionBalancer partitions;
    ShardBalancer shards;
    std::optional<LossRepair> repair;
  };

  void start_round() {
    if (services_) services_->quotas.update_totals();
    if (services_ && balancer_) {
      context_.cluster.poll_nodes(0s, services_->quotas.compute_allowances());
    } else {
      context_.cluster.poll_nodes(kStandbyPollInterval, {});
    }
    election_.maintain_lease(std::ranges::count_if(context_.cluster.get_view().nodes, [](const auto& entry) {
      return entry.second.status.node.role == NodeRole::kKeeper && entry.second.status.is_live;
    }));
    timer_->start(kReportDelay, [this] { finish_round(); });
  }

  void finish_round() {
    if (!services_ && context_.cluster.is_loaded() && context_.stories.is_loaded() && context_.quotas.is_loaded()) {
      services_.emplace(context_, driver_, election_);
    }
    if (services_ && election_.is_elected()) {
      run_balancer();
    } else {
      balancer_.reset();
    }
    if (services_) running_time_.advance_running_time();
    timer_->start(services_ ? kRoundInterval - kReportDelay : kReportDelay, [this] { start_round(); });
  }

  void run_balancer() {
    if (!balancer_) {
      STORYLOG_LOG(kInfo, "coordinator={} is the balancer", context_.node.self.name);
      balancer_.emplace(context_, driver_);
      running_time_.take_over();
    }
    balancer_->partitions.balance_partitions();
    balancer_->shards.balance_shards();
    services_->node_admin.finish_removals();
    if (balancer_->repair && !balancer_->repair->is_finished()) return;
    if (auto epochs = LossRepair::list_due_partitions(context_.cluster.get_view()); !epochs.empty())
      balancer_->repair.emplace(context_, std::move(epochs));
  }

  CoordinatorContext context_;
  StoryDriver driver_{context_};
  BalancerElection election_{context_.node};
  RunningTimeWriter running_time_{context_};
  std::optional<Services> services_;  // Absent until the caches are loaded.
  std::optional<Balancer> balancer_;
  std::unique_ptr<Timer> timer_ = context_.node.runtime.create_timer();
};

Coordinator::Coordinator(const NodeContext& node, const CoordinatorOptions& options)
    : implementation_(std::make_unique<Implementation>(node, options)) {}

Coordinator::~Coordinator() = default;

void Coordinator::prepare_shutdown(Task on_stopped) { implementation_->prepare_shutdown(std::move(on_stopped)); }

}  // namespace storylog
