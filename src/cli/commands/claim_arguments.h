// What the commands that take or update a claim share.
#pragma once

#include <optional>
#include <string>

#include "cli/command.h"
#include "storylog/claim.h"

namespace storylog::cli {

struct ClaimArguments {
  ConnectionArguments connection;
  std::string story;
  std::string claim_id;
  std::string owner;
  ClaimOptions options;
  std::optional<std::string> unchanged_since;
};

// Declares all of `arguments` but the owner.
void declare_claim_options(Command& command, ClaimArguments& arguments);
Result<ClaimOptions> parse_claim_options(const ClaimArguments& arguments);

std::string describe_claim_status(const ClaimStatus& status);
// Only a claim or a lease that was lost has ExitStatus::kRefused.
ExitStatus report_claim_error(const AppendError& error, Output& output);
ExitStatus report_claim(const ClaimResult& claim, Output& output);

}  // namespace storylog::cli
