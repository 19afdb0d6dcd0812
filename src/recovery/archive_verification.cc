#include "recovery/archive_verification.h"

#include <boost/icl/interval_set.hpp>
#include <map>
#include <mutex>

#include "merger/catalog/segment_locator.h"
#include "merger/files/file_summary.h"
#include "recovery/pack_search.h"
#include "recovery/pack_verification.h"

namespace storylog {
namespace {

constexpr size_t kThreadCount = 8;
constexpr size_t kStoryThreadCount = 16;
constexpr uint64_t kMaxPackBytes = 256 * kMiB;  // Of all threads together.

using TimeSet = boost::icl::interval_set<int64_t>;

TimeSet::interval_type make_interval(Timestamp start, Timestamp end) {
  return TimeSet::interval_type::right_open(get_nanoseconds(start), get_nanoseconds(end));
}

std::map<StoryId, const ArchivedStory*> index_stories(const std::vector<ArchivedStory>& stories) {
  std::map<StoryId, const ArchivedStory*> stories_by_id;
  for (const ArchivedStory& story : stories) stories_by_id[story.record.story.id] = &story;
  return stories_by_id;
}

struct UnreadableFile {
  std::string key;
  std::string cause;
  std::vector<SegmentFileEntry> entries;  // Empty if both its summary and its table are unreadable too.
};

std::vector<ArchiveLoss> list_metadata_losses(const ArchiveContent& content) {
  std::vector<ArchiveLoss> losses;
  if (content.truncation) {
    const auto& [key, is_damaged] = *content.truncation;
    const std::string cause = is_damaged ? "it is damaged" : fmt::format("the object before {} is missing", key);
    losses.push_back({is_damaged ? key : "metadata/", cause + ", so later changes of stories and tokens are lost"});
  }
  for (const std::string& key : content.damaged_tail_keys)
    losses.push_back({key, "it is damaged, so a restore reports the last idle time of stories as lost"});
  return losses;
}

Timestamp find_verified_through(const ArchiveContent& content) {
  Timestamp verified_through = content.known_through;
  for (const ArchivedStory& story : content.stories) {
    const StoryRecord& record = story.record;
    if (record.state != StoryState::kActive) continue;
    const std::vector<Extent>& extents = story.catalog.extents;
    const auto gap = std::ranges::find_if(extents, std::bind_front(&ArchivedStory::is_unproven_gap, std::cref(story)));
    const Timestamp archived_through = gap != extents.end() ? gap->start : story.catalog.merged_through;
    const Timestamp first_time =
        std::max(record.story.created_at - record.story.acceptance_window, record.expired_through);
    verified_through = std::min(verified_through, std::max(archived_through, first_time));
  }
  return verified_through;
}

class Verifier {
 public:
  Verifier(ObjectStore& store, const VerificationOptions& options, bool checks_etcd)
      : store_(store), options_(options), counts_{.has_checked_etcd = checks_etcd} {}

  // Thread-safe.
  Result<void> verify_directory(size_t directory_index) {
    // A summary is written after its object and deleted before it.
    const Result<std::vector<SegmentFileId>> summarized_files = list_summarized_files(store_, directory_index);
    if (!summarized_files) return summarized_files.error();
    const Result<std::vector<ArchiveObject>> objects = list_archive_directory(store_, directory_index);
    if (!objects) return objects.error();
    std::map<SegmentFileId, std::optional<ArchiveObject>> originals;
    for (const SegmentFileId file : *summarized_files) originals.emplace(file, std::nullopt);
    for (const ArchiveObject& object : *objects) {
      originals[object.file] = object.key == make_archive_key(object.file) ? std::optional(object) : std::nullopt;
    }
    for (const auto& [file, original] : originals) {
      if (auto verified = verify_file(file, original); !verified) return verified;
    }
    return {};
  }

  // Records the ranges that need no object, or that the options exclude. Call it first.
  void skip_unselected_ranges(const ArchiveContent& content) {
    for (const ArchivedStory& story : content.stories) {
      TimeSet& times = verified_times_[story.record.story.id];
      const bool is_skipped = story.record.story.path <= options_.resume_after;
      times += make_interval(Timestamp::min(),
                             is_skipped ? Timestamp::max() : std::max(get_retained_start(story), options_.since));
      for (const Extent& extent : story.published_losses) times += make_interval(extent.start, extent.end);
    }
  }

