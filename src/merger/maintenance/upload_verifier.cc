#include "merger/maintenance/upload_verifier.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "metadata/machine.h"

namespace storylog {
namespace {

constexpr size_t kMaxRunningCheckCount = 4;
constexpr Duration kProbeInterval = 10s;  // Only shortens the time for which a lost object stays lost.
constexpr Duration kRetryInterval = 1s;
constexpr Duration kPublicationRetryInterval = kProbeInterval + kRetryInterval;  // A probe runs between two attempts.
constexpr Duration kPollTimeout = 2s;
constexpr Duration kMaxPartnerWait = 3s;  // For the end of its grace period.
constexpr Duration kConfirmationLifetime = 30s;
// Some servers answer a read of a damaged object with an internal error.
constexpr int kMaxFailureCount = 3;

void suspend_grace_period(UploadCopy& copy, MonotonicTime start, MonotonicTime end) {
  copy.grace_start = std::min(end, copy.grace_start + (end - start));
}

void assume_published(UploadCopy& copy, MonotonicTime check_time) {
  copy.may_be_published = true;
  copy.publication_check_time = check_time;
}

Result<VerifiedUpload> verify_upload(ObjectStore& store, const ArchiveObject& object, bool reads_content) {
  if (!reads_content && probe_object(store, object)) return VerifiedUpload();
  Result<VerifiedFile> file = verify_archived_file(store, object.file, object.size_bytes);
  if (!file) return file.error();
  if (auto evicted = store.evict_cached_object(make_summary_key(object.file)); !evicted) return evicted.error();
  if (auto summary = read_file_summary(store, object.file); !summary) return summary.error();
  return VerifiedUpload{std::move(file->successor_key)};
}

}  // namespace

UploadVerifier::UploadVerifier(Tiers& tiers)
    : tiers_(tiers), timer_(tiers.runtime, 200ms, [this] {
        poll_uploaders();
        start_checks();
      }) {
  tiers.health->add_asynchronous_check(std::bind_front(&UploadVerifier::check_health, this));
  tiers.server.register_handler<VerifyUploadRequest>(std::bind_front(&UploadVerifier::enqueue_verification, this));
  tiers.server.register_handler<GetUploadStatesRequest>(
      [this](const GetUploadStatesRequest& request, const Responder<GetUploadStatesReply>& responder) {
        responder.send_reply(get_upload_states(request));
      });
}

GetUploadStatesReply UploadVerifier::get_upload_states(const GetUploadStatesRequest& request) const {
  const std::set<IncarnationId> partners = list_possible_partners();
  const auto is_live = [this](const auto& uploader) {
    return uploader.first == tiers_.self.disk || tiers_.directory.is_live(uploader.first);
  };
  GetUploadStatesReply reply;
  for (const SegmentFileId file : request.files) {
    if (uploading_files_.contains(file)) reply.uploading_files.push_back(file);
    const UploadCopy* copy = tiers_.local_files.find_upload_copy(file);
    if (copy != nullptr ? partners.contains(copy->partner) : confirmation_times_.contains(file)) {
      reply.durable_files.push_back(file);
    } else if (copy != nullptr && !copy->is_blocked && std::ranges::all_of(copy->uploaders, is_live)) {
      reply.pending_files.push_back(file);
    }
  }
  return reply;
}

std::set<IncarnationId> UploadVerifier::list_possible_partners() const {
  std::set<IncarnationId> partners;
  for (const NodeStatus& merger : tiers_.directory.get_mergers()) {
    if (merger.is_live && !is_same_machine(merger.node, tiers_.self)) partners.insert(merger.node.incarnation);
  }
  return partners;
}

void UploadVerifier::check_health(const HealthChecks::ProblemsCallback& callback) {
  if (tiers_.local_files.get_upload_copies().empty()) return callback({});
  tiers_.directory.refresh_listing([this, callback](const Result<void>& /*refreshed*/) {
    const std::set<IncarnationId> partners = list_possible_partners();
    // Without another machine, a file is normally published only after its grace period.
    const bool has_other_machine = has_merger_on_other_machine();
    const auto count = std::ranges::count_if(tiers_.local_files.get_upload_copies(), [&](const auto& entry) {
      return !partners.contains(entry.second.partner) && (has_other_machine || entry.second.may_be_published);
    });
    if (count == 0) return callback({});
    callback({fmt::format("has {} copies of new archive objects that lack a second one", count)});
  });
}

bool UploadVerifier::must_hand_over() const {
  if (!tiers_.directory.is_draining(tiers_.self.disk)) return false;
  const auto mergers = tiers_.directory.list_available_mergers(MergerOperation::kKeepUploadCopy);
  return tiers_.replicator.can_send_two_upload_copies() ||
         (!mergers.empty() && can_replace_own_copy({mergers.front()->disk}));
}

// A single holder on another machine may be the partner, whose copy would then be the last one.
bool UploadVerifier::can_replace_own_copy(const std::vector<DiskId>& holders) const {
  if (std::ranges::count(holders, tiers_.self.disk) > 0) return false;
  const NodeStatus* first = tiers_.directory.find_merger(holders.front());
  return holders.size() == 2 || (first != nullptr && is_same_machine(first->node, tiers_.self));
}

bool UploadVerifier::has_merger_on_other_machine() const {
  return std::ranges::any_of(tiers_.directory.get_mergers(), [this](const NodeStatus& merger) {
    return merger.state == NodeState::kActive && !is_same_machine(merger.node, tiers_.self);
  });
}

void UploadVerifier::poll_uploaders() {
  std::map<DiskId, std::vector<SegmentFileId>> files_by_uploader;
  for (const auto& [file, copy] : tiers_.local_files.get_upload_copies()) {
    for (const auto& [disk, announced_at] : copy.uploaders) files_by_uploader[disk].push_back(file);
  }
  for (const auto& [disk, files] : files_by_uploader) {
    if (polled_uploaders_.insert(disk).second) poll_uploader(disk, files);
  }
}

void UploadVerifier::poll_uploader(DiskId disk, const std::vector<SegmentFileId>& files) {
  const auto on_reply = [=, this, poll_time = tiers_.get_monotonic_time()](const Result<GetUploadStatesReply>& reply) {
    polled_uploaders_.erase(disk);
    if (!reply) return;
    for (const SegmentFileId file : files) {
      UploadCopy* copy = tiers_.local_files.find_upload_copy(file);
      if (copy == nullptr || std::ranges::binary_search(reply->uploading_files, file)) continue;
      const auto uploader = copy->uploaders.find(disk);
      if (uploader == copy->uploaders.end() || uploader->second > poll_time) continue;
      copy->uploaders.erase(uploader);
      copy->grace_start = tiers_.get_monotonic_time();
    }
  };
  if (disk == tiers_.self.disk) return on_reply(get_upload_states({files}));
  if (const NodeStatus* merger = tiers_.directory.find_merger(disk))
    return tiers_.get_rpc_client().call(merger->node.address, GetUploadStatesRequest{files}, kPollTimeout, on_reply);
  // A stale listing may lack a new merger.
  tiers_.directory.refresh_listing([=, this](const Result<void>& refreshed) {
    if (refreshed && tiers_.directory.find_merger(disk) == nullptr) return on_reply(GetUploadStatesReply{});
    polled_uploaders_.erase(disk);
  });
}

void UploadVerifier::update_copies(MonotonicTime now) {
  const MonotonicTime previous_time = std::exchange(last_scan_time_, now);
  const bool has_other_machine = has_merger_on_other_machine();
  for (const auto& [file, copy] : tiers_.local_files.get_upload_copies()) {
    // The other machine may turn out to be this one, in a record from before a reboot.
    if (has_other_machine || copy.partner != IncarnationId())
      assume_published(*tiers_.local_files.find_upload_copy(file), now + kRetryInterval);
    if (!tiers_.archive.get_status())
      suspend_grace_period(*tiers_.local_files.find_upload_copy(file), previous_time, now);
  }
}

void UploadVerifier::start_checks() {
  if (tiers_.directory.get_mergers().empty()) return;
  const MonotonicTime now = tiers_.get_monotonic_time();
  update_copies(now);
  std::erase_if(confirmation_times_, [&](const auto& entry) { return now - entry.second > kConfirmationLifetime; });
  const bool hands_over = must_hand_over();
  const bool has_two_holders = tiers_.replicator.can_send_two_upload_copies();
  const std::set<IncarnationId> partners = list_possible_partners();
  std::vector<std::pair<MonotonicTime, SegmentFileId>> candidates;
  for (const auto& [file, copy] : tiers_.local_files.get_upload_copies()) {
    if (running_checks_.size() == kMaxRunningCheckCount || running_checks_.contains(file)) continue;
    if (now - copy.checked_at >= kRetryInterval) candidates.emplace_back(copy.checked_at, file);
  }
  // The least recently checked copy is first. In a fixed order, periodic probes could starve the last copies.
  std::ranges::sort(candidates);
  for (const auto& [checked_at, file] : candidates) {
    if (running_checks_.size() == kMaxRunningCheckCount) break;
    const UploadCopy& copy = *tiers_.local_files.find_upload_copy(file);
    const MonotonicTime grace_end = copy.grace_start + tiers_.options.archive_grace;
    const bool shares_read = !copy.is_suspect && partners.contains(copy.partner) && now < grace_end + kMaxPartnerWait &&
                             !waiting_partners_.contains(file);
    const bool awaits_request = shares_read && tiers_.self.incarnation < copy.partner;
    const bool reads_content = copy.is_suspect || (now >= grace_end && !awaits_request);
    const bool needs_check = reads_content || copy.failure_count > 0 || now - checked_at >= kProbeInterval;
    if (!copy.is_verified) {
      running_checks_.insert(file);
      load_copy(file, &UploadVerifier::accept_copy);
    } else if (hands_over || (has_two_holders && !partners.contains(copy.partner))) {
      running_checks_.insert(file);
      load_copy(file, &UploadVerifier::replicate_copy);
    } else if (needs_check && tiers_.archive.get_status()) {
      running_checks_.insert(file);
      // The last slot is left to this merger's own reads, for which its partners may be waiting.
      if (reads_content && shares_read && running_checks_.size() < kMaxRunningCheckCount) {
        request_verification(file, copy.partner);
      } else {
        check_object(file, reads_content);
      }
    } else if (now >= copy.publication_check_time) {
      running_checks_.insert(file);
      load_copy(file, &UploadVerifier::check_publication);
    }
  }
}

void UploadVerifier::request_verification(SegmentFileId file, IncarnationId partner) {
  const auto& mergers = tiers_.directory.get_mergers();
  const auto holder =
      std::ranges::find(mergers, partner, [](const NodeStatus& merger) { return merger.node.incarnation; });
  STORYLOG_CHECK(holder != mergers.end(), "the partner for file={:016x} is not listed", file);
  const auto on_reply = [this, file, start_time = tiers_.get_monotonic_time()](const Result<VerifiedUpload>& verified) {
    if (!verified) return check_object(file, true);
    STORYLOG_COVER("merger.upload_verified_by_partner");
    handle_check(file, start_time, verified, true);
  };
  tiers_.get_rpc_client().call(holder->node.address, VerifyUploadRequest{file}, kMergerCallTimeout, on_reply);
}

void UploadVerifier::enqueue_verification(const VerifyUploadRequest& request,
                                          const Responder<VerifiedUpload>& responder) {
  const UploadCopy* copy = tiers_.local_files.find_upload_copy(request.file);
  if (copy == nullptr ||
      copy->grace_start + tiers_.options.archive_grace > tiers_.get_monotonic_time() + kMaxPartnerWait)
    return responder.send_error(make_error(ErrorCode::kUnavailable, "no read of file={:016x} is due", request.file));
  waiting_partners_.insert_or_assign(request.file, responder);
}

void UploadVerifier::check_object(SegmentFileId file, bool reads_content) {
  tiers_.local_files.get_upload_size(file, [=, this](const Result<uint64_t>& size_bytes) {
    if (!size_bytes) return finish_check(file, size_bytes.error().code == ErrorCode::kDataLoss);
    const ArchiveObject object{file, make_archive_key(file), *size_bytes};
    std::optional<Responder<VerifiedUpload>> responder;
    if (reads_content && waiting_partners_.contains(file)) responder = waiting_partners_.extract(file).mapped();
    tiers_.archive.run_maintenance_job<VerifiedUpload>(
        [=](ObjectStore& store) { return verify_upload(store, object, reads_content); },
        [=, this, start_time = tiers_.get_monotonic_time()](const Result<VerifiedUpload>& verified) {
          if (responder) responder->send_result(verified);
          handle_check(file, start_time, verified, reads_content);
        });
  });
}

void UploadVerifier::handle_check(SegmentFileId file, MonotonicTime start_time, const Result<VerifiedUpload>& verified,
                                  bool reads_content) {
  UploadCopy& copy = *tiers_.local_files.find_upload_copy(file);
  if (!verified) {
    suspend_grace_period(copy, copy.checked_at, tiers_.get_monotonic_time());
    const bool is_lost = verified.error().code == ErrorCode::kDataLoss;
    copy.is_suspect |= reads_content;
    if (!is_lost && ++copy.failure_count < kMaxFailureCount) return finish_check(file);
    copy.grace_start = tiers_.get_monotonic_time();
    return load_copy(file, &UploadVerifier::restore_object);
  }
  copy.failure_count = 0;
  if (!reads_content) return finish_check(file);
  copy.is_suspect = false;
  copy.is_blocked = false;
  // A successor may be newer than the period. Its key is written only once, so it identifies the upload.
  const bool is_other_object = std::exchange(copy.successor_key, verified->successor_key) != verified->successor_key;
  if (is_other_object || !copy.uploaders.empty()) copy.grace_start = tiers_.get_monotonic_time();
  if (start_time - copy.grace_start < tiers_.options.archive_grace) return finish_check(file);
  STORYLOG_COVER("merger.upload_confirmed");
  confirmation_times_[file] = tiers_.get_monotonic_time();
  finish_check(file, true);
}

void UploadVerifier::load_copy(SegmentFileId file, void (UploadVerifier::*handler)(const EncodedFile&)) {
  tiers_.local_files.read_upload_copy(file, [=, this](const Result<EncodedFile>& copy) {
    if (copy) return (this->*handler)(*copy);
    STORYLOG_LOG(kError, "cannot read the upload copy of {}: {}", make_archive_key(file), copy.error());
    finish_check(file, copy.error().code == ErrorCode::kDataLoss);
  });
}

void UploadVerifier::accept_copy(const EncodedFile& file) {
  UploadCopy& copy = *tiers_.local_files.find_upload_copy(file.table.file);
  copy.is_verified = true;
  for (const NodeStatus& merger : tiers_.directory.get_mergers())
    copy.uploaders[merger.node.disk] = tiers_.get_monotonic_time();
  has_merger_on_other_machine() ? finish_check(file.table.file) : check_publication(file);
}

void UploadVerifier::check_publication(const EncodedFile& file) {
  check_published(tiers_, file.table.entries, [this, id = file.table.file](const Result<bool>& is_published) {
    UploadCopy& copy = *tiers_.local_files.find_upload_copy(id);
    copy.may_be_published = !is_published || *is_published;
    copy.publication_check_time =
        is_published ? MonotonicTime::max() : tiers_.get_monotonic_time() + kPublicationRetryInterval;
    finish_check(id);
  });
}

void UploadVerifier::restore_object(const EncodedFile& file) {
  const SegmentFileId id = file.table.file;
  const auto on_checked = [=, this](const Result<bool>& is_obsolete) {
    // If that is unknown, the upload is harmless: the collector deletes an obsolete object again.
    if (!is_obsolete || !*is_obsolete) return announce_upload(file);
    tiers_.mirror_barrier.wait_until_mirrored([=, this] {
      tiers_.archive.delete_object({id, make_archive_key(id)},
                                   [=, this](const Result<void>& deleted) { finish_check(id, deleted.has_value()); });
    });
  };
  // The collector of another merger may have deleted the object on the evidence of newer records.
  tiers_.catalog.read_records(list_stories(file.table.entries), Freshness::kCurrent, [=, this](const CatalogRecords&) {
    check_obsolete(tiers_, file.table.entries, on_checked);
  });
}

void UploadVerifier::announce_upload(const EncodedFile& file) {
  const SegmentFileId id = file.table.file;
  uploading_files_.insert(id);
  tiers_.local_files.find_upload_copy(id)->uploaders[tiers_.self.disk] = tiers_.get_monotonic_time();
  tiers_.replicator.send_upload_copies(file, [=, this](const Result<std::vector<DiskId>>& holders) {
    const auto is_on_other_machine = [this](DiskId disk) {
      const NodeStatus* merger = tiers_.directory.find_merger(disk);
      return merger != nullptr && !is_same_machine(merger->node, tiers_.self);
    };
    UploadCopy& copy = *tiers_.local_files.find_upload_copy(id);
    copy.is_blocked = has_merger_on_other_machine() && !(holders && std::ranges::any_of(*holders, is_on_other_machine));
    copy.is_blocked ? finish_check(id) : upload_object(file);
  });
}

void UploadVerifier::upload_object(const EncodedFile& file) {
  tiers_.archive.restore_file(file, [this, id = file.table.file](const Result<void>& restored) {
    // Even an upload that reports an error may have replaced the object.
    UploadCopy& copy = *tiers_.local_files.find_upload_copy(id);
    copy.grace_start = tiers_.get_monotonic_time();
    if (!restored) return finish_check(id);
    STORYLOG_COVER("merger.object_restored");
    STORYLOG_LOG(kWarning, "archive object {} was missing or unreadable, and was uploaded again", make_archive_key(id));
    copy.failure_count = 0;
    finish_check(id);
  });
}

void UploadVerifier::replicate_copy(const EncodedFile& file) {
  tiers_.replicator.send_upload_copies(
      file, [this, id = file.table.file, hands_over = must_hand_over()](const Result<std::vector<DiskId>>& holders) {
        finish_check(id, hands_over && holders && can_replace_own_copy(*holders));
      });
}

void UploadVerifier::finish_check(SegmentFileId file, bool removes_copy) {
  STORYLOG_CHECK(running_checks_.erase(file) == 1, "file={:016x} has no running check", file);
  uploading_files_.erase(file);
  tiers_.local_files.find_upload_copy(file)->checked_at = tiers_.get_monotonic_time();
  if (removes_copy) {
    tiers_.local_files.remove_upload_copy(file);
    waiting_partners_.erase(file);
  }
  tiers_.runtime.post_task([this] { start_checks(); });
}

}  // namespace storylog
