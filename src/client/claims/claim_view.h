#pragma once

#include <optional>
#include <string>
#include <utility>

#include "client/claims/claim_step.h"
#include "core/lru_cache.h"

namespace storylog::client {

// What a client knows of one claim. Its newest step alone determines its state.
struct ClaimView {
  std::string claim_id;
  std::optional<ClaimStep> newest;
  std::optional<ClaimStep> take;  // The newest take, which may belong to an earlier generation than `newest`.
  bool is_stale = false;          // `newest` is a take whose condition failed.
  bool is_complete = true;        // No lost range follows `newest`.

  void add_step(ClaimStep step);
  bool has_current_take() const { return take && newest && take->timestamp == newest->take_timestamp; }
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

 private:
  static constexpr size_t kCapacityBytes = size_t{16} << 20;

  LruCache<std::pair<std::string, std::string>, ClaimView> views_{kCapacityBytes};
};

}  // namespace storylog::client
