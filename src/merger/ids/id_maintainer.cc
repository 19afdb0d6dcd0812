#include "merger/ids/id_maintainer.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/catalog/expiry.h"
#include "merger/ids/id_notifier.h"
#include "metadata/id_holders.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kConcurrency = 8;
// A longer repair is queued again, so that large stories cannot occupy all slots.
constexpr Duration kRepairTimeSlice = 30s;
constexpr size_t kMaxAnnouncedSliceCount = 8192;
// By then the receiver has the sender's list of mergers, and the publications that the sender had.
constexpr Duration kAnnouncementDelay = 1500ms;
constexpr Duration kRetryDelay = 1s;
// Each slice adds requests to every batch of lookups, so only the size of an index leads to more.
constexpr uint8_t kMaxRateSliceBits = 5;
// A busy story's index is always a little behind its catalog record.
constexpr Duration kMinReportedDuration = 5s;

}  // namespace

IdMaintainer::IdMaintainer(Tiers& tiers, IdIndex& index, IdIndexer& indexer)
    : tiers_(tiers), index_(index), indexer_(indexer), repairs_(kConcurrency), timer_(tiers.runtime, 500ms, [this] {
        run_maintenance();
      }) {
  tiers.health->add_check(std::bind_front(&IdMaintainer::report_problems, this));
  tiers.server.register_handler<AnnounceIdSlicesRequest>(std::bind_front(&IdMaintainer::handle_announcement, this));
  // A lookup needs the story's catalog record, and must not wait for the metadata store.
  for (const StoryId story : index.list_stories()) schedule_repair(story);
}

void IdMaintainer::run_maintenance() {
  if (!tiers_.directory.is_live(tiers_.self.disk)) return;
  const MonotonicTime now = tiers_.get_monotonic_time();
  if (update_membership() || now >= next_announcement_time_) {
    next_announcement_time_ = now + tiers_.options.collect_interval;
    announce_slices();
    for (const StoryId story : index_.list_stories()) review_slices(story);
  }
  if (now >= next_review_time_) review_files();
  for (const StoryId story : index_.take_failed_stories()) schedule_repair(story);
  for (const auto& [story, repair] : pending_repairs_)
    repairs_.join_request(story, std::bind_front(&IdMaintainer::start_repair, this, story), {});
}

bool IdMaintainer::update_membership() {
  std::vector<IncarnationId> incarnations;
  for (const NodeStatus& merger : tiers_.directory.get_mergers()) {
    if (merger.is_live) incarnations.push_back(merger.node.incarnation);
  }
  const bool have_processes_changed = std::exchange(live_incarnations_, incarnations) != incarnations;
  const auto get_disk = [](const NodeStatus& merger) { return merger.node.disk; };
  const std::vector<NodeStatus> previous = std::exchange(eligible_holders_, list_eligible_id_holders(tiers_));
  return have_processes_changed || !std::ranges::equal(previous, eligible_holders_, {}, get_disk, get_disk);
}

// The next announcement replaces one that is lost.
void IdMaintainer::announce_slices() {
  std::map<std::string, AnnounceIdSlicesRequest> requests;
  const auto send_request = [&](const std::string& name) {
    for (const NodeStatus& merger : tiers_.directory.get_mergers()) {
      if (!merger.is_live || merger.node.name != name) continue;
      tiers_.get_rpc_client().call(merger.node.address, requests.at(name), kMergerCallTimeout,
                                   [](const Result<EmptyReply>& /*reply*/) {});
    }
    requests.erase(name);
  };
  for (const StoryId story : index_.list_stories()) {
    for (const IdSlice slice : index_.list_slices(story)) {
      const IdSliceState state = index_.get_state(slice);
      for (const NodeEndpoint& holder : select_id_holders(slice, eligible_holders_)) {
        if (holder.name == tiers_.self.name) continue;
        std::vector<AnnouncedIdSlice>& slices = requests[holder.name].slices;
        slices.push_back({slice, state.id_files.back()->range.end, state.lost_through.value_or(Timestamp())});
        if (slices.size() == kMaxAnnouncedSliceCount) send_request(holder.name);
      }
    }
  }
  while (!requests.empty()) send_request(std::string(requests.begin()->first));
}

void IdMaintainer::handle_announcement(AnnounceIdSlicesRequest request) {
  std::erase_if(request.slices, [this](const AnnouncedIdSlice& announced) { return !is_behind(announced); });
  if (request.slices.empty()) return;
  tiers_.session.schedule_task(kAnnouncementDelay, [this, slices = std::move(request.slices)] {
    for (const AnnouncedIdSlice& announced : slices) {
      if (!is_behind(announced) || !is_holder(announced.slice)) continue;
      STORYLOG_COVER("ids.slice_announced");
      schedule_repair(announced.slice.story);
    }
  });
}

bool IdMaintainer::is_behind(const AnnouncedIdSlice& announced) const {
  const IdSliceState state = index_.get_state(announced.slice);
  return announced.slice.is_valid() && announced.slice.bit_count >= state.story_slice_bits &&
         (state.get_indexed_through() < announced.indexed_through ||
          state.lost_through.value_or(Timestamp()) < announced.lost_through);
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
    indexer_.extend_index(slices[index], record->merged_through, tiers_.get_monotonic_time() + kRepairTimeSlice,
                          on_extended);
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
                        notify_id_holders(tiers_, records, [callback](const IndexedTimes& /*times*/) { callback({}); });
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
    // The new slices are copied from local files.
    if (std::ranges::any_of(id_files, &IdFile::is_evicted)) continue;
    while (slice_bits < kMaxIdSliceBits &&
           id_count >> (slice_bits - slice.bit_count) >= tiers_.options.max_ids_per_slice)
      ++slice_bits;
    // The first file starts at the epoch, so it says nothing about the rate.
    const std::chrono::duration<double> duration = id_files.back()->range.end - id_files.front()->range.end + 1s;
    const auto ids_per_second = static_cast<uint64_t>(
        static_cast<double>((id_count - id_files.front()->id_count) << slice.bit_count) / duration.count());
    while (slice_bits < kMaxRateSliceBits && ids_per_second > tiers_.options.ids_per_second_per_slice << slice_bits &&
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
