#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "metadata/guarded_store.h"
#include "simulator/simulated_network.h"

namespace storylog {

struct MetadataFaults {
  DurationRange latency = {200us, 2ms};  // One way.
  bool is_stalled = false;               // Requests wait, and fail after `request_timeout`. Watches wait.
  Duration request_timeout = 2s;
  Duration transaction_delay{};  // Before a transaction is sent. Reads overtake it.
  double error_probability = 0;  // That a request fails without being executed.
  // That a committed transaction reports an error or nullopt.
  double lost_reply_probability = 0;
  // That a transaction that failed or timed out is executed after `late_commit_delay`.
  double late_commit_probability = 0;
  DurationRange late_commit_delay = {1ms, 3s};
};

struct MetadataTraffic {
  uint64_t read_count = 0;
  uint64_t transaction_count = 0;
  uint64_t written_key_count = 0;  // Like written_bytes, it includes transactions whose conditions failed.
  uint64_t written_bytes = 0;
  uint64_t sent_bytes = 0;  // Of the values in replies and watch events.
};

// The cluster's etcd. Processes use it through SimulatedProcess::get_metadata; a test may also call the synchronous
// methods here, which no fault affects.
class SimulatedMetadata {
 public:
  // The store's name in SimulatedNetwork::cut_link.
  static constexpr const char* kMachineName = "etcd";

  SimulatedMetadata(Scheduler& scheduler, const SimulatedNetwork& network) : scheduler_(scheduler), network_(network) {}

  MetadataFaults& get_faults() { return faults_; }
  // Returns the traffic by the first component of the key.
  const std::map<std::string, MetadataTraffic>& get_traffic() const { return traffic_; }
  // Ends every watch with an error.
  void break_watches();
  // Makes every watch fail that has not reported the current revision, or that starts before it.
  void compact_history();
  // Makes every watch skip the changes that it has not sent yet, without an error. etcd before 3.4.31 can do so during
  // a compaction.
  void drop_unsent_changes();
  // Until resume_watches, the watches of `machine_name` are silent, while its requests succeed.
  void suspend_watches(const std::string& machine_name) { suspended_machines_.insert(machine_name); }
  void resume_watches() { suspended_machines_.clear(); }

  // Adds `delay` each way to the requests of `machine_name`.
  void set_machine_delay(const std::string& machine_name, Duration delay) { machine_delays_[machine_name] = delay; }

  // Leaves a new, empty store. Requests that are on their way reach that one.
  void destroy_content();

  Revision get_revision() const { return {history_.size()}; }
  std::optional<KeyValue> get_key(const std::string& key) const;
  KeyListing list_keys(const std::string& prefix) const;
  std::optional<Revision> commit_transaction(const Transaction& transaction);
  Revision put_key(const std::string& key, const std::string& value);

  // Its guard checks the cluster's key and the rollback key, and has no revision marker.
  std::unique_ptr<GuardedStore> create_client(const SimulatedLoop& loop);

 private:
  class Client;
  class Watch;

  MetadataTraffic& get_key_traffic(const std::string& key) { return traffic_[key.substr(0, key.find('/'))]; }
  Duration draw_latency() { return scheduler_.get_random().draw_duration(faults_.latency); }

  Scheduler& scheduler_;
  const SimulatedNetwork& network_;
  std::map<std::string, Duration> machine_delays_;
  MetadataFaults faults_;
  std::map<std::string, MetadataTraffic> traffic_;
  std::map<std::string, KeyValue> entries_;
  // Element i holds the changes of revision i + 1. As in etcd, an empty store has revision 1.
  std::vector<std::vector<KeyChange>> history_{1};
  Revision compacted_revision_;
  std::vector<Watch*> watches_;
  std::set<std::string> suspended_machines_;
};

}  // namespace storylog
