#include "merger/maintenance/archive_scrubber.h"

#include <numeric>

#include "core/logging.h"
#include "merger/catalog/expiry.h"
#include "merger/files/segment_streaming.h"
#include "merger/ids/id_notifier.h"
#include "merger/maintenance/scrub_pace.h"
#include "metadata/keys.h"
#include "runtime/files.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr Duration kMinCheckInterval = 50ms;
constexpr double kUrgentBytesPerSecond = 8 * kMiB;
constexpr Duration kIdleInterval = 500ms;
constexpr Duration kFirstPassDelay = 10s;
constexpr Duration kRecheckInterval = 2s;
constexpr Duration kSaveInterval = 1min;
constexpr int kMaxFailureCount = 3;  // The failure is then reported.
constexpr size_t kMaxLossCount = 1000;
constexpr size_t kMaxReportedObjectCount = 20;
constexpr size_t kMaxReportedRangeCount = 20;  // Of each object.

bool is_same_entry(const SegmentFileEntry& entry, const LostEntry& loss) {
  return loss.entry.story == entry.story && loss.entry.extent == entry.extent;
}

std::string describe_file(const Extent& extent) {
  return extent.is_archived() ? "archive object " + make_archive_key(extent)
                              : fmt::format("both copies of merged file {:016x}", extent.file);
}

}  // namespace

ArchiveScrubber::ArchiveScrubber(Tiers& tiers, ArchiveCollector& collector)
    : tiers_(tiers),
      collector_(collector),
      state_path_(tiers.data_directory + "/archive_scrub"),
      next_pass_time_(tiers.get_monotonic_time() + std::min(kFirstPassDelay, tiers.options.scrub_interval)),
      next_save_time_(tiers.get_monotonic_time() + kSaveInterval),
      timer_(tiers.runtime.create_timer()),
      save_pool_(tiers.runtime.create_worker_pool("scrub-state", 1)) {
  const Result<std::string> sealed = read_file(tiers.runtime.get_file_system(), state_path_);
  Result<ArchiveScrubState> saved = sealed ? unseal_record<ArchiveScrubState>(*sealed) : sealed.error();
  if (saved) state_ = std::move(*saved);
  tiers.health->add_check(std::bind_front(&ArchiveScrubber::report_problems, this));
  tiers.server.register_handler<TransferLossesRequest>(std::bind_front(&ArchiveScrubber::accept_losses, this));
  finish_check();
}

void ArchiveScrubber::inspect_position(StoryId story, Timestamp timestamp) {
  const auto is_equivalent = [&](const Check& check) { return check.story == story && check.start == timestamp; };
  if (urgent_checks_.size() >= kMaxLossCount || std::ranges::any_of(urgent_checks_, is_equivalent)) return;
  urgent_checks_.push_back({story, timestamp, timestamp + 1ns});
}

bool ArchiveScrubber::has_untransferred_losses() const {
  return !std::ranges::equal(state_.losses, transferred_losses_, is_same_entry, &LostEntry::entry) &&
         !state_.losses.empty();
}

void ArchiveScrubber::transfer_losses() {
  if (!tiers_.directory.is_draining(tiers_.self.disk)) return transferred_losses_.clear();
  if (is_transferring_ || !has_untransferred_losses()) return;
  const std::vector<const NodeRecord*> mergers = tiers_.directory.list_available_mergers(MergerOperation::kStore);
  if (mergers.empty()) return;
  is_transferring_ = true;
  TransferLossesRequest request;
  request.losses.reserve(state_.losses.size());
  for (const auto& [entry, path] : state_.losses) request.losses.push_back({entry.story, entry.extent, path});
  tiers_.get_rpc_client().call(mergers[tiers_.runtime.generate_random() % mergers.size()]->address, request,
                               kMergerCallTimeout, [this, losses = state_.losses](const Result<EmptyReply>& reply) {
                                 is_transferring_ = false;
                                 if (reply) transferred_losses_ = losses;
                               });
}

void ArchiveScrubber::accept_losses(const TransferLossesRequest& request, const Responder<EmptyReply>& responder) {
  if (tiers_.directory.is_leaving()) return responder.send_error({ErrorCode::kUnavailable, "the merger is draining"});
  for (const auto& [story, extent, path] : request.losses) {
    const LostEntry loss{{story, extent}, path};
    if (state_.losses.size() >= kMaxLossCount) break;
    if (std::ranges::any_of(state_.losses, std::bind_front(is_same_entry, loss.entry))) continue;
    state_.losses.push_back(loss);
    has_new_losses_ = true;
  }
  if (has_new_losses_) save_state();
  responder.send_reply({});
}

