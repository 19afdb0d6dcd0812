#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "merger/catalog/catalog_storage.h"
#include "simulation/harness/simulated_cluster.h"
#include "storylog/admin_types.h"

namespace storylog::simulation {

// Compares what the cluster says about its copies with the simulated disks, at the moment at which it says so:
//
// 1. A segment that is reported as lost, or given up, has no intact copy on a registered disk or in the archive.
// 2. The catalog names no file on the disk of a drained or removed merger, until a cancellation or a readmission.
// 3. In a healthy cluster, each merged segment and the metadata have intact copies in two failure domains.
//
// It sends no request and draws no random number, so it does not change a simulation.
class DiskChecker {
 public:
  DiskChecker(Simulator& simulator, SimulatedCluster& cluster);
  ~DiskChecker();

  // Call it when `status` arrives. No disk may have been damaged since its request, at which etcd had
  // `request_revision`.
  void check_status(const ClusterStatus& status, Revision request_revision);

  // Has the first violation of each invariant.
  std::vector<std::string> list_violations() const;

 private:
  // Returns nullopt while etcd is lost or being recovered.
  std::optional<uint64_t> find_generation() const;
  void poll_metadata();
  void update_records();
  void check_error(const Error& error);
  void check_abandonment(StoryId story, const CatalogRecord& previous, const CatalogRecord& current);
  void check_drains();
  void check_mirrors(bool has_zones, Revision request_revision);
  std::vector<Host*> list_intact_holders(StoryId story, const Extent& extent) const;
  bool has_intact_copy(StoryId story, const Extent& extent) const;
  std::optional<NodeRecord> find_node_record(const std::string& name) const;
  void add_violation(const std::string& invariant, const std::string& description);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  std::map<StoryId, CatalogVersion> catalog_;
  std::map<std::string, std::string> violations_;  // By invariant.
  CallbackScope scope_;
};

}  // namespace storylog::simulation
