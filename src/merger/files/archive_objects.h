// The objects that hold an archived segment file. All functions block.
//
// A pack is one object. So is a shared file, unless a release before 0.5.0 has rewritten it under another key, without
// its expired entries and with the others concatenated in their order. Their extents keep the original offsets.
// A rewritten file may have several objects; each of them has every entry that has not expired.
// A restored backup may also have the successor of an abandoned history, which lacks the entries that expired there.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "storage/object_store.h"
#include "storage/segment/segment_file.h"

namespace storylog {

constexpr size_t kArchiveDirectoryCount = 256;

struct ArchiveObject {
  SegmentFileId file;
  std::string key;
  uint64_t size_bytes = 0;
};

struct RewrittenFile {
  ArchiveObject object;
  std::vector<SegmentFileEntry> entries;
};
using RewrittenFilePointer = std::shared_ptr<const RewrittenFile>;

struct VerifiedFile {
  std::string successor_key;  // Empty if the original object was read.
  SegmentFileDraft draft;
};

// Returns the key of the original object.
std::string make_archive_key(SegmentFileId file);
// The same for the file of `extent`, which may be a pack.
std::string make_archive_key(const Extent& extent);

// Returns the concatenation of `ranges`, or kDataLoss if no object holds them. `rewritten` is the file's last known
// location, or null for the original object; the call updates it.
Result<std::string> read_archived_ranges(ObjectStore& store, SegmentFileId file, const std::vector<ByteRange>& ranges,
                                         RewrittenFilePointer& rewritten);
// The same for the file of `extent`, which may be a pack. `ranges` are relative to the file.
Result<std::string> read_archived_ranges(ObjectStore& store, const Extent& extent, const std::vector<ByteRange>& ranges,
                                         RewrittenFilePointer& rewritten);

// Verifies the whole object that read_archived_ranges prefers. Like that function, it returns kDataLoss if the file is
// lost, and another error if that is unknown. `original_size_bytes` is absent if a listing lacks the original object.
Result<VerifiedFile> verify_archived_file(ObjectStore& store, SegmentFileId file,
                                          std::optional<uint64_t> original_size_bytes);

// Returns the results of the file's rewrites, the largest and therefore oldest first.
Result<std::vector<ArchiveObject>> list_rewritten_objects(ObjectStore& store, SegmentFileId file);
// Returns one object for each file: the original, or else its redirect, even if that is lost.
Result<std::vector<ArchiveObject>> list_archive_directory(ObjectStore& store, size_t directory_index);
// The same for all directories, with a single listing, and a second one if it `finds_lost_redirects`.
Result<std::vector<ArchiveObject>> list_archive_tree(ObjectStore& store, bool finds_lost_redirects = true);
// Returns the objects with content that an element of such a listing stands for. Deletes a redirect that has none.
Result<std::vector<ArchiveObject>> resolve_archive_object(ObjectStore& store, const ArchiveObject& listed);

Result<SegmentFileTable> read_object_table(ObjectStore& store, const ArchiveObject& object);

// Bypasses the page cache, and yields the entries without gaps. Both return kNotFound if the object is missing, and
// kDataLoss if it is damaged.
Result<SegmentFileDraft> read_verified_object(ObjectStore& store, const ArchiveObject& object);
// Reads only its last byte.
Result<void> probe_object(ObjectStore& store, const ArchiveObject& object);

}  // namespace storylog
