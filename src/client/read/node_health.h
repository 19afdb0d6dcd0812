#pragma once

#include <map>
#include <string>

#include "runtime/runtime.h"

namespace storylog {

// Remembers the nodes that were recently silent or lagging, so that a client's reads ask other nodes first.
class NodeHealth {
 public:
  void mark_suspect(const std::string& node_name, MonotonicTime now) { suspect_until_[node_name] = now + kSuspectFor; }

  bool is_suspect(const std::string& node_name, MonotonicTime now) const {
    const auto entry = suspect_until_.find(node_name);
    return entry != suspect_until_.end() && now < entry->second;
  }

 private:
  static constexpr Duration kSuspectFor = 5s;

  std::map<std::string, MonotonicTime> suspect_until_;
};

}  // namespace storylog
