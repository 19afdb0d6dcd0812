#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <map>
#include <string>

#include "keeper/claims/chronicle_usage.h"
#include "schema/protocol/claim_messages.h"

namespace storylog::keeper {

// Returns whether the request is a renewal that leaves the lease's length unchanged, so that running it again is
// harmless.
inline bool is_repeatable_call(const ChangeClaimRequest& request) {
  return request.action == ClaimAction::kRenew && !request.lease;
}

// The claim calls that one leader has answered. Performs no I/O and reads no clock.
//
// Invariant: unless a call is repeatable, the hash of its nonce is kept until its deadline. Only each chronicle's
// newest replies are kept too.
class AnsweredCalls {
 public:
  explicit AnsweredCalls(uint64_t max_nonce_count);

  // Returns whether `chronicle` must wait for deadlines to pass before it makes a call that is not repeatable.
  bool exceeds_share(const std::string& chronicle) const { return nonce_counts_.exceeds_share(chronicle); }
  void add_call(const std::string& chronicle_name, const ChangeClaimRequest& request, ChangeClaimReply reply);
  // The result is valid until the next change.
  const ChangeClaimReply* find_reply(const std::string& chronicle_name, const ChangeClaimRequest& request) const;
  bool has_nonce(const std::string& chronicle_name, const ChangeClaimRequest& request) const;
  // Returns whether a call with `deadline` may have been added and removed.
  bool may_have_removed(Timestamp deadline) const { return deadline <= max_removed_deadline_; }
  // Removes calls whose deadlines are below `partition_clock`.
  void remove_calls(Timestamp partition_clock);

 private:
  using CallKey = std::pair<ShardId, std::string>;  // With the nonce.
  using Replies = std::map<CallKey, ChangeClaimReply>;

  struct NonceGroup {
    boost::unordered_flat_set<uint64_t> hashes;
    Timestamp max_deadline;
  };
  struct Chronicle {
    std::map<int64_t, NonceGroup> nonce_groups;  // By the second of the deadline.
    Replies replies;
    std::deque<std::pair<Timestamp, Replies::iterator>> reply_order;  // With the deadlines. The oldest is first.
  };

  void remove_oldest_reply(const std::string& chronicle_name, Chronicle& chronicle);

  ChronicleUsage nonce_counts_;
  ChronicleUsage reply_counts_;
  std::map<std::string, Chronicle> chronicles_;
  Timestamp max_removed_deadline_;
};

}  // namespace storylog::keeper