void ArchiveScrubber::run_next_check() {
  transfer_losses();
  const MonotonicTime now = tiers_.get_monotonic_time();
  if (has_new_losses_ || (has_new_position_ && now >= next_save_time_)) save_state();
  // Readers of a lost range keep adding urgent checks, which must not delay the end of a report.
  if (std::ranges::any_of(urgent_checks_, &Check::is_recheck)) next_recheck_time_ = now + kRecheckInterval;
  if (now >= next_recheck_time_) {
    next_recheck_time_ = now + kRecheckInterval;
    for (const auto& [entry, path] : state_.losses)
      urgent_checks_.push_front({entry.story, {}, {}, entry.extent, 0, {}, true});
    for (const auto& [entry, cause] : read_failures_)
      urgent_checks_.push_front({entry.story, {}, {}, entry.extent, kMaxFailureCount - 1, {}, true});
  }
  const bool can_read =
      (!tiers_.archive.is_configured() || tiers_.archive.get_status()) && tiers_.directory.is_live(tiers_.self.disk);
  if (can_read && pass_checks_.empty() && now >= next_pass_time_) return start_pass();
  const Duration pass_delay = pass_checks_.empty() ? kIdleInterval : next_pass_check_time_ - now;
  is_turn_of_pass_ = pass_delay <= 0s && (urgent_checks_.empty() || !is_turn_of_pass_);
  Checks& queue = is_turn_of_pass_ ? pass_checks_ : urgent_checks_;
  if (!can_read || queue.empty())
    return timer_->start(can_read ? std::min(pass_delay, kIdleInterval) : kIdleInterval, [this] { run_next_check(); });
  check_start_time_ = now;
  const Check check = std::move(queue.front());
  queue.pop_front();
  if (is_turn_of_pass_) {
    state_.story = check.story;
    state_.verified_through = check.extent ? check.extent->start : check.start;
    has_new_position_ = true;
    if (check.extent && check.extent->level == 0 && check.failure_count == 0)
      next_pass_check_time_ = now + compute_scrub_delay(check.time_budget, check.extent->bytes.size_bytes);
  }
  run_check(check, queue);
}

void ArchiveScrubber::start_pass() {
  check_start_time_ = tiers_.get_monotonic_time();
  tiers_.metadata.list_keys(std::string(kStoryPathPrefix), [this](const Result<KeyListing>& listing) {
    next_pass_time_ = tiers_.get_monotonic_time() + kFirstPassDelay;
    if (!listing) return finish_check();
    std::set<StoryId> stories;
    for (const KeyValue& entry : listing->entries) {
      const StoryId story = parse_story_id_suffix(entry.key);
      if (tiers_.directory.is_first_in_rank(story)) stories.insert(story);
    }
    tiers_.catalog.read_records(stories, Freshness::kCurrent,
                                std::bind_front(&ArchiveScrubber::plan_pass, this, stories));
  });
}

// The first pass after a restart continues at the saved position, and wraps around.
void ArchiveScrubber::plan_pass(const std::set<StoryId>& stories, const CatalogRecords& records) {
  check_id_holders(tiers_, records);
  if (!std::exchange(is_first_pass_, false)) state_.story = {};
  Checks earlier_checks;
  for (const StoryId story : stories) {
    const Timestamp split = story == state_.story ? state_.verified_through : Timestamp();
    (story < state_.story ? earlier_checks : pass_checks_).push_back({story, split});
    if (split != Timestamp()) earlier_checks.push_back({story, {}, split});
  }
  pass_checks_.insert(pass_checks_.end(), earlier_checks.begin(), earlier_checks.end());
  std::vector<double> weights(pass_checks_.size());
  std::ranges::transform(pass_checks_, weights.begin(), [&](const Check& check) {
    if (!records.contains(check.story)) return 0.0;
    const std::vector<double> sizes = estimate_scrubbed_bytes(records.at(check.story)->extents, check.start, check.end);
    return std::accumulate(sizes.begin(), sizes.end(), 0.0);
  });
  const Duration configured_interval = tiers_.options.scrub_interval;
  const std::vector<Duration> time_budgets = divide_duration(get_max_pass_duration(configured_interval), weights);
  for (size_t index = 0; index < weights.size(); ++index) pass_checks_[index].time_budget = time_budgets[index];
  next_pass_time_ = tiers_.get_monotonic_time() + get_min_pass_interval(configured_interval);
  finish_check();
}

