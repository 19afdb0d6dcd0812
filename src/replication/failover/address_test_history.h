#pragma once

#include <algorithm>
#include <bitset>
#include <map>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace storylog {

// The results of the peers' recent attempts to connect to one keeper. No I/O.
//
// A peer is failing if half of its last six attempts have failed. One failing peer may be the cause itself, so the
// keeper is unreachable only if two are, or if no other peer reports anything.
class AddressTestHistory {
 public:
  void record_result(const std::string& peer_name, bool is_reachable, MonotonicTime now) {
    Peer& peer = peers_[peer_name];
    peer.failures <<= 1;
    peer.failures[0] = !is_reachable;
    peer.result_time = now;
  }

  void forget_results_before(MonotonicTime time) {
    std::erase_if(peers_, [time](const auto& entry) { return entry.second.result_time < time; });
  }

  std::vector<std::string> list_failing_peers() const {
    std::vector<std::string> names;
    for (const auto& [name, peer] : peers_) {
      if (2 * peer.failures.count() >= peer.failures.size()) names.push_back(name);
    }
    return names;
  }

  bool is_unreachable() const { return list_failing_peers().size() >= std::clamp<size_t>(peers_.size(), 1, 2); }

 private:
  struct Peer {
    std::bitset<6> failures;
    MonotonicTime result_time;
  };

  std::map<std::string, Peer> peers_;
};

}  // namespace storylog
