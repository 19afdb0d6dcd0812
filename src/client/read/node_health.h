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

  // Only for mergers: a keeper can serve one partition while another is stalled.
  void record_page(const std::string& node_name, MonotonicTime now) { last_page_times_[node_name] = now; }

  bool has_sent_page_since(const std::string& node_name, MonotonicTime time) const {
    const auto entry = last_page_times_.find(node_name);
    return entry != last_page_times_.end() && entry->second > time;
  }

 private:
  static constexpr Duration kSuspectFor = 5s;

  std::map<std::string, MonotonicTime> suspect_until_;
  std::map<std::string, MonotonicTime> last_page_times_;
};

}  // namespace storylog
