#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "schema/protocol/story.h"

namespace storylog::keeper {

// The exclusive right of one shard to store some operation ids. Stored as is.
struct Registration {
  ShardReference shard;
  // Its end is the bound. It also covers the earlier registrations of the ids that were in the table with it.
  TimeRange range;
};

struct RegisteredIds {
  Registration registration;
  std::vector<IdFingerprint> fingerprints;
};

// Returns the body of a section of type kRegistration. Appending the bytes of a fingerprint adds that id.
std::string encode_registration(const Registration& registration, std::span<const IdFingerprint> fingerprints);
// Returns kDataLoss unless `body` has a registration and one or more whole fingerprints.
Result<RegisteredIds> parse_registration(std::string_view body);

}  // namespace storylog::keeper
