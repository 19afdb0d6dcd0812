#pragma once

#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "client/claims/claim_step.h"
#include "core/lru_cache.h"

namespace storylog::client {

class SurvivingStepIndex;

// What a client knows of one claim. Its newest step alone determines its state.
struct ClaimView {
  std::string claim_id;
  std::optional<ClaimStep> newest;
  std::vector<ClaimStep> takes;  // Those of `newest` and its `previous` step, as far as they were found.
  bool is_stale = false;         // `newest` is a take whose condition failed.
  bool is_complete = true;       // No lost range follows `newest`.
  Timestamp story_created_at;    // The epoch until the claim has been read.
  std::optional<Timestamp> lost_take_timestamp{};  // The stamp of a take that lies in a lost range.

  void add_step(ClaimStep step);
  // Returns the step that determines the state, or null. A checkpoint or a stale take leaves that to its `previous`.
  const ClaimStep* find_effective_step() const;
  // Requires `newest`. The claim ends when the story expires this time.
  Timestamp compute_anchor_time() const;
  // `now` decides between kHeld and kExpired.
  ClaimStatus make_status(Timestamp now) const;
};

// The last view of each claim that a session has used. It saves lookups, and may be outdated.
class ClaimCache {
 public:
  // The result is valid until the next insert_view call.
  const ClaimView* find_view(const std::string& story_path, const std::string& claim_id) {
    return views_.find({story_path, claim_id});
  }
  void insert_view(const std::string& story_path, const ClaimView& view);

  std::shared_ptr<SurvivingStepIndex> find_step_index(const std::string& story_path) {
    const auto* index = step_indexes_.find(story_path);
    return index == nullptr ? nullptr : *index;
  }
  void insert_step_index(const std::string& story_path, std::shared_ptr<SurvivingStepIndex> index) {
    step_indexes_.insert(story_path, std::move(index));
  }

 private:
  static constexpr size_t kMaxStepIndexCount = 64;
  static constexpr size_t kCapacityBytes = size_t{16} << 20;

  LruCache<std::pair<std::string, std::string>, ClaimView> views_{kCapacityBytes};
  LruCache<std::string, std::shared_ptr<SurvivingStepIndex>> step_indexes_{kMaxStepIndexCount};
};

}  // namespace storylog::client
