#include "merger/maintenance/upload_copy_collector.h"

#include "core/coverage.h"
#include "merger/catalog/expiry.h"
#include "merger/catalog/obsolete_entries.h"
#include "runtime/concurrent_loop.h"

namespace storylog {

UploadCopyCollector::UploadCopyCollector(Tiers& tiers, PackRequester& requester)
    : tiers_(tiers), requester_(requester) {
  if (tiers.local_files.get_upload_copies().empty() || !tiers.archive.is_configured()) return;
  tiers.health->add_check([this](Problems& problems) {
    if (lost_objects_.empty()) return;
    problems.push_back(
        fmt::format("has the last copies of {} lost archive objects, until they are packed", lost_objects_.size()));
  });
  tiers.grace_timer.schedule_task(tiers.options.archive_grace, [this] { run_pass(); });
}

void UploadCopyCollector::run_pass() {
  const std::set<SegmentFileId>& copies = tiers_.local_files.get_upload_copies();
  if (copies.empty()) return;
  const auto review_next_copy = [this, files = std::vector(copies.begin(), copies.end())](
                                    size_t index, const Task& on_done) { review_copy(files[index], on_done); };
  run_concurrent_loop(tiers_.runtime, copies.size(), 1, review_next_copy, [this] {
    tiers_.session.schedule_task(tiers_.options.collect_interval, [this] { run_pass(); });
  });
}

void UploadCopyCollector::review_copy(SegmentFileId file, const Task& on_done) {
  tiers_.local_files.load_upload_table(file, [=, this](const Result<std::pair<SegmentFileTable, uint64_t>>& copy) {
    if (!copy && copy.error().code == ErrorCode::kDataLoss) remove_copy(file);
    if (!copy) return on_done();
    // Only the first read follows the upload by a whole period: a merger may restore an object of manifests at any
    // time.
    if (lost_objects_.contains(file)) return review_last_copy(copy->first, on_done);
    const auto verify_object = [file, size_bytes = copy->second](ObjectStore& store) -> Result<void> {
      const Result<VerifiedFile> verified = verify_archived_file(store, file, size_bytes);
      return verified ? Result<void>() : verified.error();
    };
    tiers_.archive.run_maintenance_job<void>(verify_object, [=, this](const Result<void>& verified) {
      if (verified) {
        remove_copy(file);
        return on_done();
      }
      // Some servers answer each read of a damaged object with an internal error.
      if (verified.error().code == ErrorCode::kDataLoss) lost_objects_.insert(file);
      review_last_copy(copy->first, on_done);
    });
  });
}

void UploadCopyCollector::review_last_copy(const SegmentFileTable& table, const Task& on_done) {
  STORYLOG_COVER("merger.upload_copy_kept");
  const auto on_checked = [=, this](const Result<bool>& is_obsolete) {
    if (!is_obsolete || !*is_obsolete) {
      requester_.request_urgent_packs(table.entries);
      return on_done();
    }
    // The rebuild of a lost manifest may select one of the entries during the wait.
    tiers_.mirror_barrier.wait_until_mirrored([=, this] {
      check_obsolete(tiers_, table.entries, [this, file = table.file, on_done](const Result<bool>& is_still_obsolete) {
        if (is_still_obsolete && *is_still_obsolete) remove_copy(file);
        on_done();
      });
    });
  };
  apply_expiry(tiers_, table.entries,
               [=, this](const Retentions& /*retentions*/) { check_obsolete(tiers_, table.entries, on_checked); });
}

void UploadCopyCollector::remove_copy(SegmentFileId file) {
  lost_objects_.erase(file);
  tiers_.local_files.remove_upload_copy(file);
}

}  // namespace storylog