  // Records the ranges for which the catalogs of `content` need no unreadable object. Call it after verify_directory.
  // A repeated call reads only the packs that may replace unreadable ones.
  Result<void> add_catalogs(const ArchiveContent& content) {
    for (const ArchivedStory& story : content.stories) {
      for (const Extent& extent : story.catalog.extents) {
        if (extent.is_pack() || (extent.is_lost && !extent.file)) continue;
        if (auto added = add_verified_times(story, extent); !added) return added;
      }
    }
    const std::vector<ArchivedStory>& stories = content.stories;
    std::vector<bool> is_intact(stories.size());
    size_t intact_prefix_count = 0;
    const Result<void> added = call_in_parallel(stories.size(), kStoryThreadCount, [&](size_t index) -> Result<void> {
      const Result<bool> has_only_intact_packs = add_packs(stories[index]);
      if (!has_only_intact_packs) return has_only_intact_packs.error();
      const std::scoped_lock lock(mutex_);
      is_intact[index] = *has_only_intact_packs;
      for (; intact_prefix_count < stories.size() && is_intact[intact_prefix_count]; ++intact_prefix_count) {
        if (options_.on_progress && !has_added_catalogs_ && unreadable_files_.empty())
          options_.on_progress(stories[intact_prefix_count].record.story.path);
      }
      return {};
    });
    has_added_catalogs_ = true;
    return added;
  }

  Result<ArchiveVerification> make_report(const ArchiveContent& content) {
    const std::vector<ArchivedStory>& stories = content.stories;
    ArchiveVerification report = counts_;
    report.losses = list_metadata_losses(content);
    report.verified_through = find_verified_through(content);
    std::map<StoryId, const ArchivedStory*> stories_by_id = index_stories(stories);
    std::map<StoryId, TimeSet>& verified_times = stories.empty() ? intact_times_ : verified_times_;
    std::map<StoryId, TimeSet> explained_times = verified_times;
    std::ranges::sort(unreadable_files_, {}, &UnreadableFile::key);
    for (const UnreadableFile& file : unreadable_files_) {
      ArchiveLoss loss{file.key, file.cause};
      for (const auto& [id, extent, source_file] : file.entries) {
        const ArchivedStory* story = stories_by_id[id];
        // Only the newest story of each path is described, and the others were deleted.
        if (story == nullptr ? !stories.empty() : !is_retained(*story, extent)) continue;
        const auto interval = make_interval(extent.start, extent.end);
        explained_times[id] += interval;
        if (boost::icl::contains(verified_times[id], interval)) continue;
        loss.ranges.push_back(
            {story ? story->record.story.path : fmt::format("{}", id), extent.empty_through, extent.end});
      }
      if (!loss.ranges.empty()) report.losses.push_back(std::move(loss));
    }
    for (const ArchivedStory& story : stories) {
      const TimeSet& times = explained_times[story.record.story.id];
      if (auto added = add_catalog_losses(story, times, report.losses); !added) return added.error();
    }
    return report;
  }

 private:
  using EntryKey = std::pair<SegmentFileId, uint64_t>;  // The file and the offset in it.

  static bool is_retained(const ArchivedStory& story, const Extent& extent) {
    return story.record.state < StoryState::kDeleting && extent.end > get_retained_start(story);
  }

  static Timestamp get_retained_start(const ArchivedStory& story) {
    return std::max(story.record.expired_through, story.catalog.expired_through);
  }

  // Returns whether all packs that it has read are intact. Thread-safe for different stories.
  Result<bool> add_packs(const ArchivedStory& story) {
    const StoryId id = story.record.story.id;
    std::unique_lock lock(mutex_);
    // The first call's catalog bounds the report.
    Timestamp& needed_end = needed_ends_[id];
    if (!has_added_catalogs_) needed_end = story.catalog.merged_through;
    TimeSet& verified_times = verified_times_[id];
    lock.unlock();
    const auto is_needed = [&](const Extent& extent) {
      return is_retained(story, extent) && extent.start < needed_end &&
             !boost::icl::contains(verified_times, make_interval(extent.start, extent.end));
    };
    Result<VerifiedPacks> packs = verify_packs(store_, id, story.catalog.extents, is_needed, options_, budget_);
    if (!packs) return packs.error();
    for (const TimeRange& range : packs->intact_ranges) verified_times += make_interval(range.start, range.end);
    std::vector<UnreadablePack>& unreadable_packs = packs->unreadable_packs;
    // etcd's catalog proves that the others were not published.
    if (!has_added_catalogs_ && !counts_.has_checked_etcd)
      unreadable_packs.insert(unreadable_packs.end(), story.unreadable_packs.begin(), story.unreadable_packs.end());
    lock.lock();
    counts_.object_count += packs->object_count;
    counts_.verified_bytes += packs->verified_bytes;
    for (auto& [extent, cause] : unreadable_packs) {
      needed_end = std::max(needed_end, extent.end);
      extent.empty_through = std::max(extent.empty_through, extent.start);
      if (!unreadable_pack_files_.insert(extent.file).second) continue;
      unreadable_files_.push_back({make_pack_key(extent), cause, {{id, extent}}});
    }
    return unreadable_packs.empty();
  }

