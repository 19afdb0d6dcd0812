#include "merger/ids/id_maintainer.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/catalog/catalog_storage.h"
#include "merger/catalog/expiry.h"
#include "merger/ids/id_notifier.h"
#include "metadata/id_holders.h"
#include "metadata/keys.h"
#include "runtime/concurrent_loop.h"
#include "runtime/post_result.h"

namespace storylog {
namespace {

constexpr size_t kConcurrency = 4;
constexpr Duration kRetryDelay = 1s;
// A busy story's index is always a little behind its catalog record.
constexpr Duration kMinReportedDuration = 5s;

}  // namespace

IdMaintainer::IdMaintainer(Tiers& tiers, IdIndex& index, IdIndexer& indexer)
    : tiers_(tiers), index_(index), indexer_(indexer), repairs_(kConcurrency), timer_(tiers.runtime, 500ms, [this] {
        run_maintenance();
      }) {
  tiers.health->add_check(std::bind_front(&IdMaintainer::report_problems, this));
}

void IdMaintainer::run_maintenance() {
  if (!tiers_.directory.is_live(tiers_.self.disk)) return;
  const MonotonicTime now = tiers_.get_monotonic_time();
  const auto get_disk = [](const NodeStatus& merger) { return merger.node.disk; };
  const std::vector<NodeStatus> previous = std::exchange(eligible_holders_, list_eligible_id_holders(tiers_));
  if (!std::ranges::equal(previous, eligible_holders_, {}, get_disk, get_disk)) next_sweep_time_ = now;
  if (now >= next_sweep_time_ && !std::exchange(is_sweeping_, true)) {
    next_sweep_time_ = now + tiers_.options.get_local_scrub_interval();
    tiers_.metadata.list_keys(std::string(kStoryPathPrefix), [this](const Result<KeyListing>& story_paths) {
      story_paths ? sweep_stories(*story_paths) : finish_sweep(story_paths.error());
    });
  }
  if (now >= next_review_time_) review_files();
  for (const StoryId story : index_.take_failed_stories()) schedule_repair(story);
  for (const auto& [story, repair] : pending_repairs_)
    repairs_.join_request(story, std::bind_front(&IdMaintainer::start_repair, this, story), {});
}

// Reads the catalog records of the stories that have files here, or whose first slice this merger holds. Such a merger
// notifies the holders of the other slices.
void IdMaintainer::sweep_stories(const KeyListing& story_paths) {
  std::set<StoryId> stories = index_.list_stories();
  for (const KeyValue& entry : story_paths.entries) stories.insert(parse_story_id_suffix(entry.key));
  run_operations(
      tiers_.runtime, stories.size(), kConcurrency,
      [this, list = std::vector(stories.begin(), stories.end())](size_t index, const Callback<void>& callback) {
        check_story(list[index], callback);
      },
      std::bind_front(&IdMaintainer::finish_sweep, this));
}

void IdMaintainer::finish_sweep(const Result<void>& result) {
  is_sweeping_ = false;
  if (!result) next_sweep_time_ = std::min(next_sweep_time_, tiers_.get_monotonic_time() + 5 * kRetryDelay);
}

void IdMaintainer::check_story(StoryId story, const Callback<void>& callback) {
  if (index_.list_slices(story).empty() && !is_holder({story}))
    return post_result(tiers_.runtime, callback, Result<void>());
  tiers_.catalog.read_record(story, Freshness::kCurrent, [=, this](const Result<CatalogRecordPointer>& record) {
    if (!record) return callback(record.error());
    index_.apply_record(story, **record);
    if (lacks_ids(story, **record)) schedule_repair(story, *record);
    review_slices(story);
    if ((*record)->id_slice_bits > 0 && is_holder({story})) notify_id_holders(tiers_, {{story, *record}}, [] {});
    callback({});
  });
}

// Reads only the catalog records of the stories whose oldest file is due to expire.
void IdMaintainer::review_files() {
  next_review_time_ = MonotonicTime::max();
  std::vector<SegmentFileEntry> oldest_files;
  for (const StoryId story : index_.list_stories()) {
    for (const IdSlice slice : index_.list_slices(story))
      oldest_files.push_back({story, {.end = index_.get_state(slice).id_files.front()->range.end}});
  }
  apply_expiry(tiers_, oldest_files, [this](const Retentions& /*retentions*/) {
    next_review_time_ = tiers_.get_monotonic_time() + tiers_.options.collect_interval;
    for (const StoryId story : index_.list_stories()) {
      if (const CatalogRecordPointer record = tiers_.catalog.find_cached_record(story))
        index_.apply_record(story, *record);
      review_slices(story);
    }
  });
}

void IdMaintainer::review_slices(StoryId story) {
  if (plan_slice_bits(story) > index_.get_state({story}).story_slice_bits || !list_foreign_slices(story).empty())
    schedule_repair(story);
}

void IdMaintainer::schedule_repair(StoryId story, const CatalogRecordPointer& record) {
  PendingRepair& repair = pending_repairs_[story];
  if (repair.first_record) return;
  repair.start_time = tiers_.get_monotonic_time();
  repair.first_record = record;
}

void IdMaintainer::start_repair(StoryId story, const Callback<void>& on_done) {
  const auto on_repaired = [=, this](const Result<void>& repaired) {
    if (repaired) {
      pending_repairs_.erase(story);
      return on_done({});
    }
    pending_repairs_.at(story).last_error = repaired.error();
    tiers_.session.schedule_task(kRetryDelay, [on_done] { on_done({}); });
  };
  tiers_.catalog.read_record(story, Freshness::kCurrent, [=, this](const Result<CatalogRecordPointer>& record) {
    record ? repair_story(story, *record, on_repaired) : on_repaired(record.error());
  });
}

void IdMaintainer::repair_story(StoryId story, const CatalogRecordPointer& record, const Callback<void>& callback) {
  index_.apply_record(story, *record);
  schedule_repair(story, record);
  const std::vector<IdSlice> slices = list_held_slices(story, record->id_slice_bits);
  const auto extend_slice = [=, this](size_t index, const Callback<void>& on_extended) {
    indexer_.extend_index(slices[index], record->merged_through, MonotonicTime::max(), on_extended);
  };
  run_operations(tiers_.runtime, slices.size(), SIZE_MAX, extend_slice, [=, this](const Result<void>& extended) {
    if (!extended) return callback(extended);
    plan_slice_bits(story) > record->id_slice_bits ? divide_story(story, record, callback)
                                                   : hand_over_slices(story, record, callback);
  });
}

void IdMaintainer::hand_over_slices(StoryId story, const CatalogRecordPointer& record, const Callback<void>& callback) {
  const std::vector<IdSlice> slices = list_foreign_slices(story);
  notify_id_holders(tiers_, slices, {{story, record}}, [=, this](const IndexIdsReply& reply) {
    if (!reply.is_complete || slices != list_foreign_slices(story))
      return callback(Error{ErrorCode::kUnavailable, "the holders are not complete"});
    if (!slices.empty()) STORYLOG_COVER("ids.slice_handed_over");
    for (const IdSlice slice : slices) index_.remove_slice(slice);
    callback({});
  });
}

// The catalog names the new slices only once they are complete, so no lookup waits for them.
void IdMaintainer::divide_story(StoryId story, const CatalogRecordPointer& record, const Callback<void>& callback) {
  const uint8_t slice_bits = plan_slice_bits(story);
  const auto mutation = [slice_bits](StoryId /*story*/, CatalogRecord& current) {
    return std::exchange(current.id_slice_bits, std::max(current.id_slice_bits, slice_bits)) < slice_bits;
  };
  notify_id_holders(tiers_, list_id_slices(story, slice_bits), {{story, record}},
                    [=, this](const IndexIdsReply& reply) {
                      if (!reply.is_complete)
                        return callback(Error{ErrorCode::kUnavailable, "the new slices are not complete"});
                      tiers_.catalog.update_records({story}, mutation, [=, this](const CatalogRecords& records) {
                        if (records.empty())
                          return callback(Error{ErrorCode::kUnavailable, "cannot update the catalog"});
                        STORYLOG_COVER("ids.story_divided");
                        STORYLOG_LOG(kInfo, "the ids of story {} have {} slices", story, 1 << slice_bits);
                        notify_id_holders(tiers_, records, [callback] { callback({}); });
                      });
                    });
}

bool IdMaintainer::is_holder(IdSlice slice) const {
  return std::ranges::count(select_id_holders(slice, eligible_holders_), tiers_.self.name, &NodeEndpoint::name) > 0;
}

std::vector<IdSlice> IdMaintainer::list_held_slices(StoryId story, uint8_t bit_count) const {
  std::vector<IdSlice> slices = list_id_slices(story, bit_count);
  std::erase_if(slices, [this](IdSlice slice) { return !is_holder(slice); });
  return slices;
}

std::vector<IdSlice> IdMaintainer::list_foreign_slices(StoryId story) const {
  std::vector<IdSlice> slices = index_.list_slices(story);
  std::erase_if(slices, [this](IdSlice slice) { return is_holder(slice); });
  return slices;
}

bool IdMaintainer::lacks_ids(StoryId story, const CatalogRecord& record) const {
  return std::ranges::any_of(list_held_slices(story, record.id_slice_bits), [&](IdSlice slice) {
    return index_.get_state(slice).get_indexed_through() < record.merged_through;
  });
}

// A slice with more bits than the catalog has belongs to an unfinished division, which is thus resumed.
uint8_t IdMaintainer::plan_slice_bits(StoryId story) const {
  uint8_t slice_bits = 0;
  for (const IdSlice slice : index_.list_slices(story)) {
    const std::vector<IdFilePointer> id_files = index_.get_state(slice).id_files;
    uint64_t id_count = 0;
    for (const IdFilePointer& id_file : id_files) id_count += id_file->id_count;
    slice_bits = std::max(slice_bits, slice.bit_count);
    if (id_count << slice.bit_count < tiers_.options.min_sliced_id_count) continue;
    // The first file starts at the epoch, so it says nothing about the rate.
    const std::chrono::duration<double> duration = id_files.back()->range.end - id_files.front()->range.end + 1s;
    const auto ids_per_second = static_cast<uint64_t>(
        static_cast<double>((id_count - id_files.front()->id_count) << slice.bit_count) / duration.count());
    while (slice_bits < kMaxIdSliceBits && ids_per_second > tiers_.options.ids_per_second_per_slice << slice_bits &&
           eligible_holders_.size() > kIdHolderCount << slice_bits)
      ++slice_bits;
  }
  return slice_bits;
}

void IdMaintainer::report_problems(Problems& problems) const {
  const MonotonicTime started_before = tiers_.get_monotonic_time() - kMinReportedDuration;
  const auto is_reported = [&](const auto& entry) {
    const PendingRepair& repair = entry.second;
    // The scrubber reports a lost segment.
    if (repair.last_error && repair.last_error->code == ErrorCode::kDataLoss) return false;
    return repair.start_time < started_before && repair.first_record && lacks_ids(entry.first, *repair.first_record);
  };
  const auto first = std::ranges::find_if(pending_repairs_, is_reported);
  if (first == pending_repairs_.end()) return;
  const std::optional<Error>& error = first->second.last_error;
  problems.push_back(fmt::format("is rebuilding its copy of the operation id index of {} stories, such as story {}{}",
                                 std::ranges::count_if(pending_repairs_, is_reported), first->first,
                                 error ? ": " + error->message : ""));
}

}  // namespace storylog
