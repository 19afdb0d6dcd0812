#include "replication/failover/fence_quorum.h"

#include <algorithm>

#include "core/logging.h"
#include "replication/failover/membership.h"

namespace storylog {

void FenceQuorum::add_reply(const std::string& node_name, const FenceReply& reply) {
  if (find_member(get_active_epoch(record_), node_name) != nullptr) replies_.emplace(node_name, reply);
}

const FenceReply* FenceQuorum::find_reply(const EpochMember& member) const {
  const auto iterator = replies_.find(member.node.name);
  return iterator == replies_.end() ? nullptr : &iterator->second;
}

bool FenceQuorum::has_continuous_quorum() const {
  const std::vector<EpochMember>& members = get_active_epoch(record_).members;
  const auto is_continuous = [this](const EpochMember& member) {
    const FenceReply* reply = find_reply(member);
    return reply != nullptr && reply->incarnation == member.incarnation;
  };
  return std::ranges::count_if(members, is_continuous) + 1 >= std::ssize(members) || is_continuous(members.front());
}

bool FenceQuorum::is_reached() const {
  return has_continuous_quorum() ||
         std::ranges::all_of(get_active_epoch(record_).members, [this](const EpochMember& member) {
           return find_reply(member) != nullptr || is_declared_lost(record_, member.node.name);
         });
}

CarryOverPlan FenceQuorum::plan_carry_over(const CommitMark& commit_mark) const {
  STORYLOG_CHECK(is_reached());
  const EpochRecord& epoch = get_active_epoch(record_);
  CarryOverPlan plan{epoch.base_index, epoch.base_index};
  for (const auto& [node_name, reply] : replies_) {
    plan.seal_index = std::max(plan.seal_index, reply.commit_index);
    if (reply.log_end <= plan.log_end) continue;
    plan.log_end = reply.log_end;
    plan.source_name = node_name;
  }
  const auto lost_log_count = std::ranges::count_if(epoch.members, [this](const EpochMember& member) {
    const FenceReply* reply = find_reply(member);
    return reply == nullptr || reply->disk != member.disk || reply->is_log_end_damaged;
  });
  LogIndex committed_index = epoch.checkpoint_index;
  if (!epoch.members.empty() && commit_mark.epoch == epoch.number &&
      commit_mark.leader == epoch.members.front().incarnation)
    committed_index = std::max(committed_index, commit_mark.index);
  if (!has_continuous_quorum() && lost_log_count > 1) {
    plan.completeness =
        make_error(ErrorCode::kDataLoss, "{} members of epoch {} of partition {} have a lost or corrupted log",
                   lost_log_count, epoch.number, record_.id);
  } else if (plan.log_end < committed_index) {
    plan.completeness =
        make_error(ErrorCode::kDataLoss, "epoch {} of partition {} committed entry {}, but its longest log ends at {}",
                   epoch.number, record_.id, committed_index, plan.log_end);
  }
  return plan;
}

}  // namespace storylog
