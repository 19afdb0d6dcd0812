#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "merger/tiers.h"
#include "metadata/retired_stories.h"
#include "runtime/concurrent_loop.h"

namespace storylog {

// Removes the keys of stories that were deleted a day ago, and whose objects are gone; see retired_stories.h. One
// merger does this, but every step is safe beside any other, and the next pass repeats whatever has failed.
class StoryRetirer {
 public:
  explicit StoryRetirer(Tiers& tiers);

 private:
  struct Candidate {
    StoryId story;
    std::string path;
    StoredRecord<StoryRecord> own_record;  // Absent if a later story has used the path.
    StoryId registry;                      // Set with `own_record`.
    Timestamp registry_lost_through;
  };
  using Candidates = std::vector<Candidate>;
  using Groups = std::vector<std::pair<std::string, Candidates>>;  // Each with the key of its table or registry.
  using GroupStep = void (StoryRetirer::*)(const std::string&, const Candidates&, const Callback<void>&);

  Duration get_retirement_delay() const;
  void schedule_pass(Duration delay);

  // The steps of one pass, in order.
  void start_pass();
  void select_candidates(const KeyListing& story_paths, const KeyListing& records);
  void retire_next_batch();
  void remove_uncollected_stories(const CatalogRecords& catalogs);
  void record_deletion_time(const std::string& registry_key, const Candidates& group, const Callback<void>& on_done);
  void record_ids(const std::string& table_key, const Candidates& group, const Callback<void>& on_done);
  void remove_keys(const std::string& table_key, const Candidates& group, const Callback<void>& on_done);

  // Runs `step` on the candidates of `batch_` that have the same key, a bounded number at a time. Ends the pass after
  // a failure.
  void run_grouped(std::string (*make_key)(const Candidate&), GroupStep step, const Task& on_success);

  Tiers& tiers_;
  Candidates remaining_;  // Sorted by the keys of their path tables, so that a batch rewrites few of those.
  Candidates batch_;
  std::unique_ptr<Timer> timer_;
  CallbackScope scope_;
};

}  // namespace storylog
