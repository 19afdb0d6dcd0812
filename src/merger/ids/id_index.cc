#include "merger/ids/id_index.h"

#include "core/coverage.h"
#include "core/logging.h"

namespace storylog {
namespace {

constexpr size_t kWriteThreadCount = 8;  // They mostly wait for fsync.
constexpr uint64_t kLargeCompactionIdCount = uint64_t{1} << 24;
constexpr uint64_t kMaxBufferedIdCount = 8192;
constexpr double kGrowthFactor = 2;
constexpr double kSearchedGrowthFactor = 0.25;

}  // namespace

Timestamp IdSliceState::get_indexed_through() const {
  Timestamp indexed_through = expired_through;
  for (const IdFilePointer& id_file : id_files) {
    if (id_file->range.start <= indexed_through) indexed_through = std::max(indexed_through, id_file->range.end);
  }
  return indexed_through;
}

bool IdSliceState::may_be_lost(Timestamp timestamp) const {
  if (loss_bounds.empty()) return timestamp < lost_through.value_or(Timestamp::max());
  return std::ranges::any_of(loss_bounds, [&](const TimeRange& bound) { return bound.contains(timestamp); });
}

IdIndex::IdIndex(const MergerContext& context)
    : context_(context),
      directory_(context.runtime.get_file_system(), context.data_directory),
      timer_(context.runtime, 1s,
             [this] {
               flush_due_slices();
               delete_unused_files();
             }),
      write_pool_(context.runtime.create_worker_pool("id-write", kWriteThreadCount)),
      compaction_pool_(context.runtime.create_worker_pool("id-compact", 1)),
      large_compaction_pool_(context.runtime.create_worker_pool("id-compact", 2)) {
  std::set<IdSlice> slices;
  for (const IdFilePointer& id_file : directory_.load_files()) {
    id_files_[id_file->slice].push_back(id_file);
    slices.insert(id_file->slice);
  }
  for (const IdSlice slice : slices) remove_obsolete_files(slice);
}

IdSliceState IdIndex::get_state(IdSlice slice) const {
  const auto story = story_states_.find(slice.story);
  IdSliceState state = story != story_states_.end() ? story->second : IdSliceState();
  if (const auto files = id_files_.find(slice); files != id_files_.end()) state.id_files = files->second;
  return state;
}

std::vector<IdSlice> IdIndex::list_slices(StoryId story) const {
  std::vector<IdSlice> slices;
  for (auto entry = id_files_.lower_bound({story}); entry != id_files_.end() && entry->first.story == story; ++entry)
    slices.push_back(entry->first);
  return slices;
}

std::set<StoryId> IdIndex::list_stories() const {
  std::set<StoryId> stories;
  for (const auto& [slice, id_files] : id_files_) stories.insert(slice.story);
  return stories;
}

void IdIndex::apply_record(StoryId story, const CatalogRecord& record) {
  IdSliceState& state = story_states_[story];
  if (!state.lost_through || record.lost_through > *state.lost_through ||
      record.abandonment_count > state.abandonment_count)
    state.loss_bounds = record.loss_bounds;
  state.expired_through = std::max(state.expired_through, record.expired_through);
  state.lost_through = std::max(state.lost_through.value_or(Timestamp()), record.lost_through);
  state.abandonment_count = std::max(state.abandonment_count, record.abandonment_count);
  state.story_slice_bits = std::max(state.story_slice_bits, record.id_slice_bits);
  for (const IdSlice slice : list_slices(story)) remove_obsolete_files(slice);
}

void IdIndex::add_ids(IdFileDirectory::Draft draft, const Callback<void>& callback) {
  IdFileDirectory::Draft buffered = draft;
  add_preceding_files(buffered, /*is_written=*/false);
  uint64_t id_count = 0;
  for (const auto& section : buffered.sections) id_count += section->size() >> draft.slice.bit_count;
  for (const IdFilePointer& id_file : buffered.id_files) id_count += id_file->id_count;
  if (id_count >= kMaxBufferedIdCount) return write_ids(std::move(draft), callback);
  buffered.nonce = context_.runtime.generate_random();
  write_pool_->compute_result([buffered = std::move(buffered)] { return IdFileDirectory::buffer_file(buffered); },
                              [this, callback](const IdFilePointer& id_file) {
                                schedule_flush(id_file->slice);
                                add_file(id_file);
                                callback({});
                              });
}

void IdIndex::add_preceding_files(IdFileDirectory::Draft& draft, bool is_written) const {
  const Timestamp new_start = draft.range.start;
  const std::vector<IdFilePointer> id_files = get_state(draft.slice).id_files;
  for (size_t index = id_files.size(); index-- > 0;) {
    const IdFile& id_file = *id_files[index];
    if (id_file.range.end > new_start) continue;
    if (id_file.range.end < draft.range.start) return;
    // The buffered file overlaps one that was written while it was being extended.
    if (!id_file.buffered_locations && !(is_written && id_file.is_small())) {
      draft.range.start = id_file.range.end;
      return;
    }
    draft.id_files.push_back(id_files[index]);
    draft.range.start = id_file.range.start;
    if (!id_file.buffered_locations) return;
  }
}

void IdIndex::schedule_flush(IdSlice slice) {
  // No segment is archived within a grace period.
  const Duration delay = std::min(context_.options.collect_interval, context_.options.archive_grace / 2);
  flush_times_.try_emplace(slice, context_.get_monotonic_time() + delay);
}

void IdIndex::flush_due_slices() {
  std::erase_if(flush_times_, [this, now = context_.get_monotonic_time()](const auto& entry) {
    const IdSlice slice = entry.first;
    if (entry.second > now) return false;
    for (const IdFilePointer& id_file : get_state(slice).id_files) {
      if (!id_file->buffered_locations) continue;
      write_ids({slice, {id_file->range.end, id_file->range.end}}, [this, slice](const Result<void>& written) {
        if (!written) schedule_flush(slice);
      });
    }
    return true;
  });
}

void IdIndex::write_ids(IdFileDirectory::Draft draft, const Callback<void>& callback) {
  const IdSlice slice = draft.slice;
  add_preceding_files(draft, /*is_written=*/true);
  // Segments stop at the reserve, and their ids must still fit.
  write_file(*write_pool_, std::move(draft), context_.options.disk_reserve_bytes / 2,
             [this, slice, callback](const Result<void>& written) {
               if (written) start_compaction(slice);
               callback(written);
             });
}

void IdIndex::write_file(WorkerPool& pool, IdFileDirectory::Draft draft, uint64_t reserve_bytes,
                         const Callback<void>& callback) {
  const IdSlice slice = draft.slice;
  draft.nonce = context_.runtime.generate_random();
  pool.compute_result(
      [this, draft = std::move(draft), reserve_bytes] { return directory_.write_file(draft, reserve_bytes); },
      [this, slice, callback](const Result<IdFilePointer>& id_file) {
        if (!id_file) {
          remove_damaged_files(slice);
          return callback(make_error(ErrorCode::kUnavailable, "cannot write an id file: {}", id_file.error().message));
        }
        STORYLOG_COVER("ids.id_file_written");
        add_file(*id_file);
        callback({});
      });
}

void IdIndex::add_file(const IdFilePointer& id_file) {
  id_files_[id_file->slice].push_back(id_file);
  remove_obsolete_files(id_file->slice);
}

void IdIndex::add_evicted_file(const IdFilePointer& id_file) {
  // The job's reference delays a removal until the local file exists.
  write_pool_->submit_job([this, id_file] { directory_.record_evicted_file(*id_file); }, [] {});
  add_file(id_file);
}

void IdIndex::count_searched_ids(IdSlice slice, size_t id_count) {
  if (id_files_.contains(slice)) searched_id_counts_[slice] += id_count;
}

void IdIndex::start_compaction(IdSlice slice) {
  IdSliceState state = get_state(slice);
  Timestamp compacting_through;
  for (auto [compaction, end] = compaction_ends_.equal_range(slice); compaction != end; ++compaction)
    compacting_through = std::max(compacting_through, compaction->second);
  for (const IdFilePointer& id_file : state.id_files) {
    if (id_file->is_evicted) compacting_through = std::max(compacting_through, id_file->range.end);
  }
  std::erase_if(state.id_files, [&, indexed_through = state.get_indexed_through()](const IdFilePointer& id_file) {
    return id_file->range.end <= compacting_through || id_file->range.end > indexed_through;
  });
  while (!state.id_files.empty() && state.id_files.back()->buffered_locations) state.id_files.pop_back();
  if (state.id_files.empty() || state.id_files.back()->is_small()) return;
  const bool is_searched = std::exchange(searched_id_counts_[slice], 0) > state.id_files.back()->id_count / 4;
  const auto inputs = plan_id_file_compaction(state.id_files, is_searched ? kSearchedGrowthFactor : kGrowthFactor);
  if (inputs.empty()) return;
  uint64_t id_count = 0;
  for (const IdFilePointer& input : inputs) id_count += input->id_count;
  const TimeRange range{std::max(inputs.front()->range.start, state.expired_through), inputs.back()->range.end};
  write_file(id_count < kLargeCompactionIdCount ? *compaction_pool_ : *large_compaction_pool_,
             {.slice = slice, .range = range, .id_files = {inputs.begin(), inputs.end()}},
             context_.options.disk_reserve_bytes,
             [this, slice, compaction = compaction_ends_.emplace(slice, range.end)](const Result<void>& written) {
               compaction_ends_.erase(compaction);
               if (written) STORYLOG_COVER("ids.id_files_compacted");
               if (!written)
                 STORYLOG_LOG(kWarning, "cannot compact the ids of story {}: {}", slice.story, written.error());
             });
}

void IdIndex::remove_damaged_files(IdSlice slice) {
  remove_files_if(slice, [&](const IdFile& id_file) {
    if (!id_file.is_damaged) return false;
    STORYLOG_COVER("ids.id_file_damaged");
    STORYLOG_LOG(kWarning, "rebuilding the damaged id file [{}, {}) of story {}", id_file.range.start,
                 id_file.range.end, slice.story);
    mark_failed(slice.story);
    return true;
  });
}

void IdIndex::remove_slice(IdSlice slice) {
  remove_files_if(slice, [](const IdFile& /*id_file*/) { return true; });
}

void IdIndex::remove_obsolete_files(IdSlice slice) {
  std::ranges::stable_sort(id_files_.at(slice), {}, [](const IdFilePointer& id_file) {
    return std::pair(id_file->range.end, id_file->range.end - id_file->range.start);
  });
  const IdSliceState state = get_state(slice);
  if (slice.bit_count < state.story_slice_bits) return remove_slice(slice);
  Timestamp later_start = Timestamp::max();
  remove_files_if(slice, [&](const IdFile& id_file) {
    if (std::max(id_file.range.start, state.expired_through) >= std::min(id_file.range.end, later_start)) return true;
    later_start = id_file.range.start;
    return false;
  });
}

void IdIndex::remove_files_if(IdSlice slice, const std::function<bool(const IdFile&)>& predicate) {
  std::vector<IdFilePointer>& id_files = id_files_[slice];
  for (size_t index = id_files.size(); index-- > 0;) {
    if (!predicate(*id_files[index])) continue;
    IdFilePointer id_file = std::move(id_files[index]);
    if (!id_file->buffered_locations) removed_files_.push_back(std::move(id_file));
  }
  std::erase(id_files, nullptr);
  if (!id_files.empty()) return;
  id_files_.erase(slice);
  searched_id_counts_.erase(slice);
}

void IdIndex::delete_unused_files() {
  std::vector<IdFilePointer> unused_files;
  for (IdFilePointer& id_file : std::exchange(removed_files_, {}))
    (id_file.use_count() == 1 ? unused_files : removed_files_).push_back(std::move(id_file));
  if (unused_files.empty()) return;
  write_pool_->submit_job(
      [this, unused_files = std::move(unused_files)] {
        for (const IdFilePointer& id_file : unused_files) directory_.remove_file(*id_file);
      },
      [] {});
}

}  // namespace storylog