  // Returns whether a partial pass needs the content of a shared object.
  Result<bool> has_selected_entry(const ArchiveObject& object) const {
    const Result<SegmentFileTable> table = read_object_table(store_, object);
    if (!table) return table.error().code == ErrorCode::kUnavailable ? Result<bool>(table.error()) : true;
    return std::ranges::any_of(table->entries, [this](const SegmentFileEntry& entry) {
      const auto times = verified_times_.find(entry.story);
      return times != verified_times_.end() &&
             !boost::icl::contains(times->second, make_interval(entry.extent.start, entry.extent.end));
    });
  }

  // Returns false unless the file has objects, and all of them are known to be intact and have readable tables.
  Result<bool> add_known_file(SegmentFileId file, const std::optional<ArchiveObject>& original) {
    if (!options_.is_known_intact) return false;
    const Result<std::vector<ArchiveObject>> objects =
        original ? std::vector{*original} : list_rewritten_objects(store_, file);
    if (!objects) return objects.error();
    if (objects->empty() || !std::ranges::all_of(*objects, options_.is_known_intact, &ArchiveObject::key)) return false;
    for (const ArchiveObject& object : *objects) {
      const Result<SegmentFileTable> table = read_object_table(store_, object);
      if (!table) return table.error().code == ErrorCode::kUnavailable ? Result<bool>(table.error()) : false;
      const std::scoped_lock lock(mutex_);
      ++counts_.object_count;
      // add_verified_times reads the manifests that it needs.
      for (const SegmentFileEntry& entry : table->entries) {
        if (entry.extent.level == 0) add_intact_segment(file, entry);
      }
    }
    return true;
  }

  // Requires `mutex_`.
  void add_intact_segment(SegmentFileId file, const SegmentFileEntry& entry) {
    intact_times_[entry.story] += make_interval(entry.extent.start, entry.extent.end);
    intact_entries_.try_emplace(EntryKey(file, entry.extent.bytes.offset));
  }

  Result<void> verify_file(SegmentFileId file, const std::optional<ArchiveObject>& original) {
    const Result<bool> is_selected = options_.is_partial() && original ? has_selected_entry(*original) : true;
    if (!is_selected || !*is_selected) return is_selected ? Result<void>() : is_selected.error();
    const Result<bool> is_added = add_known_file(file, original);
    if (!is_added) return is_added.error();
    if (*is_added) return {};
    const Result<VerifiedFile> verified =
        verify_archived_file(store_, file, original ? std::optional(original->size_bytes) : std::nullopt);
    if (!verified && verified.error().code != ErrorCode::kDataLoss) return verified.error();
    if (!verified) return add_unreadable_file(file, original, verified.error());
    add_intact_object(file, verified->draft);
    return verified->successor_key.empty() ? Result<void>() : verify_other_successors(file, verified->successor_key);
  }

  // Readers use them for the entries that the successor at `verified_key` lacks.
  Result<void> verify_other_successors(SegmentFileId file, const std::string& verified_key) {
    const Result<std::vector<ArchiveObject>> successors = list_rewritten_objects(store_, file);
    if (!successors) return successors.error();
    for (const ArchiveObject& successor : *successors) {
      if (successor.key == verified_key) continue;
      const Result<void> verified = verify_additional_entries(successor);
      if (!verified && verified.error().code != ErrorCode::kDataLoss && verified.error().code != ErrorCode::kNotFound)
        return verified.error();
    }
    return {};
  }

  Result<void> verify_additional_entries(const ArchiveObject& successor) {
    const Result<SegmentFileTable> table = read_object_table(store_, successor);
    if (!table) return table.error();
    const auto is_verified = [&](const SegmentFileEntry& entry) {
      const std::scoped_lock lock(mutex_);
      return intact_entries_.contains(EntryKey(successor.file, entry.extent.bytes.offset));
    };
    if (std::ranges::all_of(table->entries, is_verified)) return {};
    const Result<SegmentFileDraft> draft = read_verified_object(store_, successor);
    if (!draft) return draft.error();
    add_intact_object(successor.file, *draft);
    return {};
  }

