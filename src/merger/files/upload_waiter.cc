#include "merger/files/upload_waiter.h"

#include "core/coverage.h"
#include "schema/merger_peer_messages.h"

namespace storylog {
namespace {

constexpr Duration kPollInterval = 200ms;
constexpr Duration kPollTimeout = 2s;
constexpr int kMaxFailureCount = 3;
constexpr Duration kMaxStallDuration = 10s;

}  // namespace

UploadWaiter::UploadWaiter(const MergerContext& context, const MergerDirectory& directory, const Archive& archive)
    : context_(context), directory_(directory), archive_(archive), timer_(context.runtime, kPollInterval, [this] {
        for (auto& [disk, uploader] : uploaders_) poll_uploader(disk, uploader);
      }) {}

void UploadWaiter::wait_until_durable(SegmentFileId file, DiskId uploader, const Callback<void>& callback) {
  uploaders_[uploader].callbacks.emplace(file, callback);
}

void UploadWaiter::poll_uploader(DiskId disk, Uploader& uploader) {
  if (uploader.callbacks.empty() || std::exchange(uploader.is_polling, true)) return;
  GetUploadStatesRequest request;
  for (const auto& [file, callback] : uploader.callbacks) request.files.push_back(file);
  const auto on_reply = [this, &uploader, files = request.files](const Result<GetUploadStatesReply>& reply) {
    uploader.is_polling = false;
    uploader.failure_count = reply ? 0 : uploader.failure_count + 1;
    if (!reply && uploader.failure_count < kMaxFailureCount) return;
    const MonotonicTime now = context_.get_monotonic_time();
    const bool is_stalled = reply && reply->is_stalled && archive_.get_status();
    uploader.stalled_since = is_stalled ? std::min(uploader.stalled_since, now) : MonotonicTime::max();
    const bool may_finish = reply && uploader.stalled_since >= now - kMaxStallDuration;
    for (const SegmentFileId file : files) {
      if (may_finish && std::ranges::binary_search(reply->pending_files, file)) continue;
      const Callback<void> callback = std::move(uploader.callbacks.extract(file).mapped());
      if (reply && std::ranges::binary_search(reply->durable_files, file)) {
        callback({});
      } else {
        callback(make_error(ErrorCode::kUnavailable, "the upload of file {:016x} is not confirmed", file));
      }
    }
  };
  const NodeStatus* merger = directory_.find_merger(disk);
  if (merger == nullptr) return on_reply(GetUploadStatesReply{});
  context_.get_rpc_client().call(merger->node.address, request, kPollTimeout, on_reply);
}

}  // namespace storylog
