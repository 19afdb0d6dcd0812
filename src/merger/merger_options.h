#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "core/settings.h"
#include "core/units.h"
#include "storage/streamed_content.h"

namespace storylog {

struct MergerOptions {
  Duration merge_after = 5s;
  Duration archive_after = 5min;
  // Linux writes dirty pages back within 35 s by default, and XFS commits its log every 30 s.
  Duration archive_grace = 2min;
  Duration repair_after = 30s;
  Duration collect_interval = 1min;
  Duration evict_ids_after = 72h;
  Duration scrub_interval{};  // Zero is automatic; see scrub_pace.h.
  uint64_t thread_count = 4;
  uint64_t disk_reserve_bytes = 512 * kMiB;
  uint64_t read_slice_bytes = kMiB;
  uint64_t memory_budget_bytes = 1024 * kMiB;  // For every four of `thread_count`. Only tests change it.
  // A story's id index is divided once its filters are too large to load into a keeper. Only tests change these.
  uint64_t min_sliced_id_count = uint64_t{1} << 26;
  uint64_t ids_per_second_per_slice = 25'000;
  uint64_t max_ids_per_slice = uint64_t{1} << 32;  // Id files of 157 GB.
  Duration max_id_upload_interval = 3h;            // Only tests change it.
  // A larger segment is copied and verified in parts. Only tests lower it from kMaxResidentBytes.
  uint64_t max_resident_segment_bytes = kMaxResidentBytes;

  uint64_t permanent_pack_bytes = 32 * kMiB;
  uint64_t migration_bytes_per_second = 20 * kMiB;  // Of each owner's packs of shared objects.
  // A replaced pack stays for this many grace periods, so that backups and offline reads rarely miss it. Only tests
  // change it.
  int replaced_pack_grace_count = 30;

  // A deleted story keeps its keys for this many collect intervals: a day by default.
  int retirement_interval_count = 1440;

  // Of a merger's own files, whose reads cost no archive traffic.
  Duration get_local_scrub_interval() const { return scrub_interval > 0s && scrub_interval < 1h ? scrub_interval : 1h; }

  // Bounds the ids that a merger must read from packs if no merger has a story's id files.
  Duration get_id_upload_interval() const { return std::min(max_id_upload_interval, evict_ids_after / 4); }

  // A pack also takes the merged extents that end this long after an overdue one.
  Duration get_pack_lookahead() const { return std::max<Duration>(10min, archive_after / 4); }

  // The age at which the extents in shared objects are packed.
  Duration get_shared_extent_age() const { return std::min<Duration>(10min, archive_after); }

  std::vector<Setting> list_settings() {
    return {
        {"tiers.merge_after", &merge_after, "Age of its oldest event at which a range moves to the merged tier",
         "10ms..365d"},
        {"tiers.archive_after", &archive_after,
         "Time in the merged tier after which a story's merged ranges are uploaded to the archive", "10ms..3650d"},
        {"tiers.archive_grace", &archive_grace,
         "Time from an upload until it is verified and used; it must outlast the archive's unsynced writes",
         "100ms..365d"},
        {"tiers.permanent_pack_bytes", &permanent_pack_bytes,
         "Size from which a story's archive object is no longer joined with others", "1..64MiB"},
        {"tiers.migration_bytes_per_second", &migration_bytes_per_second,
         "Rate at which each merger rewrites archive objects that hold several stories, as those before 0.5.0 do",
         "64KiB..1TiB"},
        {"tiers.repair_after", &repair_after, "Absence of a merger after which its files are copied elsewhere",
         "100ms..365d"},
        {"tiers.collect_interval", &collect_interval, "Interval between searches for expired and superseded files",
         "100ms..365d"},
        {"tiers.scrub_interval", &scrub_interval,
         "Time in which the mergers read the whole archive once; with 0s, it grows with the archive from 1h to 365d",
         "0s..3650d"},
        {"tiers.evict_ids_after", &evict_ids_after,
         "Time without an append or lookup after which a story's id index is kept only in the archive", "1s..3650d"},
        {"merger.thread_count", &thread_count, "Threads for compression, and as many for decompression", "1..64"},
        {"merger.read_slice_bytes", &read_slice_bytes,
         "Minimum size of the slices that a client fetches from several mergers at once", "1..1TiB"},
    };
  }
};

}  // namespace storylog