  void add_intact_object(SegmentFileId file, const SegmentFileDraft& draft) {
    const std::scoped_lock lock(mutex_);
    ++counts_.object_count;
    counts_.verified_bytes += draft.content.size();
    uint64_t packed_offset = 0;
    for (const SegmentFileEntry& entry : draft.table.entries) {
      const Extent& extent = entry.extent;
      if (extent.level == 0) {
        add_intact_segment(file, entry);
      } else if (Result<Manifest> manifest =
                     decode_manifest(entry.story, draft.content.substr(packed_offset, extent.bytes.size_bytes))) {
        intact_entries_.try_emplace(EntryKey(file, extent.bytes.offset), std::move(manifest->extents));
      }
      packed_offset += extent.bytes.size_bytes;
    }
  }

  Result<void> add_verified_times(const ArchivedStory& story, const Extent& extent) {
    if (!is_retained(story, extent)) return {};
    const StoryId id = story.record.story.id;
    const EntryKey key(extent.file, extent.bytes.offset);
    if (extent.level == 0) {
      if (!extent.file || intact_entries_.contains(key)) verified_times_[id] += make_interval(extent.start, extent.end);
      return {};
    }
    if (!intact_entries_.contains(key)) {
      Result<Manifest> manifest = read_archived_manifest(store_, id, extent);
      if (!manifest) return manifest.error().code == ErrorCode::kDataLoss ? Result<void>() : manifest.error();
      intact_entries_.try_emplace(key, std::move(manifest->extents));
    }
    for (const Extent& child : intact_entries_.at(key)) {
      if (auto added = add_verified_times(story, child); !added) return added;
    }
    return {};
  }

  // Returns the key of the first damaged successor of `file`, or else that of its missing original.
  Result<std::string> find_damaged_successor(SegmentFileId file) {
    const Result<std::vector<ArchiveObject>> successors = list_rewritten_objects(store_, file);
    if (!successors) return successors.error();
    for (const ArchiveObject& successor : *successors) {
      const Result<SegmentFileDraft> content = read_verified_object(store_, successor);
      if (!content && content.error().code == ErrorCode::kDataLoss) return successor.key;
    }
    return make_archive_key(file);
  }

  Result<void> add_unreadable_file(SegmentFileId file, const std::optional<ArchiveObject>& original,
                                   const Error& cause) {
    const Result<std::string> key = original ? original->key : find_damaged_successor(file);
    if (!key) return key.error();
    UnreadableFile unreadable{*key, cause.message};
    if (Result<FileSummary> summary = read_file_summary(store_, file)) {
      if (!summary->manifests.empty()) return {};  // Readers use that copy, and the scrubber restores the object.
      unreadable.entries = std::move(summary->entries);
    } else if (summary.error().code != ErrorCode::kDataLoss) {
      return summary.error();
    } else if (Result<SegmentFileTable> table = original ? read_object_table(store_, *original) : cause) {
      unreadable.entries = std::move(table->entries);
    }
    const std::scoped_lock lock(mutex_);
    unreadable_files_.push_back(std::move(unreadable));
    return {};
  }

  // Finds the objects that are lost together with their summaries.
  Result<void> add_unexplained_losses(const ArchivedStory& story, const Extent& extent, const TimeSet& explained_times,
                                      std::vector<ArchiveLoss>& losses) {
    const bool is_empty = extent.level == 0 && extent.empty_through == extent.end;
    if (!is_retained(story, extent) || is_empty) return {};
    const TimeSet missing_times =
        TimeSet(make_interval(std::max(extent.start, story.catalog.expired_through), extent.end)) - explained_times;
    if (missing_times.empty()) return {};
    if (extent.level > 0) {
      const Result<Manifest> manifest = read_archived_manifest(store_, story.record.story.id, extent);
      if (manifest) return add_manifest_losses(story, *manifest, explained_times, losses);
      if (manifest.error().code != ErrorCode::kDataLoss) return manifest.error();
    }
    ArchiveLoss& loss = losses.emplace_back(ArchiveLoss{.cause = "the catalog has this range, but no object holds it"});
    if (extent.file) loss.object_key = make_archive_key(extent);
    for (const auto& interval : missing_times) {
      loss.ranges.push_back(
          {story.record.story.path, make_timestamp(interval.lower()), make_timestamp(interval.upper())});
    }
    return {};
  }

  Result<void> add_catalog_losses(const ArchivedStory& story, const TimeSet& explained_times,
                                  std::vector<ArchiveLoss>& losses) {
    for (const Extent& extent : story.catalog.extents) {
      if (story.is_unproven_gap(extent)) continue;
      if (auto added = add_unexplained_losses(story, extent, explained_times, losses); !added) return added;
    }
    return {};
  }

