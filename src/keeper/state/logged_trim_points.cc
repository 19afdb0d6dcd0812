#include "keeper/state/logged_trim_points.h"

#include <algorithm>

#include "core/compressed_blocks.h"
#include "core/serialization.h"
#include "keeper/state/entry_format.h"
#include "runtime/files.h"
#include "storage/wal/wal_file_pool.h"
#include "storage/wal/wal_format.h"

namespace storylog::keeper {
namespace {

void add_trim_points(std::string_view payload, std::map<StoryId, Timestamp>& trim_points) {
  const Result<std::vector<EntrySection>> sections = parse_entry_payload(payload);
  if (!sections) return;
  for (const EntrySection& section : *sections) {
    if (section.type != SectionType::kShardRecord) continue;
    const Result<ShardRecord> record = deserialize<ShardRecord>(section.body);
    if (!record) continue;
    Timestamp& trim_point = trim_points[record->story.id];
    trim_point = std::max(trim_point, record->trimmed_through);
  }
}

}  // namespace

std::map<StoryId, Timestamp> read_logged_trim_points(FileSystem& file_system, const std::string& directory,
                                                     ClusterId cluster, uint64_t max_bytes) {
  std::map<StoryId, Timestamp> trim_points;
  const Result<std::vector<WalFile>> files = list_wal_files(file_system, directory);
  if (!files) return trim_points;
  uint64_t read_bytes = 0;
  for (auto file = files->rbegin(); file != files->rend() && read_bytes < max_bytes; ++file) {
    const Result<std::string> content = read_file(file_system, file->path);
    const Result<WalFileScan> scan =
        content ? scan_wal_file(*content, compute_wal_file_salt(cluster, file->number)) : content.error();
    if (!scan || scan->records.empty()) continue;
    // A compacted file has old entries, although its number may be higher than that of the newest ones.
    if (std::ranges::any_of(scan->records, [](const ScannedWalRecord& scanned) { return bool(scanned.record.epoch); }))
      read_bytes += content->size();
    for (const auto& [record, payload_offset] : scan->records) {
      const std::string_view stored = std::string_view(*content).substr(payload_offset, record.payload_size);
      if (record.encoding == WalEncoding::kPlain) {
        add_trim_points(stored, trim_points);
      } else if (const Result<std::string> payload = decompress_blocks(stored, kMaxEntryBytes)) {
        add_trim_points(*payload, trim_points);
      }
    }
  }
  return trim_points;
}

}  // namespace storylog::keeper
