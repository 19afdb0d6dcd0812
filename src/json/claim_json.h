// The JSON forms of claims and of the requests that change them.
#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "json/json.h"
#include "json/object_scanner.h"
#include "storylog/claim.h"

namespace storylog {

std::string_view get_claim_state_name(ClaimState state);
Result<std::vector<ClaimState>> parse_claim_states(const std::vector<std::string>& names);

json::object encode_claim_status(const ClaimStatus& status);
json::object encode_claim(const Claim& claim);
// Returns `complete` and `complete_through`.
json::object encode_claim_list_verdict(const ClaimList& list);

// Decodes the body of a request with `action`. The result of a finish becomes the payload of `options`. Unknown and
// repeated fields are errors, and null is the same as an absent field. Every failure is kInvalidArgument.
Result<void> decode_claim_request(std::string_view text, ClaimAction action, ClaimHolder& holder, ClaimOptions& options,
                                  std::optional<std::string>& result_kind);

Result<std::vector<std::string>> decode_string_list(const JsonMember& member);

template <typename T, typename Target>
Result<void> assign_result(Result<T> result, Target& target) {
  if (!result) return result.error();
  target = *std::move(result);
  return {};
}

}  // namespace storylog
