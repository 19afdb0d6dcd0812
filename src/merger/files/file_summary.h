// The summary of an archived segment file is a second, small object that survives the loss of the first. It says which
// ranges the file held, and which operation ids. It also has a second copy of the file's manifests. All functions
// block.
#pragma once

#include <string>
#include <vector>

#include "merger/files/archive_objects.h"

namespace storylog {

// Stored as the uint64 size of the sealed record, followed by that record.
struct FileSummary {
  static constexpr uint8_t kFormatVersion = 1;

  std::vector<SegmentFileEntry> entries;
  std::vector<std::string> id_sections;  // Of each entry, concatenated.
  std::string manifests;                 // The bytes of the entries that are manifests, concatenated.

  STORYLOG_FIELDS((1, entries), (2, id_sections), (3, manifests))
};

// The functions that take an extent work on its file, which may be a pack. Those that take an id need a shared object.
std::string make_summary_key(SegmentFileId file);
std::string make_summary_key(const Extent& extent);

// `content` holds the entries of `table` in their order, without gaps. It lacks the first `omitted_bytes`, which are
// blocks of the first entry.
Result<std::string> encode_file_summary(const SegmentFileTable& table, std::string_view content,
                                        uint64_t omitted_bytes = 0);
Result<void> write_file_summary(ObjectStore& store, const SegmentFileTable& table, std::string_view content);

// Both return kDataLoss if the summary is missing or damaged.
Result<FileSummary> read_file_summary(ObjectStore& store, SegmentFileId file);
Result<FileSummary> read_file_summary(ObjectStore& store, const Extent& extent);

// Writes the summary of `object` if it is missing or truncated, as it is for an object of an earlier release.
Result<void> restore_file_summary(ObjectStore& store, const ArchiveObject& object);

// Returns the bytes of the manifest at `extent` from its file's summary.
Result<std::string> read_summarized_manifest(ObjectStore& store, const Extent& extent);
// Writes the original object of a file of manifests again from its summary.
Result<void> restore_manifest_object(ObjectStore& store, const Extent& extent);

// Returns the files that have a summary.
Result<std::vector<SegmentFileId>> list_summarized_files(ObjectStore& store, size_t directory_index);

}  // namespace storylog
