// The objects that hold an archived segment file. All functions block.
//
// A file starts as one object. To remove expired entries, it is rewritten under another key, with the remaining entries
// packed in their order. Their extents keep the original offsets, so neither the catalog nor a manifest changes.
// The older object stays until the new one has outlasted its grace period. Each upload of a rewritten object has its
// own key, so a key that is intact at both ends of the period is the same upload.
// Mergers that race or crash may leave several objects of one file; each of them has every entry that has not expired.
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

// Writes a successor of `object` with only `kept_entries`, which must be some but not all of its entries, in their
// order. `upload_id` is random, and names it. Returns an existing successor instead if that has the same content.
Result<ArchiveObject> rewrite_archive_object(ObjectStore& store, const ArchiveObject& object,
                                             const std::vector<SegmentFileEntry>& kept_entries, uint64_t upload_id);
// Deletes `object` if `successor` and its redirect are intact. Call it one grace period after the rewrite.
Result<void> finish_rewrite(ObjectStore& store, const ArchiveObject& object, const ArchiveObject& successor);

}  // namespace storylog
