#pragma once

#include <functional>
#include <memory>
#include <string>

#include "client/write/story_writer.h"
#include "coordinator/coordinator_context.h"

namespace storylog {

// Carries out what one story's record says is unfinished: its creation, its handoffs and its deletion. Every step is
// idempotent and ends with a compare-and-swap, so several coordinators may do this at once, and any may stop.
//
// Invariants:
// - The record states an intent before any keeper acts on it, and an intent is withdrawn only after a deletion
//   has ended its source. So all coordinators send the same requests, and a delayed one does no harm.
// - The state and `expired_through` only advance, and until the deletion the shards cover every hash once. So each
//   operation id has exactly one shard that decides whether it is a duplicate.
// - The registry has the creation before any shard opens, and the tombstone only after all have ended, above all of
//   their stamps and closed times. A reader of a chronicle therefore knows every story that may have an event in a
//   closed range. A supplied timestamp above the tombstone never becomes final.
class StoryOperation {
 public:
  // The cached record of `path` must be no older than the store's was at the cluster time `read_time`.
  // `on_progress` runs after each step, and last after an error or once the record is settled. It must not destroy
  // the operation.
  StoryOperation(CoordinatorContext& context, std::string path, Timestamp read_time, Callback<void> on_progress);

  // Requires that the cached record is not settled.
  void run_next_step();

 private:
  using RecordChange = std::function<bool(StoryRecord&)>;

  void create_shards(Timestamp created_at);
  void plan_handoffs();
  void cancel_handoffs();
  void run_handoffs();
  void end_shards();
  void register_tombstone();

  // Yields the timestamp of the story's creation or tombstone in its chronicle's registry.
  void append_registry_entry(bool is_deletion, std::function<void(Timestamp)> on_appended);
  // Returns the callback for `request_count` keeper requests. `on_success` runs once all have succeeded.
  Callback<ControlReply> join_replies(size_t request_count, Task on_success);
  // Ends the step. `change` applies only while the stored record is that of the same story.
  void commit_step(RecordChange change);
  void fail_operation(const Error& error);

  CoordinatorContext& context_;
  std::string path_;
  Timestamp read_time_;
  Callback<void> on_progress_;
  StoryRecord record_;  // As of the start of the current step.
  size_t pending_request_count_ = 0;
  Timestamp end_time_;  // No stamp or closed range of the ended shards is later.
  std::unique_ptr<StoryWriter> registry_writer_;
  CallbackScope scope_;
};

}  // namespace storylog
