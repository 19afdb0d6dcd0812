#include "merger/files/segment_fetcher.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/catalog/segment_locator.h"
#include "merger/files/segment_repair.h"
#include "runtime/concurrent_loop.h"
#include "storage/segment/segment_reader.h"

namespace storylog {
namespace {

constexpr Duration kPeerReadTimeout = 2s;
constexpr Duration kHedgeDelay = 100ms;
constexpr size_t kSaturatedFetchCount = 64;
constexpr size_t kSaturatedArchiveFetchCount = 384;
constexpr uint64_t kMaxEventLoopVerifyBytes = 16 * kKiB;
constexpr DiskId kArchiveSource;

// Divides `ranges` into consecutive groups that each fit one reply.
std::vector<std::vector<ByteRange>> split_for_transfer(const std::vector<ByteRange>& ranges) {
  std::vector<std::vector<ByteRange>> groups;
  uint64_t free_bytes = 0;
  for (ByteRange range : ranges) {
    while (range.size_bytes > 0) {
      if (free_bytes == 0) {
        groups.emplace_back();
        free_bytes = kMaxFileTransferBytes;
      }
      const uint64_t size_bytes = std::min(range.size_bytes, free_bytes);
      groups.back().push_back({range.offset, size_bytes});
      range = {range.offset + size_bytes, range.size_bytes - size_bytes};
      free_bytes -= size_bytes;
    }
  }
  return groups;
}

}  // namespace

struct SegmentFetcher::Fetch {
  Extent extent;
  std::vector<ByteRange> ranges;  // Relative to the file.
  std::vector<DiskId> sources;    // Those that have not failed. The last is being read.
  Decoder decode;
  DecodeThread thread;
  Callback<void> callback;
  std::string causes;
  bool is_any_copy_unreachable = false;
  bool seeks_upload_copy = false;
};

SegmentFetcher::SegmentFetcher(const MergerContext& context, MergerDirectory& directory, LocalFileStore& local_files,
                               Archive& archive)
    : context_(context),
      directory_(directory),
      local_files_(local_files),
      archive_(archive),
      decode_pool_(context.runtime.create_worker_pool("segment-decode", context.options.thread_count)) {}

void SegmentFetcher::fetch_segment(StoryId story, const Extent& extent, Callback<EncodedSegment> callback) {
  const auto verify = [story, extent](std::string bytes) {
    return verify_or_repair_segment(std::move(bytes), story, extent);
  };
  fetch_ranges<EncodedSegment>(
      extent, {{0, extent.bytes.size_bytes}}, verify, std::move(callback),
      extent.bytes.size_bytes <= kMaxEventLoopVerifyBytes ? DecodeThread::kEventLoop : DecodeThread::kWorker);
}

void SegmentFetcher::fetch_manifest(StoryId story, const Extent& extent, Callback<Manifest> callback) {
  const auto on_fetched = [=, this, callback = std::move(callback)](Result<Manifest> manifest) {
    if (manifest) return callback(std::move(manifest));
    archive_.read_manifest_copy(extent, [=, this, cause = manifest.error()](const Result<std::string>& bytes) {
      const Result<Manifest> copy = bytes ? decode_manifest(story, *bytes) : bytes.error();
      if (!copy) return callback(copy.error().code == ErrorCode::kDataLoss ? cause : copy.error());
      if (cause.code != ErrorCode::kDataLoss) return callback(copy);
      STORYLOG_LOG(kWarning, "restoring archive object {} from its summary", make_archive_key(extent));
      archive_.run_maintenance_job<void>(
          [extent](ObjectStore& store) { return restore_manifest_object(store, extent); },
          [callback, copy](const Result<void>& /*restored*/) { callback(copy); });
    });
  };
  fetch_ranges<Manifest>(extent, {{0, extent.bytes.size_bytes}}, std::bind_front(decode_manifest, story), on_fetched,
                         DecodeThread::kEventLoop);
}

bool SegmentFetcher::is_saturated(bool uses_archive) const {
  return uses_archive ? archive_fetch_count_ >= kSaturatedArchiveFetchCount
                      : merged_fetch_count_ >= kSaturatedFetchCount;
}

bool SegmentFetcher::is_downloading_slowly() const {
  constexpr size_t kMaxCheckedCount = 4;
  constexpr Duration kMinTransferDuration = 100ms;
  const auto is_slow = [&](const auto& read) {
    return context_.get_rpc_client().measure_transfer_duration(read.first, read.second) >= kMinTransferDuration;
  };
  const auto count = static_cast<ptrdiff_t>(std::min(peer_reads_.size(), kMaxCheckedCount));
  return std::any_of(peer_reads_.begin(), std::next(peer_reads_.begin(), count), is_slow);
}

void SegmentFetcher::start_fetch(const Extent& extent, std::vector<ByteRange> ranges, Decoder decode,
                                 DecodeThread thread, Callback<void> callback) {
  ranges = convert_to_file_ranges(extent, std::move(ranges));
  std::vector<DiskId> sources = extent.is_archived() ? std::vector{kArchiveSource} : extent.holders;
  std::ranges::sort(sources, {}, [this, now = context_.get_monotonic_time()](DiskId disk) {
    const auto peer = peers_.find(disk);
    const bool is_avoided = peer != peers_.end() && now < peer->second.avoided_until;
    return std::tuple(disk == context_.self.disk, directory_.is_live(disk), !is_avoided, disk);
  });
  size_t& pending_count = extent.is_archived() ? archive_fetch_count_ : merged_fetch_count_;
  ++pending_count;
  auto on_finished = [&pending_count, callback = std::move(callback)](const Result<void>& result) {
    --pending_count;
    callback(result);
  };
  read_next_copy(std::make_shared<Fetch>(
      Fetch{extent, std::move(ranges), std::move(sources), std::move(decode), thread, std::move(on_finished)}));
}

void SegmentFetcher::read_next_copy(const FetchPointer& fetch) {
  const auto on_read = [this, fetch](Result<std::string> bytes) {
    if (!bytes) return handle_copy_failure(fetch, bytes.error());
    const auto on_decoded = [this, fetch](const Result<void>& decoded) {
      decoded ? fetch->callback({}) : handle_copy_failure(fetch, decoded.error());
    };
    if (fetch->thread == DecodeThread::kEventLoop) return on_decoded(fetch->decode(std::move(*bytes)));
    // The job copies the decoder, so that the callback's state is never released on a worker thread.
    decode_pool_->compute_result(
        [decode = fetch->decode, bytes = std::move(*bytes)]() mutable { return decode(std::move(bytes)); }, on_decoded);
  };
  const DiskId source = fetch->sources.back();
  if (source == kArchiveSource) return archive_.read_ranges(fetch->extent, fetch->ranges, on_read);
  if (source == context_.self.disk) return local_files_.read_ranges(fetch->extent.file, fetch->ranges, on_read);
  if (directory_.find_merger(source) != nullptr) return read_with_hedge(fetch, on_read);
  directory_.confirm_membership([=, this](const Result<ConfirmedMembership>& membership) {
    if (!membership) return on_read(membership.error());
    if (!membership->is_disk_removed(source)) return read_from_peer(fetch, source, on_read);
    on_read(make_error(ErrorCode::kDataLoss, "disk={} was wiped or removed", source));
  });
}

// A peer that answers other reads, or sends this reply slowly, is busy. A hedge would only add to the load.
void SegmentFetcher::read_with_hedge(const FetchPointer& fetch, const Callback<std::string>& callback) {
  const DiskId disk = fetch->sources.back();
  const DiskId next_disk = fetch->sources.size() > 1 ? fetch->sources.end()[-2] : context_.self.disk;
  if (next_disk == context_.self.disk) return read_from_peer(fetch, disk, callback);
  const auto pending_callback = std::make_shared<Callback<std::string>>(callback);
  const auto on_hedge_read = [=, this](Result<std::string> bytes) {
    if (!bytes || !*pending_callback) return;
    STORYLOG_COVER("merger.read_hedged");
    peers_[disk].avoided_until = context_.get_monotonic_time() + kPeerReadTimeout;
    std::swap(fetch->sources.back(), fetch->sources.end()[-2]);
    std::exchange(*pending_callback, {})(std::move(bytes));
  };
  const auto send_hedge = [=, this, address = directory_.find_merger(disk)->node.address,
                           send_time = context_.get_monotonic_time()] {
    const bool is_silent = peers_[disk].last_reply_time < context_.get_monotonic_time() - kHedgeDelay / 2 &&
                           context_.get_rpc_client().measure_transfer_duration(address, send_time) < kHedgeDelay / 2;
    if (is_silent) read_from_peer(fetch, next_disk, on_hedge_read);
  };
  const client::TaskId hedge = context_.session.schedule_task(kHedgeDelay, send_hedge);
  read_from_peer(fetch, disk, [this, pending_callback, hedge](Result<std::string> bytes) {
    context_.session.cancel_task(hedge);
    if (*pending_callback) std::exchange(*pending_callback, {})(std::move(bytes));
  });
}

void SegmentFetcher::read_from_peer(const FetchPointer& fetch, DiskId disk, const Callback<std::string>& callback) {
  const NodeStatus* holder = directory_.find_merger(disk);
  if (holder == nullptr) return callback(make_error(ErrorCode::kUnavailable, "no known merger has disk={}", disk));
  const std::vector<std::vector<ByteRange>> groups = split_for_transfer(fetch->ranges);
  const auto result = std::make_shared<Result<std::string>>(std::string());
  const auto read_group = [=, this, address = holder->node.address](size_t index, const Task& on_done) {
    if (!*result) return on_done();
    const auto read = peer_reads_.emplace(peer_reads_.end(), address, context_.get_monotonic_time());
    context_.get_rpc_client().call(
        address, ReadFileRangesRequest{disk, fetch->extent.file, groups[index]}, kPeerReadTimeout,
        [this, disk, read, result, on_done](const Result<EmptyReply>& reply, const SharedBytes& bytes) {
          peer_reads_.erase(read);
          if (reply) peers_[disk].last_reply_time = context_.get_monotonic_time();
          (*result)->append(bytes.view());
          if (!reply) *result = reply.error();
          on_done();
        });
  };
  run_concurrent_loop(context_.runtime, groups.size(), 1, read_group,
                      [result, callback] { callback(std::move(*result)); });
}

void SegmentFetcher::search_upload_copies(const FetchPointer& fetch) {
  fetch->seeks_upload_copy = true;
  directory_.confirm_membership([this, fetch](const Result<ConfirmedMembership>& membership) {
    if (!membership) {
      fetch->is_any_copy_unreachable = true;
      fetch->causes += "; " + membership.error().message;
    }
    for (const NodeStatus& merger : directory_.get_mergers()) {
      if (merger.node.disk == context_.self.disk) continue;
      if (merger.is_live) {
        fetch->sources.push_back(merger.node.disk);
      } else {
        fetch->is_any_copy_unreachable = true;
        fetch->causes += fmt::format("; {} may have a copy, but does not answer", merger.node.name);
      }
    }
    fetch->sources.push_back(context_.self.disk);
    read_next_copy(fetch);
  });
}

void SegmentFetcher::handle_copy_failure(const FetchPointer& fetch, const Error& error) {
  const bool is_lost = error.code == ErrorCode::kDataLoss;
  if (is_lost) local_files_.mark_degraded(fetch->extent.file, error.message);
  fetch->is_any_copy_unreachable |= !is_lost;
  if (!is_lost || !fetch->seeks_upload_copy) fetch->causes += (fetch->causes.empty() ? "" : "; ") + error.message;
  const DiskId failed_source = fetch->sources.back();
  fetch->sources.pop_back();
  if (is_lost && failed_source == kArchiveSource && !fetch->extent.is_pack()) return search_upload_copies(fetch);
  if (!fetch->sources.empty()) {
    STORYLOG_COVER("merger.read_other_copy");
    return read_next_copy(fetch);
  }
  fetch->callback(make_error(fetch->is_any_copy_unreachable ? ErrorCode::kUnavailable : ErrorCode::kDataLoss,
                             "no copy of segment file {:016x} is readable: {}", fetch->extent.file, fetch->causes));
}

}  // namespace storylog
