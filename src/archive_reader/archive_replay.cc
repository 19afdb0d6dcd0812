#include "archive_reader/archive_replay.h"

#include <map>
#include <set>

#include "client/read/plan/default_start.h"
#include "client/read/plan/read_planner.h"
#include "core/names.h"
#include "core/serialization.h"
#include "merger/catalog/catalog_edits.h"
#include "metadata/deleted_path.h"
#include "metadata/retired_stories.h"

namespace storylog {
namespace {

Timestamp get_expired_through(const ArchivedStory& story) {
  return std::max(story.record.expired_through, story.catalog.expired_through);
}

class ArchivePlanner {
 public:
  ArchivePlanner(ObjectStore& store, const ReplayOptions& options, std::vector<std::string> paths)
      : store_(store), options_(options), paths_(std::move(paths)) {}

  Result<std::unique_ptr<ArchiveScan>> plan_scan(const EventSelection& selection, const std::optional<TimeBound>& end,
                                                 Timestamp wall_time, bool accepts_unverified_history) {
    if (auto loaded = load_stories(accepts_unverified_history); !loaded) return loaded.error();
    if (auto resolved = resolve_range(end, wall_time); !resolved) return resolved.error();
    scan_ = std::make_unique<ArchiveScan>(store_, start_, end_, ArchiveScan::kDefaultBufferedBytes, selection,
                                          options_.skip_lost);
    scan_->set_reloader(reloader_);
    scan_->set_fields(options_.fields);
    for (const std::string& path : paths_) {
      if (auto added = add_story(stories_.at(path), /*is_named=*/true); !added) return added.error();
      if (!is_registry_path(path)) continue;
      if (auto reported = report_unknown_members(path); !reported) return reported.error();
      if (auto reported = report_retired_members(stories_.at(path).record); !reported) return reported.error();
      for (auto story = stories_.upper_bound(path); story != stories_.end() && story->first.starts_with(path);
           ++story) {
        for (const TimeRange& range : list_unknown_ranges_before_creation(story->second.record)) {
          if (auto reported = report_lost_range(path, range); !reported) return reported.error();
        }
        if (auto added = add_story(story->second, /*is_named=*/false); !added) return added.error();
      }
    }
    return std::move(scan_);
  }

 private:
  Result<void> load_stories(bool accepts_unverified_history) {
    const ContentRequest request{{paths_.begin(), paths_.end()}, {}, accepts_unverified_history};
    Result<ArchiveContent> content = load_archive_content(store_, request);
    if (!content) return content.error();
    reloader_ = std::make_shared<StoryReloader>(store_, request, *content);
    known_through_ = content->known_through;
    retired_stories_ = std::move(content->retired_stories);
    unknown_ranges_ = std::move(content->unknown_ranges);
    for (ArchivedStory& story : content->stories) {
      recorded_stories_.insert(story.record.story.id);
      const std::string path = story.record.story.path;
      stories_[path] = std::move(story);
    }

    std::set<std::string> registry_paths;
    for (const std::string& path : paths_) registry_paths.insert(std::string(get_chronicle_name(path)) + '/');
    for (const std::string& path : registry_paths) {
      if (!stories_.contains(path)) continue;
      if (auto applied = apply_registry(stories_.at(path)); !applied) return applied;
    }
    return {};
  }

  // Applies the creations and deletions that the metadata snapshot lacks, and then removes the registry's segments.
  Result<void> apply_registry(ArchivedStory& registry) {
    CatalogRecord& catalog = registry.catalog;
    Timestamp applied_through = std::min(catalog.expired_through, catalog.merged_through);
    while (true) {
      const Result<void> applied = apply_registry_entries(registry, applied_through);
      if (applied) break;
      if (applied.error().code != ErrorCode::kDataLoss) return applied;
      // The snapshot replaces the lost entries only if it was taken after all of them.
      const std::vector<LostRange>& ranges = applied.error().lost_ranges;
      if (ranges.empty() || ranges.front().end <= applied_through || ranges.front().end > known_through_) break;
      replaced_ranges_[registry.record.story.path].push_back(
          {std::max(applied_through, ranges.front().start), ranges.front().end});
      applied_through = ranges.front().end;
    }
    end_retired_stories(registry.record);
    for (auto& [path, story] : stories_) {
      if (!path.starts_with(registry.record.story.path)) continue;
      // A replaced range may have the registration, so the story can have events from the start of that range on.
      const auto replaced = replaced_ranges_.find(registry.record.story.path);
      if (story.record.state == StoryState::kCreating && replaced != replaced_ranges_.end())
        applied_through = std::min(applied_through, replaced->second.front().start);
    }
    for (auto& [path, story] : stories_) {
      if (path.starts_with(registry.record.story.path)) end_lost_story(story, applied_through);
    }
    catalog.merged_through = applied_through;
    catalog.extents = {{.end = applied_through, .empty_through = applied_through}};
    return {};
  }

