#pragma once

#include <list>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "merger/files/archive.h"
#include "merger/files/local_file_store.h"
#include "merger/merger_directory.h"
#include "storage/segment/segment_index.h"

namespace storylog {

// Decoding a few kilobytes, or only verifying checksums, is not worth a job for a worker.
enum class DecodeThread { kWorker, kEventLoop };

// Reads parts of a segment from whichever copy is intact: this merger's, another merger's, or the archive's. If a
// shared object is missing or damaged, it asks every merger for an upload copy that an earlier release may have left.
class SegmentFetcher {
 public:
  SegmentFetcher(const MergerContext& context, MergerDirectory& directory, LocalFileStore& local_files,
                 Archive& archive);

  // Reads `ranges`, which are relative to the segment, and passes their concatenation to `decode` on `thread`.
  // If `decode` fails, as it must for damaged bytes, the next copy is tried. Yields kDataLoss if every copy is damaged
  // or missing, and kUnavailable if one could not be reached.
  template <typename T>
  void fetch_ranges(const Extent& extent, std::vector<ByteRange> ranges, std::function<Result<T>(std::string)> decode,
                    Callback<T> callback, DecodeThread thread = DecodeThread::kWorker) {
    const auto value = std::make_shared<std::optional<T>>();
    auto store_value = [value, decode = std::move(decode)](std::string bytes) -> Result<void> {
      Result<T> decoded = decode(std::move(bytes));
      if (!decoded) return decoded.error();
      *value = std::move(*decoded);
      return {};
    };
    start_fetch(extent, std::move(ranges), std::move(store_value), thread,
                [value, callback = std::move(callback)](const Result<void>& result) {
                  result ? callback(std::move(**value)) : callback(result.error());
                });
  }

  // Yields the whole segment, with every checksum verified. See verify_or_repair_segment.
  void fetch_segment(StoryId story, const Extent& extent, Callback<EncodedSegment> callback);
  // Falls back to the copy in the file's summary, from which it also restores a lost object.
  void fetch_manifest(StoryId story, const Extent& extent, Callback<Manifest> callback);

  // Returns whether so many fetches are pending that a read-ahead would only delay those that a reader waits for.
  bool is_saturated(bool uses_archive) const;
  // Returns whether one of the oldest reads from other mergers waits for a slow transfer that advances.
  bool is_downloading_slowly() const;
  WorkerPool& get_decode_pool() { return *decode_pool_; }

 private:
  using Decoder = std::function<Result<void>(std::string)>;
  struct Fetch;
  using FetchPointer = std::shared_ptr<Fetch>;
  struct PeerState {
    MonotonicTime last_reply_time = MonotonicTime::min();
    MonotonicTime avoided_until = MonotonicTime::min();
  };

  void start_fetch(const Extent& extent, std::vector<ByteRange> ranges, Decoder decode, DecodeThread thread,
                   Callback<void> callback);
  void read_next_copy(const FetchPointer& fetch);
  // Reads the last source. While that peer is silent, the next one is read too, and becomes the last if it is first.
  void read_with_hedge(const FetchPointer& fetch, const Callback<std::string>& callback);
  void read_from_peer(const FetchPointer& fetch, DiskId disk, const Callback<std::string>& callback);
  void search_upload_copies(const FetchPointer& fetch);
  void handle_copy_failure(const FetchPointer& fetch, const Error& error);

  const MergerContext& context_;
  MergerDirectory& directory_;
  LocalFileStore& local_files_;
  Archive& archive_;
  size_t merged_fetch_count_ = 0;  // Of those that are pending.
  size_t archive_fetch_count_ = 0;
  std::list<std::pair<Address, MonotonicTime>> peer_reads_;  // The pending ones, with their send times.
  std::map<DiskId, PeerState> peers_;
  std::unique_ptr<WorkerPool> decode_pool_;
};

}  // namespace storylog
