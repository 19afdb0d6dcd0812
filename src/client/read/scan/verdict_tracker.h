// Decides which fetched events a read may return, which of them are final, and whether its range is complete.
#pragma once

#include <boost/intrusive/set.hpp>

#include <algorithm>
#include <optional>
#include <set>
#include <string>

#include "client/read/read_position.h"
#include "client/read/scan/lost_range_list.h"
#include "storylog/read.h"

namespace storylog {

// Performs no I/O and reads no clock. Each change of a source takes logarithmic time, and no operation visits all
// sources. Not thread-safe.
//
// The caller must ensure that every event of the range that has not been returned belongs to an existing Source: it
// adds a shard's neighbours before it removes the shard, and a story before it removes its registry entry. Then:
// - Order: every event below the frontier has been fetched, so returning only those yields the global order.
// - Finality: complete_through is at most each source's closed time, fetch position and first buffered event. Every
//   event below it has therefore been returned, and none can be added.
// - A provisional page moves a fetch position past the closed time. An event that is stored behind that position
//   afterwards is never fetched, so complete_through is frozen at that closed time for the rest of the read.
// - complete_through never decreases, and no event is returned below a value that it has had.
class VerdictTracker {
  using IndexHook = boost::intrusive::set_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

 public:
  // The progress of one shard, or of the lower tiers of one story. The tracker must outlive it.
  class Source {
   public:
    // A registry's events announce stories and are not returned, so they hold back the frontier while they are
    // buffered. If `position` is after the read's start, the source must be final below it, or the read frozen.
    Source(VerdictTracker& tracker, std::string story_path, bool is_registry, StoryPosition position, Timestamp end);
    Source(const Source&) = delete;
    Source& operator=(const Source&) = delete;

    const std::string& get_story_path() const { return story_path_; }
    bool is_registry() const { return is_registry_; }
    // Every matching event of the source below this position is buffered, returned or left to another source.
    const StoryPosition& get_fetch_position() const {
      return shared_progress_ == nullptr ? fetch_position_
                                         : std::max(fetch_position_, shared_progress_->fetch_position_);
    }
    Timestamp get_closed_through() const {
      return shared_progress_ == nullptr ? closed_through_
                                         : std::max(closed_through_, shared_progress_->closed_through_);
    }
    Timestamp get_floor() const { return floor_; }
    Timestamp get_end() const { return end_; }
    // Every event of the source below this time is final and fetched.
    Timestamp get_final_through() const { return std::min(get_closed_through(), get_fetch_position().timestamp); }
    // No event that is yet to be fetched is below this key, which is valid until the source changes.
    OrderKey get_frontier() const;
    bool has_fetched_all() const;

    // The events below `next_position` are fetched, and no event will be added below `closed_through`.
    void record_progress(const StoryPosition& next_position, Timestamp closed_through);
    // Until the next call, all progress of `other` is this source's too, and only `other` holds the read back. It has
    // the same end, and must exist until then. Null ends the sharing.
    void share_progress(const Source* other);
    // The fetch position may have passed events that are not stored yet. Returns false if it was frozen before.
    bool freeze_progress();
    // The remainder of the source cannot be read, so the read ends as incomplete.
    void mark_remainder_unreadable();
    // The source has no event below `floor`, even if it has not replied yet.
    void set_floor(Timestamp floor);
    void extend_range(Timestamp end);
    // The buffered events, which start at `position`, were discarded and will be fetched again. Ends any sharing.
    void rewind_to(StoryPosition position);
    // Sets the timestamp of the earliest event that is fetched and not returned.
    void set_first_buffered(std::optional<Timestamp> timestamp);

   private:
    friend class VerdictTracker;

    void update_indexes();

