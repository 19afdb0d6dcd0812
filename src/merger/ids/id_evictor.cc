#include "merger/ids/id_evictor.h"

#include "core/coverage.h"
#include "core/logging.h"
#include "merger/catalog/catalog_edits.h"
#include "metadata/id_holders.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kMaxReviewCount = 4;
constexpr size_t kMaxDownloadCount = 8;
constexpr Duration kDownloadRetryDelay = 1s;

bool is_evicted(const IdFilePointer& id_file) { return id_file->is_evicted; }

Timestamp get_covered_end(const IdArchive::Listing& listing, IdSlice slice, Timestamp start) {
  const std::vector<IdFilePointer> copies = select_covering_files(listing.files, slice, start);
  return copies.empty() ? start : copies.back()->range.end;
}

}  // namespace

IdEvictor::IdEvictor(Tiers& tiers, IdIndex& index, IdArchive& archive)
    : tiers_(tiers), index_(index), archive_(archive), reviews_(kMaxReviewCount), downloads_(kMaxDownloadCount) {
  if (!tiers.archive.is_configured()) return;
  timer_.emplace(tiers.runtime, std::min(tiers.options.collect_interval, tiers.options.get_id_upload_interval()),
                 [this] { run_pass(); });
}

void IdEvictor::record_lookup(IdSlice slice, const IdSliceState& state) {
  if (!timer_ || state.id_files.empty()) return;
  Schedule& schedule = schedules_[slice];
  schedule.used_until = tiers_.get_monotonic_time() + tiers_.options.evict_ids_after;
  if (std::ranges::any_of(state.id_files, is_evicted)) queue_download(slice, schedule);
}

void IdEvictor::run_pass() {
  if (!tiers_.archive.get_status() || !tiers_.directory.is_live(tiers_.self.disk)) return;
  std::map<IdSlice, Schedule> schedules;
  for (const StoryId story : index_.list_stories()) {
    for (const IdSlice slice : index_.list_slices(story)) {
      if (Schedule& schedule = schedules_[slice]; schedule_slice(slice, schedule)) schedules[slice] = schedule;
    }
  }
  schedules_ = std::move(schedules);
}

bool IdEvictor::schedule_slice(IdSlice slice, Schedule& schedule) {
  const IdSliceState state = index_.get_state(slice);
  const bool is_slice_idle = is_idle(slice, state);
  if (!is_slice_idle && std::ranges::any_of(state.id_files, is_evicted)) queue_download(slice, schedule);
  if (std::ranges::all_of(state.id_files, is_evicted)) return !is_slice_idle;
  const MonotonicTime now = tiers_.get_monotonic_time();
  const Duration interval = tiers_.options.get_id_upload_interval();
  // The offset spreads the stories of a campaign, and a merger that restarts often still reviews some.
  if (!schedule.next_review_time)
    schedule.next_review_time = now + Duration(tiers_.runtime.generate_random() % (interval.count() + 1));
  if (now < *schedule.next_review_time) return true;
  schedule.next_review_time = now + interval;
  if (is_slice_idle || (state.id_files.back()->range.end > schedule.uploaded_through && get_own_rank(slice) == 0))
    reviews_.join_request(slice, std::bind_front(&IdEvictor::review_slice, this, slice), {});
  return true;
}

bool IdEvictor::is_idle(IdSlice slice, const IdSliceState& state) const {
  const auto schedule = schedules_.find(slice);
  return (schedule == schedules_.end() || schedule->second.used_until <= tiers_.get_monotonic_time()) &&
         (state.id_files.empty() ||
          state.id_files.back()->range.end <= tiers_.clock.get_time() - tiers_.options.evict_ids_after);
}

size_t IdEvictor::get_own_rank(IdSlice slice) const {
  const std::vector<NodeEndpoint> ranking = rank_id_holders(slice, tiers_.directory.get_mergers());
  const auto self = std::ranges::find(ranking, tiers_.self.name, &NodeEndpoint::name);
  return self == ranking.end() ? SIZE_MAX : self - ranking.begin();
}

// After a failure, the next review starts again.
void IdEvictor::review_slice(IdSlice slice, const Callback<void>& callback) {
  archive_.list_files(slice.story, [=, this](const Result<IdArchive::Listing>& listing) {
    if (!listing) return callback(listing.error());
    const IdSliceState state = index_.get_state(slice);
    const Timestamp archived_through = get_archived_through(*listing->record);
    schedules_[slice].uploaded_through = get_covered_end(*listing, slice, state.expired_through);
    std::vector<IdFilePointer> new_files = state.id_files;
    std::erase_if(new_files, [&](const IdFilePointer& id_file) {
      return id_file->is_evicted || id_file->buffered_locations ||
             get_covered_end(*listing, slice, std::max(id_file->range.start, state.expired_through)) >=
                 std::min(id_file->range.end, archived_through);
    });
    // Only a later listing permits the eviction, because an archive server may lose its newest objects.
    if (new_files.empty()) evict_slice(slice, *listing);
    const auto upload_file = [=, this](size_t index, const Callback<void>& on_done) {
      archive_.upload_file(new_files[index], std::min(new_files[index]->range.end, archived_through), on_done);
    };
    run_operations(tiers_.runtime, new_files.size(), 1, upload_file, callback);
  });
}

void IdEvictor::evict_slice(IdSlice slice, const IdArchive::Listing& listing) {
  const IdSliceState state = index_.get_state(slice);
  const std::vector<IdFilePointer> copies = select_covering_files(listing.files, slice, state.expired_through);
  if (state.id_files.empty() || !is_idle(slice, state) || copies.empty() ||
      copies.back()->range.end < state.id_files.back()->range.end)
    return;
  STORYLOG_COVER("ids.slice_evicted");
  index_.remove_slice(slice);
  for (const IdFilePointer& copy : copies) index_.add_evicted_file(copy);
}

void IdEvictor::queue_download(IdSlice slice, Schedule& schedule) {
  const MonotonicTime now = tiers_.get_monotonic_time();
  if (now < schedule.next_download_time) return;
  schedule.next_download_time = now + kDownloadRetryDelay;
  if (get_own_rank(slice) < kIdHolderCount)
    downloads_.join_request(slice, std::bind_front(&IdEvictor::download_slice, this, slice), {});
}

// Each evicted file costs a lookup one request, so the newest ones, which are small, come first.
void IdEvictor::download_slice(IdSlice slice, const Callback<void>& callback) {
  std::vector<IdFilePointer> id_files = index_.get_state(slice).id_files;
  std::erase_if(id_files, std::not_fn(is_evicted));
  const auto download_file = [this, id_files](size_t index, const Callback<void>& on_done) {
    archive_.download_file(id_files[id_files.size() - 1 - index], on_done);
  };
  run_operations(tiers_.runtime, id_files.size(), 1, download_file, [slice, callback](const Result<void>& downloaded) {
    if (!downloaded) STORYLOG_LOG(kWarning, "cannot download the ids of story {}: {}", slice.story, downloaded.error());
    callback(downloaded);
  });
}

}  // namespace storylog
