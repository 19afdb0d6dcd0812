#pragma once

#include <algorithm>
#include <map>
#include <span>
#include <string>
#include <tuple>

#include "core/logging.h"
#include "runtime/runtime.h"

namespace storylog {

// What a client has learned about a set of nodes, and the order in which it therefore asks them.
// A suspect node is only asked later, never excluded, so a wrong suspicion costs time but cannot fail a request.
class NodeHealth {
 public:
  static constexpr Duration kSuspicionDuration = 5s;

  void prefer_node(const std::string& node_name) { preferred_node_ = node_name; }
  const std::string& get_preferred_node() const { return preferred_node_; }

  void mark_suspect(const std::string& node_name, MonotonicTime now) {
    suspect_until_[node_name] = now + kSuspicionDuration;
  }
  void clear_suspicion(const std::string& node_name) { suspect_until_.erase(node_name); }
  // Also ends the node's preference, so that it is not the first choice while all nodes are suspect.
  void mark_failed(const std::string& node_name, MonotonicTime now) {
    mark_suspect(node_name, now);
    if (preferred_node_ == node_name) preferred_node_.clear();
  }
  bool is_suspect(const std::string& node_name, MonotonicTime now) const {
    return find_time(suspect_until_, node_name) > now;
  }

  // For a node whose requests all share one queue. While it sends pages, it is busy rather than silent.
  void record_page(const std::string& node_name, MonotonicTime now) { page_times_[node_name] = now; }
  bool has_sent_page_since(const std::string& node_name, MonotonicTime time) const {
    return find_time(page_times_, node_name) > time;
  }

  // A slow transfer is the fault of either the node's link or the client's. A hedge finds out which, but adds to the
  // load in the second case. So one is allowed per kCallsPerTransferHedge answered calls, and two more if it was fast.
  bool try_hedge_transfer() {
    if (hedge_credit_ < kCallsPerTransferHedge) return false;
    hedge_credit_ -= kCallsPerTransferHedge;
    return true;
  }
  void record_answered_call() { hedge_credit_ += hedge_credit_ < kCallsPerTransferHedge ? 1 : 0; }
  void record_fast_hedge() { hedge_credit_ = std::min(hedge_credit_ + 2 * kCallsPerTransferHedge, kMaxHedgeCredit); }

  // A lower rank is better: not suspect, then not suspect in `fallback`, then preferred, then suspected longest ago.
  auto get_rank(const std::string& node_name, MonotonicTime now, const NodeHealth* fallback = nullptr) const {
    const MonotonicTime suspect_until = std::max(find_time(suspect_until_, node_name), now);
    return std::tuple(suspect_until > now, fallback != nullptr && fallback->is_suspect(node_name, now),
                      node_name != preferred_node_, suspect_until);
  }
  // Returns the first node with the lowest rank. Requires at least one.
  const NodeEndpoint& select_node(std::span<const NodeEndpoint> nodes, MonotonicTime now) const {
    STORYLOG_CHECK(!nodes.empty());
    return *std::ranges::min_element(nodes, {}, [&](const NodeEndpoint& node) { return get_rank(node.name, now); });
  }

 private:
  static constexpr int kCallsPerTransferHedge = 8;
  static constexpr int kMaxHedgeCredit = 4 * kCallsPerTransferHedge;

  using TimeMap = std::map<std::string, MonotonicTime>;

  static MonotonicTime find_time(const TimeMap& times, const std::string& node_name) {
    const auto entry = times.find(node_name);
    return entry != times.end() ? entry->second : MonotonicTime::min();
  }

  std::string preferred_node_;
  TimeMap suspect_until_;
  TimeMap page_times_;
  int hedge_credit_ = kCallsPerTransferHedge;
};

}  // namespace storylog
