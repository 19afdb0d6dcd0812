#pragma once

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
  ClaimListing(Session& session, std::string story_path, std::optional<std::vector<std::string>> operation_ids,
               ClaimListOptions options, Callback<ClaimList> callback);

 private:
  Result<void> validate_request() const;
  void start_listing();
  bool is_selected(ClaimState state) const;
  void read_table_page();
  void handle_table_page(Result<ListClaimsReply> page);
  void read_events();
  void handle_event(const Event& event);
  void handle_lost_ranges(const Result<std::vector<LostRange>>& lost_ranges);
  const ReportedClaim* find_claim(const std::string& claim_id) const;
  std::vector<std::string> list_candidate_ids() const;
  void build_list();
  void finish_listing(ClaimListResult result);

  Session& session_;
  const std::string story_path_;
  const std::optional<std::vector<std::string>> operation_ids_;
  const ClaimListOptions options_;
  Callback<ClaimList> callback_;
  std::set<std::string> unrequested_ids_;
  std::map<std::string, ReportedClaim> table_claims_;
  std::map<std::string, ReportedClaim> event_claims_;
  std::map<std::string, Error> id_conflicts_;  // The claim's id belongs to an event that is not a claim.
  std::set<std::string> pending_ids_;
  std::optional<std::string> last_read_id_;  // Set if `limit` has ended the read of the table there.
  bool has_unleased_claims_ = false;
  bool replays_releases_ = false;   // The table lacks some of the free claims.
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