  // Their tombstones may be lost or not archived yet, and no record replaces those.
  void end_retired_stories(const StoryRecord& registry) {
    for (auto& [path, lifetimes] : lifetimes_) {
      if (!path.starts_with(registry.story.path)) continue;
      StoryRecord& record = stories_.at(path).record;
      for (auto& [story, lifetime] : lifetimes) {
        if (lifetime.end != Timestamp::max() || !std::ranges::binary_search(retired_stories_, story)) continue;
        recorded_stories_.insert(story);
        if (record.story.id != story) continue;
        record.state = StoryState::kDeleted;
        record.deleted_at = std::max(get_retired_through(registry, lifetime.start + 1ns), lifetime.start);
      }
    }
  }

  // A replaced range may have both entries of a retired story.
  Result<void> report_retired_members(const StoryRecord& registry) {
    const auto replaced = replaced_ranges_.find(registry.story.path);
    if (replaced == replaced_ranges_.end()) return {};
    for (const TimeRange& range : replaced->second) {
      const Timestamp retired_through = get_retired_through(registry, range.end);
      if (std::max(start_, range.start) >= std::min(end_, retired_through)) continue;
      return skip_story(registry.story.path,
                        fmt::format("may have had stories that were deleted until {}", retired_through),
                        options_.skip_expired || !options_.start);
    }
    return {};
  }

  // Advances `applied_through` to the end of the registry, or to its next lost range.
  Result<void> apply_registry_entries(const ArchivedStory& registry, Timestamp& applied_through) {
    ArchiveScan scan(store_, applied_through, registry.catalog.merged_through);
    scan.set_reloader(reloader_);
    scan.add_story(registry, applied_through, {}, registry.catalog.merged_through);
    for (Result<EventBatch> batch = EventBatch(); !batch->verdict;) {
      batch = scan.read_batch();
      if (!batch) return batch.error();
      for (const Event& event : batch->events) {
        const Result<RegistryEntry> entry = deserialize_versioned<RegistryEntry>(event.payload);
        if (!entry) return entry.error();
        apply_registry_entry(*entry, event.timestamp);
      }
      applied_through = batch->complete_through;
    }
    return {};
  }

  // Returns the lifetime of a registered story that a recovery has lost, which ends with that recovery's unknown range.
  std::optional<TimeRange> find_lost_lifetime(StoryId story, const TimeRange& lifetime) const {
    if (recorded_stories_.contains(story) || lifetime.end != Timestamp::max()) return std::nullopt;
    for (const TimeRange& range : unknown_ranges_) {
      if (range.contains(lifetime.start) && lifetime.start < known_through_)
        return TimeRange{lifetime.start, range.end};
    }
    return std::nullopt;
  }

  // Such a story has no catalog, so it would never be complete beyond its creation.
  void end_lost_story(ArchivedStory& story, Timestamp registered_through) const {
    const StoryDescriptor& descriptor = story.record.story;
    if (recorded_stories_.contains(descriptor.id)) return;
    const auto lifetime = find_lost_lifetime(descriptor.id, lifetimes_.at(descriptor.path).at(descriptor.id));
    if (!lifetime || lifetime->end >= registered_through) return;
    story.catalog = {
        .merged_through = registered_through,
        .extents = {make_lost_extent(lifetime->start, lifetime->end),
                    {.start = lifetime->end, .end = registered_through, .empty_through = registered_through}}};
  }

  // Reports the ranges in which the chronicle of `registry_path` may have had stories that a recovery has lost.
  Result<void> report_unknown_members(const std::string& registry_path) {
    for (const auto& [path, lifetimes] : lifetimes_) {
      if (!path.starts_with(registry_path)) continue;
      for (const auto& [story, registered] : lifetimes) {
        const std::optional<TimeRange> lifetime = find_lost_lifetime(story, registered);
        if (auto reported = lifetime ? report_lost_range(path, *lifetime) : Result<void>(); !reported) return reported;
      }
    }
    if (!replaced_ranges_.contains(registry_path)) return {};
    for (const TimeRange& replaced : replaced_ranges_.at(registry_path)) {
      for (const TimeRange& range : unknown_ranges_) {
        if (range.start >= replaced.end) continue;
        auto reported = report_lost_range(registry_path, {std::max(range.start, replaced.start), range.end});
        if (!reported) return reported;
      }
    }
    return {};
  }