  // An extent without a file is empty, or was published as lost.
  Result<void> add_manifest_losses(const ArchivedStory& story, const Manifest& manifest, const TimeSet& explained_times,
                                   std::vector<ArchiveLoss>& losses) {
    for (const Extent& extent : manifest.extents) {
      if (!extent.file) continue;
      if (auto added = add_unexplained_losses(story, extent, explained_times, losses); !added) return added;
    }
    return {};
  }

  ObjectStore& store_;
  const VerificationOptions& options_;
  std::mutex mutex_;
  ArchiveVerification counts_;
  std::map<EntryKey, std::vector<Extent>> intact_entries_;  // With the extents of those that are manifests.
  std::map<StoryId, TimeSet> intact_times_;                 // Of all intact segments. Used only if there is no catalog.
  std::map<StoryId, TimeSet> verified_times_;               // See add_catalogs.
  std::vector<UnreadableFile> unreadable_files_;
  std::set<SegmentFileId> unreadable_pack_files_;  // Those among `unreadable_files_`.
  std::map<StoryId, Timestamp> needed_ends_;       // No later pack matters for the report.
  bool has_added_catalogs_ = false;
  ByteBudget budget_{kMaxPackBytes};
};

void apply_later_expiry(std::vector<ArchivedStory>& stories, const std::vector<ArchivedStory>& later_stories) {
  std::map<StoryId, const ArchivedStory*> later_by_id = index_stories(later_stories);
  for (ArchivedStory& story : stories) {
    const ArchivedStory* later = later_by_id[story.record.story.id];
    if (later != nullptr) story.record = later->record;
    story.catalog.expired_through = later != nullptr ? later->catalog.expired_through : Timestamp::max();
  }
}

}  // namespace

Result<ArchiveVerification> verify_archive(ObjectStore& store, const VerificationOptions& options) {
  // The catalogs come first, so that every object that they name is in the listings.
  std::optional<MetadataValues> current_values;
  if (options.list_current_values) {
    if (Result<MetadataValues> values = options.list_current_values()) current_values = std::move(*values);
  }
  const bool checks_etcd = current_values.has_value();
  Result<ArchiveContent> content =
      load_archive_content(store, {{}, std::exchange(current_values, {}), options.accepts_unverified_history});
  if (!content && content.error().code != ErrorCode::kNotFound) return content.error();
  Verifier verifier(store, options, checks_etcd && content);
  const Result<std::vector<size_t>> indexes = list_used_directories(store);
  if (!indexes) return indexes.error();
  if (content) verifier.skip_unselected_ranges(*content);
  const Result<void> verified =
      call_in_parallel(indexes->size(), options.is_known_intact ? kArchiveReadConcurrency : kThreadCount,
                       [&](size_t index) { return verifier.verify_directory((*indexes)[index]); });
  if (!verified) return verified.error();
  if (auto added = content ? verifier.add_catalogs(*content) : Result<void>(); !added) return added.error();
  Result<ArchiveVerification> report = content ? verifier.make_report(*content) : verifier.make_report({});
  if (report && !content) report->losses.push_back({"metadata/", content.error().message});
  if (!report || !content) return report;
  // The archived catalog lags, so it may name none of the lost objects. A chronicle's registry never expires.
  const auto is_live = [](const ArchivedStory& story) { return story.record.state != StoryState::kDeleted; };
  if (report->losses.empty() && report->object_count == 0 && !options.is_partial() &&
      std::ranges::any_of(content->stories, is_live)) {
    return Error{ErrorCode::kNotFound,
                 "the archive has stories, but no object in packs/ or segments/; they are lost or not archived yet"};
  }
  if (report->losses.empty()) return report;
  // A running cluster may have deleted objects meanwhile: expired ones, and unpublished copies of others.
  if (checks_etcd) {
    Result<MetadataValues> values = options.list_current_values();
    if (!values) return values.error();
    current_values = std::move(*values);
  }
  Result<ArchiveContent> later = load_archive_content(store, {.current_values = std::move(current_values)});
  if (!later) return later.error();
  verifier.skip_unselected_ranges(*later);
  if (auto added = verifier.add_catalogs(*later); !added) return added.error();
  apply_later_expiry(content->stories, later->stories);
  // A listing that races with the cluster's writes can show a gap in the metadata, but not the same one twice.
  if (content->truncation && (!later->truncation || later->truncation->key != content->truncation->key))
    content->truncation.reset();
  return verifier.make_report(*content);
}

}  // namespace storylog