void ArchiveScrubber::run_check(const Check& check, Checks& queue) {
  if (!check.extent) {
    return tiers_.catalog.read_record(check.story, Freshness::kCurrent,
                                      [=, this, &queue](const Result<CatalogRecordPointer>& record) {
                                        if (record) expand_check(check, (*record)->extents, queue);
                                        handle_result(check, record ? Result<void>() : record.error(), queue);
                                      });
  }
  const Extent& extent = *check.extent;
  if (extent.level > 0) {
    return tiers_.fetcher.fetch_manifest(check.story, extent, [=, this, &queue](const Result<Manifest>& manifest) {
      if (manifest) expand_check(check, manifest->extents, queue);
      handle_result(check, manifest ? Result<void>() : manifest.error(), queue);
    });
  }
  verify_stored_segment(tiers_, check.story, extent,
                        [=, this, &queue](const Result<void>& verified) { handle_result(check, verified, queue); });
}

void ArchiveScrubber::expand_check(const Check& check, const std::vector<Extent>& extents, Checks& queue) {
  const CatalogRecordPointer record = tiers_.catalog.find_cached_record(check.story);
  const Timestamp start = std::max(check.start, record ? record->expired_through : Timestamp());
  const std::vector<Duration> time_budgets =
      divide_duration(check.time_budget, estimate_scrubbed_bytes(extents, start, check.end));
  for (size_t index = extents.size(); index-- > 0;) {
    const Extent& extent = extents[index];
    if (extent.file && extent.end > start && extent.start < check.end) {
      queue.push_front({check.story, start, check.end, extent, 0, time_budgets[index]});
    }
  }
}

void ArchiveScrubber::handle_result(Check check, const Result<void>& result, Checks& queue) {
  const bool is_lost = !result && check.extent && result.error().code == ErrorCode::kDataLoss;
  if (!result && !is_lost && ++check.failure_count < kMaxFailureCount) {
    queue.push_front(check);
    return timer_->start(kIdleInterval, [this] { run_next_check(); });
  }
  if (!check.extent) {
    if (result) return finish_check();
    STORYLOG_LOG(kWarning, "cannot scrub story {}, so the pass will be repeated: {}", check.story, result.error());
    next_pass_time_ = std::min(next_pass_time_, tiers_.get_monotonic_time() + kFirstPassDelay);
    return finish_check();
  }
  const SegmentFileEntry entry{check.story, *check.extent};
  if (!result) return review_failure(entry, result.error());
  set_read_failure(entry, "");
  if (remove_loss(entry)) STORYLOG_LOG(kInfo, "a range is readable again in {}", describe_file(entry.extent));
  finish_check(entry.extent.bytes.size_bytes);
}

// The collector cannot read the table of a lost object, so nothing else applies the expiry of its entries.
void ArchiveScrubber::review_failure(const SegmentFileEntry& entry, const Error& cause) {
  const auto on_checked = [this, entry, cause](const Result<SegmentState>& state) {
    if (!state) {  // The file may have been moved or deleted on purpose. The check is repeated.
      set_read_failure(entry, "cannot read the catalog: " + state.error().message);
      return finish_check(entry.extent.bytes.size_bytes);
    }
    const bool is_obsolete = *state != SegmentState::kLive;  // It was published, so it is not pending.
    if (!is_obsolete && cause.code == ErrorCode::kDataLoss) return add_loss(entry);
    set_read_failure(entry, is_obsolete ? "" : cause.message);
    if (is_obsolete && remove_loss(entry) && entry.extent.is_archived() && !entry.extent.is_pack())
      collector_.collect_lost_file(entry.extent.file);
    finish_check(entry.extent.bytes.size_bytes);
  };
  apply_expiry(tiers_, {entry},
               [=, this](const Retentions& /*retentions*/) { read_entry_state(tiers_, entry, on_checked); });
}

void ArchiveScrubber::add_loss(const SegmentFileEntry& entry) {
  const SegmentFileId file = entry.extent.file;
  const uint64_t size_bytes = entry.extent.bytes.size_bytes;
  if (state_.losses.size() >= kMaxLossCount ||
      std::ranges::any_of(state_.losses, std::bind_front(is_same_entry, entry))) {
    set_read_failure(entry, "");
    return finish_check(size_bytes);
  }
  // The object's other ranges are probably lost too.
  const auto on_summary = [=, this](const Result<FileSummary>& summary) {
    for (size_t index = 0; summary && index < std::min(summary->entries.size(), kMaxLossCount); ++index) {
      const SegmentFileEntry& other = summary->entries[index];
      if (other.extent != entry.extent)
        urgent_checks_.push_back({other.story, other.extent.end - 1ns, other.extent.end});
    }
    finish_check(size_bytes);
  };
  const auto on_path = [=, this](const Result<StoredRecord<StoryPathRecord>>& stored) {
    const std::string path = stored && stored->record ? stored->record->path : fmt::format("{}", entry.story);
    const bool is_known_object =
        std::ranges::any_of(state_.losses, [&](const LostEntry& loss) { return loss.entry.extent.file == file; });
    state_.losses.push_back({entry, path});
    set_read_failure(entry, "");
    has_new_losses_ = true;
    STORYLOG_LOG(kError, "found {} missing or damaged: story {:?} has lost [{}, {})", describe_file(entry.extent), path,
                 entry.extent.empty_through, entry.extent.end);
    is_known_object || !entry.extent.is_archived() || entry.extent.is_pack()
        ? finish_check(size_bytes)
        : tiers_.archive.read_summary(entry.extent, on_summary);
  };
  read_record<StoryPathRecord>(tiers_.metadata, make_story_path_key(entry.story), on_path);
}

