#include "simulation/harness/disk_checker.h"

#include "merger/files/archive_objects.h"
#include "metadata/cluster_record.h"
#include "metadata/mirror/mirror_objects.h"
#include "schema/coordinator_messages.h"
#include "storage/segment/segment_file.h"
#include "storage/segment/segment_reader.h"

namespace storylog::simulation {
namespace {

constexpr Duration kPollInterval = 100ms;

bool has_intact_segment(const std::string& content, StoryId story, const Extent& extent) {
  return extent.bytes.offset + extent.bytes.size_bytes <= content.size() &&
         verify_segment(content.substr(extent.bytes.offset, extent.bytes.size_bytes), story, extent);
}

size_t count_failure_domains(const std::vector<Host*>& hosts, bool has_zones) {
  std::set<std::string> domains;
  for (const Host* host : hosts) domains.insert(has_zones ? host->zone : host->machine_name);
  return domains.size();
}

MirrorPosition find_mirror_position(SimulatedDisk& disk) {
  if (!disk.has_directory("/data/metadata")) return {};
  std::vector<ObjectInfo> listing;
  for (const std::string& name : disk.list_directory("/data/metadata"))
    listing.push_back(
        {.key = "metadata/" + name, .size_bytes = disk.find_file("/data/metadata/" + name)->get_content().size()});
  return compute_gapless_position(listing);
}

}  // namespace

DiskChecker::DiskChecker(Simulator& simulator, SimulatedCluster& cluster) : simulator_(simulator), cluster_(cluster) {
  cluster.get_workload().on_data_loss = std::bind_front(&DiskChecker::check_error, this);
  poll_metadata();
}

DiskChecker::~DiskChecker() { cluster_.get_workload().on_data_loss = {}; }

std::optional<uint64_t> DiskChecker::find_generation() const {
  const std::optional<KeyValue> entry = simulator_.get_metadata().get_key(kClusterKey);
  if (!entry) return std::nullopt;
  const ClusterRecord record = *deserialize_versioned<ClusterRecord>(entry->value);
  return record.pending_recovery ? std::nullopt : std::optional<uint64_t>(record.recoveries.size());
}

void DiskChecker::poll_metadata() {
  update_records();
  if (find_generation()) check_drains();
  simulator_.schedule_task(kPollInterval, scope_.bind([this] { poll_metadata(); }));
}

void DiskChecker::update_records() {
  std::map<StoryId, CatalogVersion> previous_catalog = std::exchange(catalog_, {});
  if (!find_generation()) return;
  const SimulatedMetadata& metadata = simulator_.get_metadata();
  for (const KeyValue& entry : metadata.list_keys("catalog/").entries) {
    const std::optional<StoryId> story = parse_catalog_key(entry.key);
    if (!story) continue;
    const CatalogVersion& previous = previous_catalog[*story];
    const CatalogVersion& current = catalog_[*story] =
        previous.revision == entry.revision ? previous : *decode_catalog_listing(*story, metadata.list_keys(entry.key));
    if (current.record->abandonment_count > previous.record->abandonment_count)
      check_abandonment(*story, *previous.record, *current.record);
  }
}

// The error names only the file, so all of the file's segments must be intact to refute it.
void DiskChecker::check_error(const Error& error) {
  update_records();
  bool is_named = false;
  for (const auto& [story, version] : catalog_) {
    for (const Extent& extent : version.record->extents) {
      if (!extent.file || error.message.find(fmt::format("file {:016x}", extent.file)) == std::string::npos) continue;
      if (extent.is_lost || !has_intact_copy(story, extent)) return;
      is_named = !extent.is_archived() || extent.is_pack();  // A manifest may list others of a shared object.
    }
  }
  if (is_named) add_violation("loss", fmt::format("an intact file is reported as lost: {}", error));
}

void DiskChecker::check_abandonment(StoryId story, const CatalogRecord& previous, const CatalogRecord& current) {
  for (const Extent& extent : previous.extents) {
    const bool is_abandoned = std::ranges::any_of(current.extents, [&](const Extent& lost) {
      return lost.is_lost && !lost.file && lost.start <= extent.start && extent.end <= lost.end;
    });
    if (is_abandoned && extent.file && has_intact_copy(story, extent))
      add_violation("loss", fmt::format("the intact file {:016x} of story {} was given up", extent.file, story));
  }
}

// A merger does not know of a file that its damaged disk has lost.
void DiskChecker::check_drains() {
  for (const KeyValue& entry : simulator_.get_metadata().list_keys(std::string(kNodeStatePrefix)).entries) {
    const NodeStateRecord state = *deserialize_versioned<NodeStateRecord>(entry.value);
    const std::optional<NodeRecord> node = find_node_record(state.name);
    const bool is_drained = node && state.drained_incarnation == node->incarnation;
    const bool is_removed = !node && state.state == NodeState::kRemoved;
    if ((!is_drained && !is_removed) || cluster_.get_host(state.name).disk_damage != DiskDamage::kNone) continue;
    const DiskId disk = node ? node->disk : state.removed_disks.back();
    for (const auto& [story, version] : catalog_) {
      for (const Extent& extent : version.record->extents) {
        if (std::ranges::count(extent.holders, disk) == 0) continue;
        add_violation("drain", fmt::format("{} is {}, but holds file {:016x} of story {}", state.name,
                                           is_removed ? "removed" : "drained", extent.file, story));
      }
    }
  }
}

void DiskChecker::check_status(const ClusterStatus& status, Revision request_revision) {
  if (!status.is_healthy()) return;
  update_records();
  const bool has_zones = status.tolerated_failure == "zone";
  for (const auto& [story, version] : catalog_) {
    for (const Extent& extent : version.record->extents) {
      if (extent.is_archived() || count_failure_domains(list_intact_holders(story, extent), has_zones) >= 2) continue;
      add_violation("health", fmt::format("tolerated_failure={}, but file {:016x} of story {} lacks a second copy",
                                          status.tolerated_failure, extent.file, story));
    }
  }
  check_mirrors(has_zones, request_revision);
}

// Only coordinators write the states of nodes, so a recovery must find each one.
void DiskChecker::check_mirrors(bool has_zones, Revision request_revision) {
  const std::optional<uint64_t> generation = find_generation();
  if (!generation) return;
  MirrorPosition expected{*generation, Revision{1}};
  for (const KeyValue& entry : simulator_.get_metadata().list_keys(std::string(kNodeStatePrefix)).entries) {
    if (entry.revision <= request_revision) expected.revision = std::max(expected.revision, entry.revision);
  }
  std::vector<Host*> holders;
  for (Host& host : cluster_.get_hosts()) {
    if (find_node_record(host.get_name()) && find_mirror_position(host.machine.get_disk()) >= expected)
      holders.push_back(&host);
  }
  if (count_failure_domains(holders, has_zones) < 2)
    add_violation("health", fmt::format("metadata revision={} lacks a second mirror", expected.revision));
}

std::vector<Host*> DiskChecker::list_intact_holders(StoryId story, const Extent& extent) const {
  std::vector<Host*> holders;
  for (Host& host : cluster_.get_hosts()) {
    if (host.role != NodeRole::kMerger) continue;
    const std::optional<NodeRecord> node = find_node_record(host.get_name());
    if (!node || std::ranges::count(extent.holders, node->disk) == 0) continue;
    const auto file = host.machine.get_disk().find_file("/data/segments/" + format_segment_file_name(extent.file));
    if (file && has_intact_segment(file->get_content(), story, extent)) holders.push_back(&host);
  }
  return holders;
}

bool DiskChecker::has_intact_copy(StoryId story, const Extent& extent) const {
  if (!extent.is_archived()) return !list_intact_holders(story, extent).empty();
  const std::map<std::string, std::string>& objects = simulator_.get_object_store().get_objects();
  const auto object = objects.find(make_archive_key(extent));
  return extent.level == 0 && object != objects.end() && has_intact_segment(object->second, story, extent);
}

std::optional<NodeRecord> DiskChecker::find_node_record(const std::string& name) const {
  const std::optional<KeyValue> entry = simulator_.get_metadata().get_key(make_node_key(name));
  return entry ? std::optional(*deserialize_versioned<NodeRecord>(entry->value)) : std::nullopt;
}

void DiskChecker::add_violation(const std::string& invariant, const std::string& description) {
  violations_.try_emplace(invariant, fmt::format("{}: at {}, {}", invariant, simulator_.get_time(), description));
}

std::vector<std::string> DiskChecker::list_violations() const {
  std::vector<std::string> violations;
  violations.reserve(violations_.size());
  for (const auto& [invariant, violation] : violations_) violations.push_back(violation);
  return violations;
}

}  // namespace storylog::simulation
