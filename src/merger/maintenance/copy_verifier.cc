#include "merger/maintenance/copy_verifier.h"

#include "metadata/placement.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

// The two holders of a file receive and discard it at slightly different times.
constexpr Duration kRepeatDelay = 100ms;
// Below the time for which a coordinator waits for a node's health report.
constexpr Duration kHolderCheckTimeout = 600ms;
constexpr size_t kConcurrentVerificationCount = 4;

}  // namespace

struct CopyVerifier::HolderCheck {
  std::map<DiskId, std::vector<SegmentFileId>> files_by_holder;
  size_t unconfirmed_file_count = 0;
  size_t single_domain_file_count = 0;
  bool is_reported = false;
};

CopyVerifier::CopyVerifier(Tiers& tiers)
    : tiers_(tiers),
      scrub_timer_(tiers.runtime, 250ms, [this] { scrub_next_file(); }),
      check_timer_(tiers.runtime, kMergerCallTimeout, [this] {
        verify_files();
        check_holders([](const Problems&) {});
      }) {
  tiers.health->add_asynchronous_check(std::bind_front(&CopyVerifier::check_directory, this));
  tiers.health->add_asynchronous_check(std::bind_front(&CopyVerifier::check_holders, this));
  verify_files();
}

void CopyVerifier::verify_file(SegmentFileId id, const Task& on_done) {
  tiers_.local_files.verify_file(id, [this, id, on_done](const Result<SegmentFileTable>& table) {
    if (!table) tiers_.local_files.mark_degraded(id, table.error().message);
    if (LocalFile* file = tiers_.local_files.find_file(id)) file->is_verified = table.has_value();
    on_done();
  });
}

void CopyVerifier::scrub_next_file() {
  const auto& files = tiers_.local_files.get_files();
  if (is_scrubbing_ || files.empty()) return;
  const auto oldest = std::ranges::min_element(files, {}, [](const auto& entry) { return entry.second.scrubbed_at; });
  if (tiers_.get_monotonic_time() - oldest->second.scrubbed_at < tiers_.options.get_local_scrub_interval()) return;
  tiers_.local_files.find_file(oldest->first)->scrubbed_at = tiers_.get_monotonic_time();
  is_scrubbing_ = true;
  verify_file(oldest->first, [this] { is_scrubbing_ = false; });
}

void CopyVerifier::verify_files() {
  if (std::exchange(is_verifying_, true)) return;
  std::vector<SegmentFileId> files;
  for (const auto& [id, file] : tiers_.local_files.get_files()) {
    if (!file.is_verified && !file.is_degraded) files.push_back(id);
  }
  const auto verify_next = [this, files](size_t index, const Task& on_done) { verify_file(files[index], on_done); };
  run_concurrent_loop(tiers_.runtime, files.size(), kConcurrentVerificationCount, verify_next,
                      [this] { is_verifying_ = false; });
}

void CopyVerifier::check_directory(const HealthChecks::ProblemsCallback& callback) {
  std::vector<SegmentFileId> expected_files;
  for (const auto& [id, file] : tiers_.local_files.get_files()) expected_files.push_back(id);
  tiers_.local_files.list_stored_files([this, expected_files = std::move(expected_files),
                                        callback](const Result<std::vector<SegmentFileId>>& stored_files) {
    if (!stored_files) return callback({"cannot list its files: " + stored_files.error().message});
    for (const SegmentFileId id : expected_files) {
      if (!std::ranges::binary_search(*stored_files, id)) tiers_.local_files.mark_degraded(id, "it was deleted");
    }
    callback({});
  });
}

void CopyVerifier::check_holders(const HealthChecks::ProblemsCallback& callback) {
  const auto check = std::make_shared<HolderCheck>();
  for (const auto& [id, file] : tiers_.local_files.get_files()) {
    for (const DiskId disk : file.table.holders) {
      if (disk != tiers_.self.disk && !file.is_degraded) check->files_by_holder[disk].push_back(id);
    }
  }
  const auto ask_next_holder = [this, check](size_t index, const Task& on_done) {
    auto& [disk, files] = *std::next(check->files_by_holder.begin(), static_cast<ptrdiff_t>(index));
    ask_holder(check, disk, std::move(files), false, on_done);
  };
  const size_t holder_count = check->files_by_holder.size();
  run_concurrent_loop(tiers_.runtime, holder_count, holder_count + 1, ask_next_holder, [this, check, callback] {
    if (!std::exchange(check->is_reported, true)) callback(list_problems(*check));
  });
  if (holder_count == 0) return;
  // A shorter timeout of the calls would also close a slow connection, which file transfers share.
  tiers_.session.schedule_task(kHolderCheckTimeout, [this, check, callback] {
    if (std::exchange(check->is_reported, true)) return;
    Problems problems = list_problems(*check);
    problems.push_back(fmt::format("has files whose other holder did not answer within {}", kHolderCheckTimeout));
    callback(std::move(problems));
  });
}

void CopyVerifier::ask_holder(const std::shared_ptr<HolderCheck>& check, DiskId disk, std::vector<SegmentFileId> files,
                              bool is_repeat, const Task& on_done) {
  const size_t file_count = files.size();
  if (!tiers_.directory.is_live(disk)) {
    check->unconfirmed_file_count += file_count;
    return on_done();
  }
  const NodeRecord& holder = tiers_.directory.find_merger(disk)->node;
  const auto on_reply = [=, this, name = holder.name](const Result<FindMissingFilesReply>& reply) {
    if (reply && !is_repeat &&
        share_failure_domain(tiers_.directory.get_failure_domain(), reply->machine, get_machine_id(tiers_.self)))
      check->single_domain_file_count += file_count;
    if (!reply) {
      check->unconfirmed_file_count += file_count;
    } else if (is_repeat) {
      for (const SegmentFileId id : reply->files)
        tiers_.local_files.mark_degraded(id, fmt::format("{} lacks it", name));
    } else if (!reply->files.empty()) {
      tiers_.session.schedule_task(kRepeatDelay, [=, this] { ask_holder(check, disk, reply->files, true, on_done); });
      return;
    }
    on_done();
  };
  tiers_.get_rpc_client().call(holder.address, FindMissingFilesRequest{std::move(files), disk}, kMergerCallTimeout,
                               on_reply);
}

Problems CopyVerifier::list_problems(const HolderCheck& check) const {
  size_t lacking_count = check.unconfirmed_file_count;
  size_t unverified_count = 0;
  for (const auto& [id, file] : tiers_.local_files.get_files()) {
    if (file.is_degraded) {
      ++lacking_count;
    } else if (!file.is_verified) {
      ++unverified_count;
    }
  }
  Problems problems;
  if (lacking_count > 0) problems.push_back(fmt::format("has {} files that lack a second copy", lacking_count));
  if (check.single_domain_file_count > 0) {
    const bool has_zones = tiers_.directory.get_failure_domain() == FailureDomain::kZone;
    problems.push_back(fmt::format("has {} files whose copies are {}", check.single_domain_file_count,
                                   has_zones ? "in one zone" : "on one machine"));
  }
  if (unverified_count > 0) problems.push_back(fmt::format("has {} files to verify since its start", unverified_count));
  return problems;
}

}  // namespace storylog
