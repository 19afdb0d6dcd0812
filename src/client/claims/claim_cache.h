#pragma once

#include <memory>
#include <optional>
#include <string>
#include <tuple>
#include <variant>

#include "core/lru_cache.h"
#include "storylog/timestamp.h"

namespace storylog::client {

// The payload of a take or the result of a finish, by ClaimCache::owner, the story's path and the event's id and
// timestamp.
using PayloadCache = LruCache<std::tuple<uint64_t, std::string, std::string, Timestamp>, std::optional<std::string>>;

// The facts about claims that a session remembers. None of them ever changes.
struct ClaimCache {
  static constexpr size_t kPayloadCapacityBytes = size_t{16} << 20;
  static constexpr size_t kMaxEndedHolderCount = 4096;

  // The sessions of one event loop may share it, if each has another `owner`.
  std::shared_ptr<PayloadCache> payloads = std::make_shared<PayloadCache>(kPayloadCapacityBytes);
  uint64_t owner = 0;
  // The generations that this session has released or finished, by the story's path and the claim's id.
  LruCache<std::tuple<std::string, std::string, uint64_t>, std::monostate> ended_holders{kMaxEndedHolderCount};
};

}  // namespace storylog::client
