// The bytes of a WAL file. docs/internals/formats/wal.md is the specification.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "core/cluster_version.h"
#include "core/identifiers.h"
#include "storylog/result.h"

namespace storylog {

constexpr size_t kWalFileHeaderBytes = 24;
constexpr size_t kWalRecordHeaderBytes = 72;

enum class WalRecordType : uint16_t {
  kEntry = 1,
  kSnapshotEntry = 2,
  kTrim = 3,      // The partition's entries below `index` are deleted.
  kSyncMark = 4,  // The file's earlier bytes were durable when it was written. `index` is the writer's incarnation.
};

enum class WalEncoding : uint16_t { kPlain = 0, kCompressedBlocks = 1 };

// Stored as is, so the layout is part of the format.
struct WalRecord {
  PartitionId partition;
  Epoch epoch;  // Zero for a copy of an entry that is known to be committed.
  LogIndex index = 0;
  Timestamp clock;
  LogIndex commit_index = 0;  // Of `epoch`, when the record was written.
  uint64_t payload_checksum = 0;
  uint32_t payload_size = 0;
  WalRecordType type = WalRecordType::kEntry;
  WalEncoding encoding = WalEncoding::kPlain;
};

struct ScannedWalRecord {
  WalRecord record;
  uint64_t payload_offset = 0;
};

// Invalid bytes that precede a sync mark, and so are no torn write.
struct WalCorruption {
  IncarnationId writer;
  uint64_t end_offset = 0;
};

struct WalFileScan {
  std::vector<ScannedWalRecord> records;  // Without the sync marks.
  std::optional<WalCorruption> last_corruption;
  uint64_t invalid_bytes = 0;  // Before the last intact record. What follows it may be from the file's previous use.
  // The start of the first invalid bytes that no sync mark follows. The records after it may be part of a torn write.
  uint64_t torn_offset = UINT64_MAX;
};

std::string encode_wal_file_header(ClusterVersion permitted = kBaseClusterVersion);

uint64_t compute_wal_file_salt(ClusterId cluster, uint64_t file_number);

// The checksum covers `salt` and `file_offset`, so that neither bytes inside a payload nor the old content of a
// recycled file are taken for a record.
std::string encode_wal_record_header(const WalRecord& record, uint64_t salt, uint64_t file_offset);

// Returns every intact record, including those after a damaged one. Safe on arbitrary input. Fails only if the
// file has an intact header with an unsupported version.
Result<WalFileScan> scan_wal_file(std::string_view content, uint64_t salt);

}  // namespace storylog