bool ArchiveScrubber::remove_loss(const SegmentFileEntry& entry) {
  const bool was_lost = std::erase_if(state_.losses, std::bind_front(is_same_entry, entry)) > 0;
  has_new_losses_ |= was_lost;
  return was_lost;
}

void ArchiveScrubber::set_read_failure(const SegmentFileEntry& entry, const std::string& cause) {
  const size_t erased_count = std::erase_if(read_failures_, [&](const ReadFailure& failure) {
    return failure.entry.story == entry.story && failure.entry.extent == entry.extent;
  });
  if (cause.empty() || read_failures_.size() >= kMaxLossCount) return;
  if (erased_count == 0) STORYLOG_LOG(kWarning, "cannot verify {}: {}", describe_file(entry.extent), cause);
  read_failures_.push_back({entry, cause});
}

void ArchiveScrubber::finish_check(uint64_t read_bytes) {
  const auto urgent_bytes = static_cast<double>(is_turn_of_pass_ ? 0 : read_bytes);
  const auto transfer_time = std::chrono::round<Duration>(1s * (urgent_bytes / kUrgentBytesPerSecond));
  const MonotonicTime next_check_time = check_start_time_ + std::max(kMinCheckInterval, transfer_time);
  timer_->start(std::max(0ns, next_check_time - tiers_.get_monotonic_time()), [this] { run_next_check(); });
}

void ArchiveScrubber::save_state() {
  if (std::exchange(is_saving_, true)) return;
  has_new_losses_ = has_new_position_ = false;
  next_save_time_ = tiers_.get_monotonic_time() + kSaveInterval;
  save_pool_->compute_result(
      [this, sealed = seal_record(state_)] {
        return write_file_atomically(tiers_.runtime.get_file_system(), state_path_, sealed);
      },
      [this](const Result<void>& saved) {
        is_saving_ = false;
        has_new_position_ |= !saved;
      });
}

std::vector<LostArchiveRange> ArchiveScrubber::list_lost_ranges() const {
  std::vector<LostArchiveRange> ranges;
  ranges.reserve(state_.losses.size());
  for (const auto& [entry, path] : state_.losses) {
    if (entry.extent.is_archived())
      ranges.push_back({make_archive_key(entry.extent), path, entry.extent.empty_through, entry.extent.end});
  }
  return ranges;
}

void ArchiveScrubber::report_problems(Problems& problems) const {
  if (!read_failures_.empty()) {
    const auto& [entry, cause] = read_failures_.back();
    problems.push_back(fmt::format("cannot verify {} ranges, such as one in {}: {}", read_failures_.size(),
                                   describe_file(entry.extent), cause));
  }
  std::map<std::string, std::vector<std::string>> ranges_by_object;
  for (const auto& [entry, path] : state_.losses) {
    ranges_by_object[describe_file(entry.extent)].push_back(
        fmt::format("{} [{}, {})", path, entry.extent.empty_through, entry.extent.end));
  }
  if (!std::ranges::all_of(state_.losses, [](const LostEntry& loss) { return loss.entry.extent.is_archived(); })) {
    problems.emplace_back(
        "reports lost merged files; restore a holder's disk or, to go on without them, run `storylog story "
        "accept-loss` for each of their stories");
  }
  size_t reported_count = 0;
  for (auto& [description, ranges] : ranges_by_object) {
    if (reported_count++ == kMaxReportedObjectCount) {
      return problems.push_back(
          fmt::format("has found {} more lost files; `storylog archive verify` lists those of the archive",
                      ranges_by_object.size() - kMaxReportedObjectCount));
    }
    if (const size_t range_count = ranges.size(); range_count > kMaxReportedRangeCount) {
      ranges.resize(kMaxReportedRangeCount);
      ranges.push_back(fmt::format("and {} more", range_count - kMaxReportedRangeCount));
    }
    problems.push_back(fmt::format("has found {} missing or damaged; lost: {}", description, fmt::join(ranges, ", ")));
  }
}

}  // namespace storylog
