#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "coordinator/change_counts.h"
#include "coordinator/quotas/creation_rounds.h"
#include "coordinator/quotas/story_count_limiter.h"
#include "coordinator/stories/creation_delegator.h"
#include "coordinator/stories/story_operation.h"
#include "storylog/admin_types.h"

namespace storylog {

// Changes story records, and runs at most one StoryOperation per story to carry the changes out. The number of
// pending calls is bounded; further ones fail with kOverloaded. One chronicle's creations get only a share of them.
class StoryDriver {
 public:
  enum class Wait : uint8_t {
    kUntilCreated,
    kUntilSettled,
  };
  // Returns false, leaving the record unchanged, if nothing must be written. May run several times.
  using StoryChange = std::function<bool(StoryRecord&)>;

  explicit StoryDriver(CoordinatorContext& context) : context_(context) {}

  // Yields the story with `request.path`, which it first creates if there is none. Given `request.settings`, it also
  // replaces a deleted story, unless `request.change_count` is outdated. Concurrent first appends share one creation.
  void create_story_locally(const DelegateCreationRequest& request, Callback<StoryRecord> callback);
  // The same, unless the creator of the story's chronicle does so in time. A request with `settings` is delegated only
  // near the quota `story_count`, where the creations of two coordinators conflict.
  void delegate_or_create_story(const DelegateCreationRequest& request, const Callback<StoryRecord>& callback);

  // Applies `change` to the current record, and yields the record once `wait` is satisfied, or kNotFound.
  void change_story(const std::string& path, StoryChange change, Wait wait, Callback<StoryRecord> callback);
  // Like change_story with kUntilCreated, for a `change` that may extend the retention. The same transaction stores the
  // previous retention's cutoff, on condition that the applied running time is unchanged. So no cutoff decreases.
  void change_retention(const std::string& path, const StoryChange& change, const Callback<StoryRecord>& callback,
                        int attempt_count = 0);
  void read_story(const std::string& path, Wait wait, Callback<StoryRecord> callback);
  // Widens the narrow window of an active story: first on its shards, so that a failed call can be repeated.
  void widen_window(const StoryRecord& record, const Callback<StoryRecord>& callback);

 private:
  struct Waiter {
    Wait wait = Wait::kUntilSettled;
    Callback<StoryRecord> callback;
    bool may_delegate = false;  // An unfinished creation is first left to its creator.
    bool applies_pending_retention = true;
    Task on_updated;  // Runs when the update of the record has ended, before the wait.

    bool is_satisfied(const StoryRecord& record) const;
  };
  struct Creation;
  struct RunningOperation {
    std::shared_ptr<StoryOperation> operation;
    std::vector<Waiter> waiters;
  };

  void create_story(const std::string& path, const std::optional<StorySettings>& settings, bool supplies_timestamps,
                    const ChangeGuard& guard, Callback<StoryRecord> callback);
  // `on_updated` may be empty.
  void write_new_record(const std::shared_ptr<Creation>& creation, Task on_updated);
  bool try_make_new_record(Creation& creation, std::optional<StoryRecord>& record, Transaction& transaction);
  void finish_creation(const std::shared_ptr<Creation>& creation, Result<StoryRecord> record);
  // Applies `create`. After a recovery, it raises a new registry's `created_at` to the applied running time, on
  // condition that this is unchanged, because a follow may have been told that the chronicle has no story below that
  // time.
  void commit_registry(const std::string& path, const RecordMutation<StoryRecord>& create,
                       const Callback<StoryRecord>& callback);
  // Returns whether the creation of `path` could exceed the quota `story_count` together with the pending creations of
  // all coordinators.
  bool may_exceed_story_count(const std::string& path);
  StoryRecord make_story_record(const std::string& path, const StorySettings& settings);
  // Explains why no partition can take a new story.
  Error make_creation_error(const std::string& path);
  void update_and_wait(const std::string& path, RecordMutation<StoryRecord> mutation, Waiter waiter);
  void apply_pending_retention(const std::string& path, const Waiter& waiter);
  void add_waiter(const std::string& path, Timestamp read_time, Waiter waiter);
  void notify_waiters(const std::string& path, const Result<void>& progress);

  CoordinatorContext& context_;
  CreationDelegator delegator_{context_};
  RequestCoalescer<std::string, StoryRecord> creations_;  // By path.
  std::map<std::string, RunningOperation> operations_;
  size_t pending_call_count_ = 0;
  std::map<std::string, size_t> pending_creation_counts_;  // By chronicle.
  StoryCountLimiter story_limiter_{context_};
  CreationRounds creation_rounds_{context_.node.runtime, context_.node.metadata, context_.stories.get_records()};
  CallbackScope scope_;
};

}  // namespace storylog
