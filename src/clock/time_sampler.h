#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "clock/clock_selection.h"
#include "rpc/rpc_client.h"
#include "runtime/callback_scope.h"
#include "schema/clock_messages.h"

namespace storylog {

// Returns how far two clocks may drift apart in `elapsed`, at 200 ppm.
constexpr Duration compute_max_drift(Duration elapsed) { return elapsed / 5000; }

// Measures the clocks of a bounded set of references and peers.
class TimeSampler {
 public:
  TimeSampler(Runtime& runtime, ClusterId cluster, TimeSourceAddress self);

  // Adds each candidate for which there is a free slot, or a source that has stopped answering.
  void offer_sources(const std::vector<TimeSourceAddress>& candidates);
  // Adds a random peer that a source knows or that is in `nodes`, and drops a random one if there is no free slot.
  void replace_random_peer(std::vector<TimeSourceAddress> nodes = {});
  // Returns this node and the sources that answer it, for other nodes to offer to their samplers.
  std::vector<TimeSourceAddress> list_known_sources() const;
  // Includes this node if it is a reference, and references that do not answer.
  std::vector<Address> list_references() const;
  size_t get_source_count() const { return sources_.size(); }
  // Returns whether each of `nodes` has answered, and its last answer came from `machine`.
  bool have_answered_from(const std::vector<TimeSourceAddress>& nodes, const MachineId& machine) const;
  // Returns whether more than half of the peers that were ever sampled have answered, or there were none. The former
  // address of a node that answers at another one is no peer. `node_names` has the registered addresses.
  bool have_most_peers_answered(const std::map<Address, std::string>& node_names) const;
  bool has_answered(const std::string& node_name) const { return answered_names_.contains(node_name); }
  bool has_answered_at(const Address& address) const { return machines_.contains(address); }

  // Samples every source once. Calls `on_complete` when all have answered or timed out. Rounds must not overlap.
  void sample_sources(Task on_complete);

  // Returns a reading, relative to the `local_time` at `now`, for each source that has just answered its last request.
  std::vector<ClockReading> list_readings(MonotonicTime now, Timestamp local_time) const;

 private:
  struct Sample {
    MonotonicTime local_time;
    Timestamp remote_time;
    Duration error{};

    Timestamp extrapolate_time(MonotonicTime now) const { return remote_time + (now - local_time); }
    Duration extrapolate_error(MonotonicTime now) const { return error + compute_max_drift(now - local_time); }
  };

  struct Source {
    bool is_reference = false;
    uint64_t failure_count = 0;              // Consecutive.
    std::optional<GetTimeReply> last_reply;  // Absent if the last request failed.
    MonotonicTime reply_time;
    Sample best_sample;
  };

  bool is_new_source(const Address& address) const { return address != self_.address && !sources_.contains(address); }
  void offer_source(const TimeSourceAddress& candidate);
  void add_missing_sources(const std::vector<TimeSourceAddress>& candidates);
  void record_reply(Source& source, MonotonicTime send_time, Result<GetTimeReply> reply);

  Runtime& runtime_;
  ClusterId cluster_;
  TimeSourceAddress self_;
  std::map<Address, Source> sources_;
  std::map<Address, MachineId> machines_;  // Includes former sources.
  std::set<Address> sampled_peers_;        // Likewise.
  std::set<std::string> answered_names_;
  size_t pending_reply_count_ = 0;
  RpcClient client_;
  CallbackScope scope_;
};

}  // namespace storylog
