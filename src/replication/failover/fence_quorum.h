#pragma once

#include <map>
#include <string>

#include "schema/replication_messages.h"

namespace storylog {

// What a new epoch inherits from the fenced one.
struct CarryOverPlan {
  LogIndex seal_index = 0;    // The fenced epoch is committed through it.
  LogIndex log_end = 0;       // The entries in (seal_index, log_end] may have been committed.
  std::string source_name;    // A keeper that has those entries.
  Result<void> completeness;  // kDataLoss if the replies show that later committed entries may be gone.
};

// Decides when the fence replies prove that the active epoch commits nothing beyond the longest reported log.
// No I/O.
class FenceQuorum {
 public:
  explicit FenceQuorum(PartitionRecord record) : record_(std::move(record)) {}

  // Ignores keepers that are not members.
  void add_reply(const std::string& node_name, const FenceReply& reply);

  // Returns whether the replies include the continuous leader; or all members but one, each continuous; or every
  // member's node. A restarted node cannot know that its disk was not rolled back, so it counts only in the last
  // case, as does a node that was declared lost.
  bool is_reached() const;
  // Returns whether one of the first two cases holds, in which no log that counts can have been rolled back.
  bool has_continuous_quorum() const;

  // Requires is_reached(). Ignores a `commit_mark` of another epoch.
  CarryOverPlan plan_carry_over(const CommitMark& commit_mark = {}) const;

 private:
  const FenceReply* find_reply(const EpochMember& member) const;

  PartitionRecord record_;
  std::map<std::string, FenceReply> replies_;
};

}  // namespace storylog
