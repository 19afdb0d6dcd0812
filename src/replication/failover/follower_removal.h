#pragma once

#include "replication/leader/leader.h"

namespace storylog {

// One attempt of a leader to remove a failed follower from its active epoch of three members. Nothing is fenced, and
// commits continue throughout. It is safe to destroy at any step; a write that is already on its way may still commit.
//
// Invariant: before a record without the follower is sent to the store, the leader has permanently stopped counting its
// acknowledgements, and both other members have synced every entry that it has helped to commit. The epoch then is as
// if it had always had two members, so a candidate may apply FenceQuorum to either record.
class FollowerRemoval {
 public:
  // Requires is_possible(state, leader). `leader` must outlive this object.
  FollowerRemoval(ReplicaState& state, Leader& leader);

  static bool is_possible(const ReplicaState& state, const Leader& leader);

  // Takes the steps that have become possible. The replica calls it on every update.
  void advance_steps();
  bool is_finished() const { return step_ == Step::kFinished; }

 private:
  enum class Step { kTestStore, kSync, kWrite, kFinished };

  void enter_step(Step step);
  void write_record();

  ReplicaState& state_;
  Leader& leader_;
  Step step_ = Step::kTestStore;
  CallbackScope scope_;
};

}  // namespace storylog