    VerdictTracker& tracker_;
    std::string story_path_;
    bool is_registry_;
    bool is_frozen_ = false;
    bool is_abandoned_ = false;
    const Source* shared_progress_ = nullptr;
    StoryPosition fetch_position_;
    Timestamp initial_final_through_;  // A lagging replica may report a lower closed time.
    Timestamp closed_through_;
    Timestamp floor_;
    Timestamp end_;
    Timestamp first_buffered_ = Timestamp::max();
    OrderKey indexed_frontier_;
    Timestamp indexed_final_through_;
    IndexHook frontier_hook_;
    IndexHook final_hook_;
    IndexHook buffered_hook_;
  };

 private:
  template <auto kMember>
  struct MemberKey {
    using type = std::remove_cvref_t<decltype(std::declval<Source>().*kMember)>;
    const type& operator()(const Source& source) const { return source.*kMember; }
  };
  template <IndexHook Source::*kHook, auto kKey>
  using Index = boost::intrusive::multiset<Source, boost::intrusive::member_hook<Source, IndexHook, kHook>,
                                           boost::intrusive::key_of_value<MemberKey<kKey>>,
                                           boost::intrusive::constant_time_size<false>>;

 public:
  using FinalIndex = Index<&Source::final_hook_, &Source::indexed_final_through_>;
  using BufferedIndex = Index<&Source::buffered_hook_, &Source::first_buffered_>;

  // A follow has no verdict, and its `end` is Timestamp::max().
  VerdictTracker(const ReadPosition& start, Timestamp end, bool is_follow);

  // Every event below this key is buffered or returned. The key is valid until a source's fetch position changes.
  OrderKey get_frontier() const;
  std::optional<Timestamp> get_oldest_buffered() const;
  // No source has fetched past its closed time below this time.
  Timestamp get_frozen_through() const { return frozen_through_; }
  // The sources with buffered events to return, by the timestamp of the first.
  BufferedIndex& get_buffered_sources() { return buffered_index_; }
  // The unfinished sources, by the time through which each is final.
  FinalIndex& get_unfinished_sources() { return final_index_; }
  // Returns whether a replica with this closed time lacks an event that the read has returned as final.
  bool is_replica_behind(Timestamp closed_through) const { return closed_through <= last_final_event_; }

  // These describe the verdict, and do not affect complete_through.
  void add_skipped_story(const std::string& story_path) {
    skipped_stories_.insert(story_path);
    new_skipped_stories_.insert(story_path);
  }
  void add_lost_range(const LostRange& range) { lost_ranges_.add_range(range); }
  void add_overdue_keeper(const std::string& keeper_name) { overdue_keepers_.insert(keeper_name); }
  const std::set<std::string>& get_overdue_keepers() const { return overdue_keepers_; }
  void raise_closing_time(Timestamp closes_at) { closes_at_ = std::max(closes_at_, closes_at); }

  // Takes a batch with the next events below the frontier, which their sources no longer report as buffered. Marks the
  // provisional ones, and sets the other fields. Returns false if the batch would tell the reader nothing new, and
  // kDataLoss if a server has contradicted an earlier batch.
  Result<bool> finish_batch(EventBatch& batch);

 private:
  Timestamp compute_complete_through() const;
  void mark_provisional_events(std::vector<Event>& events);
  void advance_cursor(const std::vector<Event>& events);
  Verdict make_verdict() const;

  Timestamp start_;
  Timestamp end_;
  bool is_follow_;
  Index<&Source::frontier_hook_, &Source::indexed_frontier_> frontier_index_;
  FinalIndex final_index_;
  BufferedIndex buffered_index_;
  Timestamp frozen_through_ = Timestamp::max();
  Timestamp complete_through_;
  Timestamp last_final_event_;
  ReadPosition cursor_position_;
  Timestamp closes_at_;
  std::set<std::string> overdue_keepers_;
  std::set<std::string> skipped_stories_;
  std::set<std::string> new_skipped_stories_;  // Since the previous batch. A story can be skipped repeatedly.
  LostRangeList lost_ranges_;
};

}  // namespace storylog
