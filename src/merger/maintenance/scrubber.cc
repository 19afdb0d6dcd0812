#include "merger/maintenance/scrubber.h"

namespace storylog {
namespace {

// The other holder may still be receiving a younger file.
constexpr Duration kMinCheckedAge = 3 * kMergerCallTimeout;

}  // namespace

Scrubber::Scrubber(const MergerContext& context, const MergerDirectory& directory, LocalFileStore& local_files)
    : context_(context),
      directory_(directory),
      local_files_(local_files),
      verify_timer_(context.runtime, 250ms, [this] { verify_next_file(); }),
      check_timer_(context.runtime, kMergerCallTimeout, [this] { check_other_holders(); }) {}

void Scrubber::verify_next_file() {
  const auto& files = local_files_.get_files();
  if (is_verifying_ || files.empty()) return;
  const SegmentFileId id =
      std::ranges::min_element(files, {}, [](const auto& entry) { return entry.second.scrubbed_at; })->first;
  LocalFile& file = *local_files_.find_file(id);
  if (context_.get_monotonic_time() - file.scrubbed_at < context_.options.scrub_interval) return;
  file.scrubbed_at = context_.get_monotonic_time();
  is_verifying_ = true;
  local_files_.verify_file(id, [this, id](const Result<SegmentFileTable>& table) {
    is_verifying_ = false;
    if (!table) local_files_.mark_degraded(id, table.error().message);
  });
}

void Scrubber::check_other_holders() {
  std::map<DiskId, FindMissingFilesRequest> requests;
  for (const auto& [id, file] : local_files_.get_files()) {
    if (context_.get_monotonic_time() - file.opened_at < kMinCheckedAge) continue;
    for (const DiskId disk : file.table.holders) {
      if (disk != context_.self.disk && directory_.is_live(disk)) requests[disk].files.push_back(id);
    }
  }
  for (const auto& [disk, request] : requests) {
    const NodeRecord& holder = directory_.find_merger(disk)->node;
    const auto on_reply = [this, name = holder.name](const Result<FindMissingFilesReply>& reply) {
      if (!reply) return;
      for (const SegmentFileId id : reply->files) local_files_.mark_degraded(id, fmt::format("{} lacks it", name));
    };
    context_.get_rpc_client().call(holder.address, request, kMergerCallTimeout, on_reply);
  }
}

}  // namespace storylog
