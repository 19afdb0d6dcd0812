#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/claims/id_owner_call.h"
#include "client/claims/payload_reader.h"

namespace storylog {

// Reports the status of the claims with `operation_ids`, in that order, or else of all claims of the story, by id.
// Destruction is allowed inside `callback`.
//
// It reads the leader's table, then the events of the claims that the table omits (the finished ones, and first takes
// without a lease), and then the payloads. The table overrides the events.
class ClaimListing {
 public:
  enum class Mode : uint8_t {
    kWhole,
    kTableOnly,  // Reads no event, so the list may lack claims and has no payloads. It is never complete.
    // `callback` gets consecutive parts of the list, of which only the first can be an error, and the last has the
    // verdict. The listing's memory counts towards the process's ReadBudget.
    kInParts,
  };

  ClaimListing(Session& session, std::string story_path, std::optional<std::vector<std::string>> operation_ids,
               ClaimListOptions options, Callback<ClaimList> callback, Mode mode = Mode::kWhole);
  ~ClaimListing();

  // These two require kInParts, and that `callback` has received the previous part.
  bool has_more_parts() const { return !remaining_ids_.empty() || !selected_claims_.empty(); }
  void read_next_part();

 private:
  struct SelectedClaim {
    ClaimStatus status;  // Without its payload and result.
    const ReportedClaim* claim = nullptr;
  };

  Result<void> validate_request() const;
  void start_listing();
  bool is_selected(ClaimState state) const;
  bool is_intact() const { return lost_through_ <= expired_through_ && !may_be_lost_story_; }
  void read_table_page();
  void handle_table_page(Result<ListClaimsReply> page);
  void read_events();
  void handle_event(const Event& event);
  void handle_lost_ranges(const Result<std::vector<LostRange>>& lost_ranges);
  const ReportedClaim* find_claim(std::string_view claim_id) const;
  // Removes the replayed claims that follow more selected ones than `limit`.
  void trim_event_claims();
  // Returns the ids that may be listed, in order. They view the members.
  std::deque<std::string_view> list_candidate_ids() const;
  // Returns false if the budget is exceeded before the first part, which ends the listing.
  bool try_charge_memory(size_t part_bytes = 0);
  void build_list();
  void select_claims(size_t max_count);
  void build_part();
  void finish_part();
  void finish_listing(ClaimListResult result);

  Session& session_;
  const std::string story_path_;
  const std::optional<std::vector<std::string>> operation_ids_;
  const ClaimListOptions options_;
  const Mode mode_;
  Callback<ClaimList> callback_;
  std::set<std::string> unrequested_ids_;
  std::map<std::string, ReportedClaim, std::less<>> table_claims_;
  std::map<std::string, ReportedClaim, std::less<>> event_claims_;
  std::map<std::string, Error, std::less<>> id_conflicts_;  // The claim's id belongs to an event that is not a claim.
  std::set<std::string, std::less<>> pending_ids_;
  std::optional<std::string> last_read_id_;   // Set if `limit` has ended the read of the table there.
  std::optional<std::string> last_event_id_;  // The same for `event_claims_`.
  uint64_t finished_count_ = 0;               // Of `event_claims_`.
  size_t known_payload_bytes_ = 0;            // Of `payloads_`.
  size_t charged_bytes_ = 0;
  bool is_over_budget_ = false;
  bool has_sent_part_ = false;
  std::deque<std::string_view> remaining_ids_;
  std::deque<SelectedClaim> selected_claims_;  // They precede `remaining_ids_`.
  size_t max_part_count_;                      // It follows the size of the payloads.
  uint64_t listed_count_ = 0;
  bool has_unleased_claims_ = false;
  bool has_evicted_claims_ = false;
  bool replays_releases_ = false;   // The table lacks released claims that are selected, or that would look held.
  bool may_be_lost_story_ = false;  // A recovery may have lost a story with this path, and its claims.
  Timestamp end_;                   // The time of the last page.
  Timestamp expired_through_;
  Timestamp lost_through_;
  ClaimList list_;
  std::unique_ptr<client::IdOwnerCall> call_;
  std::unique_ptr<client::ClaimEventReader> reader_;
  client::PayloadReader payloads_;
  CallbackScope scope_;
};

}  // namespace storylog
