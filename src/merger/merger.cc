#include "merger/merger.h"

#include "core/logging.h"
#include "merger/ids/id_file_server.h"
#include "merger/ids/id_maintainer.h"
#include "merger/ids/id_object_collector.h"
#include "merger/ids/id_service.h"
#include "merger/ids/old_id_file_collector.h"
#include "merger/maintenance/archive_collector.h"
#include "merger/maintenance/archive_health_check.h"
#include "merger/maintenance/copy_verifier.h"
#include "merger/maintenance/empty_tail_archiver.h"
#include "merger/maintenance/file_maintainer.h"
#include "merger/maintenance/lost_segment_service.h"
#include "merger/maintenance/metadata_archiver.h"
#include "merger/maintenance/story_retirer.h"
#include "merger/maintenance/upload_copy_collector.h"
#include "merger/merge/merge_scheduler.h"
#include "merger/merge/segment_builder.h"
#include "merger/merge/shard_poller.h"
#include "merger/packs/pack_builder.h"
#include "merger/packs/pack_collector.h"
#include "merger/packs/pack_scheduler.h"
#include "merger/read/tier_read_service.h"
#include "role/recipient_check.h"

namespace storylog {

struct Merger::Components {
  Components(const NodeContext& node, const MergerOptions& options, ObjectStore* store)
      : session(node.runtime, node.list_coordinators(), node.list_coordinators),
        tiers{{node, options, session}, store} {
    tiers.archive.get_marker().set_disk_lookup([this](DiskId disk, const std::function<void(bool)>& callback) {
      if (tiers.directory.find_merger(disk) != nullptr) return callback(false);
      tiers.directory.confirm_membership([disk, callback](const Result<ConfirmedMembership>& membership) {
        callback(membership && membership->is_disk_removed(disk));
      });
    });
  }

  MergerStatus get_status() const {
    const LocalFileStore& local_files = tiers.local_files;
    const std::optional<Revision> drain_revision = tiers.directory.find_drain_revision();
    MergerStatus status{.is_drained = drain_revision && local_files.is_empty() && id_index.is_empty() &&
                                      !archive_scrubber.has_untransferred_losses(),
                        .file_count = local_files.get_files().size(),
                        .unpublished_bytes = scheduler.get_unpublished_bytes(),
                        .archive_error = archive_health.find_problem(),
                        .has_archive = tiers.archive.is_configured(),
                        .upload_copy_count = local_files.get_upload_copies().size(),
                        .lost_archive_ranges = archive_scrubber.list_lost_ranges(),
                        .write_delay = local_files.get_write_delay(),
                        .is_metadata_mirrored = metadata_archiver.is_metadata_mirrored(),
                        .extra_health_timeout = archive_health.get_extra_timeout(),
                        .drain_revision = drain_revision.value_or(Revision()),
                        .failure_domain = tiers.directory.get_failure_domain(),
                        .unlisted_partitions = poller.list_failing_partitions()};
    for (const auto& [id, file] : local_files.get_files()) status.stored_bytes += file.table.content_size_bytes;
    return status;
  }

  Session session;
  Tiers tiers;
  ShardPoller poller{tiers};
  SegmentBuilder builder{tiers};
  MergeScheduler scheduler{tiers};
  LossMonitor losses{tiers};
  ScanPool scans{tiers, losses};
  SegmentMover mover{tiers};
  MaintenancePolicy policy{tiers};
  FileMaintainer maintainer{tiers, policy, mover};
  StoryRetirer story_retirer{tiers};
  CopyVerifier verifier{tiers};
  ArchiveHealthCheck archive_health{tiers};
  StatisticsWriter statistics_writer{tiers, scans.get_statistics()};
  PackBuilder pack_builder{tiers, statistics_writer};
  PackScheduler pack_scheduler{tiers};
  PackRequester pack_requester{tiers, policy};
  RollupWriter rollup_writer{tiers, scans};
  PackCollector pack_collector{tiers, pack_requester, rollup_writer, statistics_writer};
  ArchiveCollector collector{tiers, pack_requester};
  ArchiveScrubber archive_scrubber{tiers, collector};
  TierReadService read_service{tiers, scans, losses, archive_scrubber};
  IdSectionReader id_sections{tiers};
  IdIndex id_index{tiers};
  IdFileServer id_file_server{tiers, id_index};
  IdArchive id_archive{tiers, id_index};
  IdEvictor id_evictor{tiers, id_index, id_archive};
  IdObjectCollector id_object_collector{tiers};
  IdIndexer id_indexer{tiers, id_sections, id_index, id_archive};
  IdService id_service{tiers, id_index, id_indexer, id_archive, id_evictor, scans, losses};
  IdMaintainer id_maintainer{tiers, id_index, id_indexer};
  OldIdFileCollector old_id_files{tiers};
  LostSegmentService lost_segments{tiers, id_sections, losses};
  UploadCopyCollector upload_copies{tiers, pack_requester};
  MetadataArchiver metadata_archiver{tiers};
  EmptyTailArchiver empty_tails{tiers, metadata_archiver};
};

Merger::Merger(const NodeContext& node, const MergerOptions& options, ObjectStore* archive)
    : components_(std::make_unique<Components>(node, options, archive)) {
  node.server.register_handler<GetMergerStatusRequest>(
      [this](const GetMergerStatusRequest& request, const Responder<MergerStatus>& responder) {
        if (auto valid = validate_recipient(components_->tiers.self, request.node_name); !valid)
          return responder.send_error(valid.error());
        responder.send_reply(components_->get_status());
      });
}

Merger::~Merger() {
  components_->tiers.runtime.post_task([] { STORYLOG_CHECK(false, "the event loop has outlived its merger"); });
}

// No client waits for a merger's work, and other mergers repeat whatever it leaves unfinished.
void Merger::prepare_shutdown(Task on_stopped) { components_->tiers.runtime.post_task(std::move(on_stopped)); }

}  // namespace storylog