  void apply_registry_entry(const RegistryEntry& entry, Timestamp timestamp) {
    TimeRange& lifetime =
        lifetimes_[entry.path].try_emplace(entry.story, TimeRange{{}, Timestamp::max()}).first->second;
    (entry.is_deletion ? lifetime.end : lifetime.start) = timestamp;
    ArchivedStory& story = stories_[entry.path];
    StoryRecord& record = story.record;
    if (record.story.id != entry.story) {
      // The entry is of an earlier story with this path, or of a later one that has archived nothing.
      const bool is_earlier = record.story.id && timestamp <= std::max(record.story.created_at, record.expired_through);
      if (is_earlier) return;
      story = {{.story = {entry.story, entry.path}, .expired_through = record.story.id ? timestamp : Timestamp()}};
    }
    if (entry.is_deletion) {
      record.state = StoryState::kDeleted;
      record.deleted_at = timestamp;
    } else {
      record.state = std::max(record.state, StoryState::kActive);
      record.story.created_at = timestamp;
    }
  }

  Result<void> resolve_range(const std::optional<TimeBound>& end, Timestamp now) {
    for (const auto& [path, story] : stories_) {
      // The watermarks of a deleted catalog are Timestamp::max().
      if (!story.catalog.is_deleted()) now = std::max({now, story.catalog.merged_through, get_complete_through(story)});
    }
    end_ = end ? resolve_bound(*end, now) : find_archived_end();
    // An empty range there would claim that the archive is complete through its start.
    if (!end && options_.start && resolve_bound(*options_.start, now) > end_) end_ = now;
    start_ = end_;
    for (const std::string& path : paths_) {
      const auto story = stories_.find(path);
      if (story == stories_.end()) {
        return is_registry_path(path)
                   ? make_error(ErrorCode::kNotFound, "the archive has no chronicle {:?}", get_chronicle_name(path))
                   : make_error(ErrorCode::kNotFound, "the archive has no story {:?}", path);
      }
      const StoryRecord& record = story->second.record;
      start_ = std::min(start_, select_default_start(record.story, get_expired_through(story->second),
                                                     list_unknown_ranges(record), end_));
    }
    if (options_.start) start_ = resolve_bound(*options_.start, now);
    if (start_ <= end_) return {};
    return make_error(ErrorCode::kInvalidArgument, "start={} is after end={}", start_, end_);
  }

  Timestamp find_archived_end() const {
    Timestamp complete_through = Timestamp::max();
    Timestamp events_end;
    Timestamp deleted_through;
    for (const auto& [path, story] : stories_) {
      const bool is_named = std::ranges::count(paths_, path) > 0;
      const bool is_member = std::ranges::count(paths_, std::string(get_chronicle_name(path)) + '/') > 0 &&
                             story.record.state == StoryState::kActive && !story.catalog.is_deleted();
      if (!is_named && !is_member) continue;
      if (story.record.state >= StoryState::kDeleting || story.catalog.is_deleted()) {
        deleted_through = std::max({deleted_through, story.record.deleted_at, story.record.story.created_at});
        continue;
      }
      complete_through = std::min(complete_through, get_complete_through(story));
      for (const Extent& extent : story.catalog.extents) {
        const bool may_have_events = extent.is_lost || extent.empty_through < extent.end;
        if (may_have_events && extent.end > get_expired_through(story)) events_end = std::max(events_end, extent.end);
      }
    }
    return complete_through == Timestamp::max() ? deleted_through : std::max(complete_through, events_end);
  }

  Result<void> add_story(const ArchivedStory& story, bool is_named) {
    const StoryRecord& record = story.record;
    const std::string& path = record.story.path;
    const Timestamp expired_through = get_expired_through(story);
    if (!is_named && record.story.created_at >= end_ && !has_registered_story_in_range(path) &&
        !may_lack_predecessor(record))
      return {};
    if (record.state >= StoryState::kDeleting || story.catalog.is_deleted()) {
      if (is_named) return skip_deleted_path(record);
      const bool is_earlier = record.state == StoryState::kDeleted && record.deleted_at <= start_;
      return is_earlier ? Result<void>() : skip_story(path, "was deleted", options_.skip_expired || !options_.start);
    }
    if (start_ < std::min(expired_through, end_) && !is_registry_path(path)) {
      const bool may_skip = options_.skip_expired || !options_.start;
      auto skipped = skip_story(path, fmt::format("has expired below {}", expired_through), may_skip);
      if (!skipped) return skipped;
    }
    for (TimeRange range : list_unknown_ranges(record)) {
      if (!is_named) range.start = std::max(range.start, record.story.created_at);  // The registry reports the rest.
      if (auto reported = report_lost_range(path, range); !reported) return reported;
    }
    // A story that is not registered yet starts after all that its registry has archived.
    if (is_named || record.state != StoryState::kCreating) {
      const Timestamp start = std::max({start_, expired_through, record.story.created_at});
      scan_->add_story(story, start, options_.filter, get_complete_through(story));
    }
    return {};
  }

