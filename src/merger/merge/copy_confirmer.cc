#include "merger/merge/copy_confirmer.h"

#include "runtime/concurrent_loop.h"
#include "schema/merger_peer_messages.h"

namespace storylog {

CopyConfirmer::CopyConfirmer(Tiers& tiers)
    : tiers_(tiers), rpc_client_(tiers.runtime, /*has_priority=*/true, kIdleConnectionTimeout) {}

void CopyConfirmer::confirm_copies(const std::vector<Extent>& extents,
                                   const std::function<void(const std::set<SegmentFileId>&)>& callback) {
  const auto files = std::make_shared<std::set<SegmentFileId>>();
  std::map<DiskId, std::vector<SegmentFileId>> files_by_holder;
  for (const Extent& extent : extents) {
    if (tiers_.directory.share_failure_domain(extent.holders) || !files->insert(extent.file).second) continue;
    for (const DiskId disk : extent.holders) files_by_holder[disk].push_back(extent.file);
  }
  const auto ask_holder = [this, files, files_by_holder](size_t index, const Task& on_done) {
    const auto& [disk, held_files] = *std::next(files_by_holder.begin(), static_cast<ptrdiff_t>(index));
    const auto on_reply = [files, asked_files = held_files, on_done](const Result<FindMissingFilesReply>& reply) {
      for (const SegmentFileId file : reply ? reply->files : asked_files) files->erase(file);
      on_done();
    };
    if (!tiers_.directory.is_live(disk) || tiers_.directory.is_draining(disk))
      return on_reply(FindMissingFilesReply{held_files});
    rpc_client_.call(tiers_.directory.find_merger(disk)->node.address, FindMissingFilesRequest{held_files, disk},
                     kMergerCallTimeout, on_reply);
  };
  run_concurrent_loop(tiers_.runtime, files_by_holder.size(), files_by_holder.size() + 1, ask_holder,
                      [files, callback] { callback(*files); });
}

}  // namespace storylog
