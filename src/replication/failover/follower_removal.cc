#include "replication/failover/follower_removal.h"

#include "core/coverage.h"
#include "replication/failover/epoch_history.h"
#include "replication/failover/membership.h"

namespace storylog {

// An exclusion is permanent, so the store must first show that it accepts writes. Otherwise a follower that returned
// during an outage of the store could not replace the other one in a commit.
FollowerRemoval::FollowerRemoval(ReplicaState& state, Leader& leader) : state_(state), leader_(leader) {
  state_.key.test_write(scope_.bind([this](const Result<void>& tested) {
    if (!tested || !is_possible(state_, leader_)) return enter_step(Step::kFinished);
    STORYLOG_COVER("replication.follower_excluded");
    leader_.exclude_follower(*leader_.find_removable_follower());
    enter_step(Step::kSync);
  }));
}

// After another claim, a write would only delay the activation. The record must go on naming the follower, as an
// assignee, so that its copy of the log remains a source for catch-ups.
bool FollowerRemoval::is_possible(const ReplicaState& state, const Leader& leader) {
  const PartitionRecord& record = state.key.get_record();
  const EpochMember* follower = leader.find_removable_follower();
  return follower != nullptr && record.last_claimed_epoch == leader.get_epoch().number &&
         is_assignee(record, follower->node.name);
}

void FollowerRemoval::enter_step(Step step) {
  step_ = step;
  state_.schedule_update();
}

void FollowerRemoval::advance_steps() {
  if (step_ != Step::kSync) return;
  if (!is_possible(state_, leader_)) return enter_step(Step::kFinished);
  if (leader_.are_commits_synced_without_excluded_follower()) write_record();
}

void FollowerRemoval::write_record() {
  enter_step(Step::kWrite);
  PartitionRecord record = state_.key.get_record();
  remove_active_member(record, leader_.find_removable_follower()->node.name);
  // The balancer reacts to the same failure, so its change often fails the swap.
  state_.key.compare_and_swap(record, scope_.bind([this, revision = state_.key.get_version().revision] {
    enter_step(state_.key.get_version().revision > revision ? Step::kSync : Step::kFinished);
  }));
}

}  // namespace storylog
