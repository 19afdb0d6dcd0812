// The payload of a log entry, as specified in docs/internals/formats/log-entry.md.
#pragma once

#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "core/cluster_version.h"
#include "core/compressed_batch.h"
#include "core/event_record.h"
#include "keeper/ids/id_table.h"
#include "keeper/state/shard_record.h"
#include "replication/replicated_log.h"

namespace storylog::keeper {

enum class SectionType : uint8_t {
  kEvents = 1,             // Event records.
  kImportedIds = 2,        // Id entries.
  kShardRecord = 3,        // A serialized ShardRecord, which replaces the shard's previous one.
  kShardRemoval = 4,       // Empty.
  kCompressedEvents = 5,   // A digest of each event, and the client's frames of their records.
  kLogLoss = 6,            // Empty. Committed entries after the previous one are lost, which suspends the shards.
  kRegistration = 7,       // Ids that another shard may store. See encode_registration.
  kDictionary = 8,         // A zstd dictionary, which the shard's frames may use until the next snapshot.
  kGroupedEvents = 9,      // Event groups, and then the body of kCompressedEvents.
  kLeaseClock = 12,        // The partition's lease clock in nanoseconds, as an int64. It names no shard.
  kErasedEvents = 13,      // Padding in place of published events. `first_stamp` is the lowest timestamp above them.
  kErasedDictionary = 14,  // Padding in place of a dictionary. The shard is published through `first_stamp`.
  kClusterVersion = 20,    // One byte: the cluster version of this and all later entries.
  kNextReleaseTest = 255,  // Has no effect. Tests log it as the gated section of a later release.
};

constexpr ClusterVersion get_value_gate(SectionType type) {
  return type == SectionType::kNextReleaseTest ? kBaseClusterVersion + 2 : kBaseClusterVersion;
}

struct EntrySection {
  SectionType type = SectionType::kEvents;
  ShardId shard;
  Timestamp first_stamp;  // The n-th event record with kUnstamped has this timestamp plus n nanoseconds.
  std::string_view body;
};

// Returns kDataLoss if `payload` is truncated, or see StoredFormat::check_readable. The sections refer to `payload`.
Result<std::vector<EntrySection>> parse_entry_payload(std::string_view payload);

// Calls `visit` with each event of a section of type kEvents, with its final timestamp. Returns kDataLoss at the first
// truncated record.
template <typename Visitor>
Result<void> visit_section_events(const EntrySection& section, Visitor visit) {
  Timestamp next_stamp = section.first_stamp;
  for (std::string_view records = section.body; !records.empty();) {
    if (!starts_with_event_record(records)) {
      return make_error(ErrorCode::kDataLoss, "an event record is truncated to {} bytes", records.size());
    }
    EventView event = decode_event_record(records.data());
    records.remove_prefix(event.get_record_size());
    if (event.timestamp == kUnstamped) event.timestamp = std::exchange(next_stamp, next_stamp + 1ns);
    visit(event);
  }
  return {};
}

// Collects sections without copying them, so that the payload is one allocation of the exact size.
class EntryBuilder {
 public:
  struct Section {
    SectionType type = SectionType::kEvents;
    ShardId shard;
    SharedBytes body;
    Timestamp first_stamp;
  };

  // `version` is the one that the log has after its last entry.
  explicit EntryBuilder(ClusterVersion version = kBaseClusterVersion) : version_(version) {}

  // Requires that the type's gate is at most get_version().
  void add_section(Section section);
  // Adds a section of type kClusterVersion. Requires version >= get_version().
  void add_version_section(ClusterVersion version);
  ClusterVersion get_version() const { return version_; }

  size_t get_size_bytes() const { return size_bytes_; }
  // Returns the size of the result of take_content. Requires a section.
  size_t get_payload_bytes() const;

  // Resets the builder. The payload is empty if there is no section.
  EntryContent take_content();

 private:
  ClusterVersion version_;
  std::vector<Section> sections_;
  size_t size_bytes_ = 0;
};

// All that a replica needs to know of a keeper-stamped event in order to apply it. Stored as is.
struct EventDigest {
  IdFingerprint fingerprint;
  uint64_t content_checksum;
  uint32_t record_size : 29;
  uint32_t is_skipped : 1;  // The record is a duplicate or was refused. Only its size and frame are set.
  uint32_t frame_index : 1;
  uint32_t needs_id_record : 1;
  uint16_t kind_hash;
  uint16_t run_id_hash;
};

// Consecutive stored events that have the same run id and kind.
struct EventGroup {
  uint64_t run_kind_hash = 0;
  uint16_t event_count = 0;
};

struct CompressedEvents {
  std::vector<EventDigest> digests;
  RecordFrames frames;
  std::vector<uint64_t> run_kind_hashes;  // Of the digests that are not skipped. Only kGroupedEvents has them.
};

// The body of a section of type kCompressedEvents. Parsing returns kDataLoss if it is truncated.
std::string encode_compressed_events(std::span<const EventDigest> digests, std::string_view record_frames);
Result<CompressedEvents> parse_compressed_events(std::string_view body);
// The same for kGroupedEvents.
std::string encode_grouped_events(std::span<const EventGroup> groups, std::span<const EventDigest> digests,
                                  std::string_view record_frames);
Result<CompressedEvents> parse_grouped_events(std::string_view body);

constexpr size_t kIdEntryBytes = sizeof(IdRecord) + 1;

void append_id_entry(std::string& output, const IdEntry& entry);
// Returns kInvalidArgument unless `bytes` holds whole entries.
Result<std::vector<IdEntry>> parse_id_entries(std::string_view bytes);

}  // namespace storylog::keeper