  Result<void> skip_deleted_path(const StoryRecord& record) {
    for (const TimeRange& range : list_ranges_after_deletion(record, unknown_ranges_)) {
      if (auto reported = options_.start ? report_lost_range(record.story.path, range) : Result<void>(); !reported)
        return reported;
    }
    return skip_story(record.story.path, "was deleted", options_.skip_expired);
  }

  Result<void> report_lost_range(const std::string& path, const TimeRange& range) {
    if (std::max(range.start, start_) >= std::min(range.end, end_)) return {};
    const std::string source(is_registry_path(path) ? get_chronicle_name(path) : path);
    if (!options_.skip_lost) return make_lost_range_error(range, source);
    scan_->add_lost_range({source, range.start, range.end});
    return {};
  }

  bool has_registered_story_in_range(const std::string& path) const {
    return lifetimes_.contains(path) && std::ranges::any_of(lifetimes_.at(path), [this](const auto& entry) {
             return entry.second.start < end_ && entry.second.end > start_;
           });
  }

  // Returns whether a replaced range may have both entries of an earlier story with the path that the replay overlaps.
  bool may_lack_predecessor(const StoryRecord& record) const {
    const auto replaced = replaced_ranges_.find(std::string(get_chronicle_name(record.story.path)) + '/');
    if (replaced == replaced_ranges_.end()) return false;
    // `expired_through` bounds the time of that deletion, even after a retention has raised it.
    return start_ < record.expired_through && std::ranges::any_of(replaced->second, [&](const TimeRange& range) {
             return range.start < std::min(end_, record.expired_through) && range.end > start_;
           });
  }

  Result<void> skip_story(const std::string& path, const std::string& cause, bool may_skip) {
    scan_->add_skipped_story(path);
    return may_skip ? Result<void>() : make_expiry_error(path, cause);
  }

  Timestamp get_complete_through(const ArchivedStory& story) const {
    const Timestamp start = std::max({start_, story.record.story.created_at, get_expired_through(story)});
    const std::vector<Extent>& extents = story.catalog.extents;
    const auto gap = std::ranges::find_if(
        extents, [&](const Extent& extent) { return story.is_unproven_gap(extent) && extent.end > start; });
    return std::max({gap == extents.end() ? story.catalog.merged_through : gap->start, story.record.story.created_at,
                     story.record.expired_through});
  }

  ObjectStore& store_;
  const ReplayOptions& options_;
  const std::vector<std::string> paths_;
  std::map<std::string, ArchivedStory> stories_;                   // By path.
  std::map<std::string, std::map<StoryId, TimeRange>> lifetimes_;  // By path, from the registries.
  std::set<StoryId> recorded_stories_;  // Those that the snapshot or their own segments name.
  // By registry path, the lost ranges whose entries the snapshot replaces.
  std::map<std::string, std::vector<TimeRange>> replaced_ranges_;
  std::vector<StoryId> retired_stories_;
  std::vector<TimeRange> unknown_ranges_;
  Timestamp known_through_;
  Timestamp start_;
  Timestamp end_;
  std::shared_ptr<StoryReloader> reloader_;
  std::unique_ptr<ArchiveScan> scan_;
};

}  // namespace

Result<std::unique_ptr<ArchiveScan>> start_archive_replay(ObjectStore& store, const std::vector<std::string>& sources,
                                                          const ReplayOptions& options,
                                                          const std::optional<TimeBound>& end, Timestamp wall_time,
                                                          bool accepts_unverified_history) {
  const ReadSpecification specification{
      .sources = sources,
      .start = options.start,
      .end = end.value_or(Now{}),
      .parameters = {.filter = options.filter, .timeout = options.timeout, .page_bytes = options.page_bytes},
      .selection = make_selection(options),
      .fields = options.fields};
  if (const Result<void> valid = validate_specification(specification); !valid) return valid.error();
  return ArchivePlanner(store, options, list_distinct_paths(sources))
      .plan_scan(*specification.selection, end, wall_time, accepts_unverified_history);
}

}  // namespace storylog
