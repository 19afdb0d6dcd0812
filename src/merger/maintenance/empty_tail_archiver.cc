#include "merger/maintenance/empty_tail_archiver.h"

#include "metadata/keys.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr Duration kMinPassInterval = 1s;
constexpr Duration kMaxBaseInterval = 30s;
// A story costs a read from its keepers and at most one metadata read, so this allows 50 of each a second on average.
constexpr Duration kPassIntervalPerStory = 20ms;
constexpr size_t kMaxProbeCount = 2;

}  // namespace

EmptyTailArchiver::EmptyTailArchiver(Tiers& tiers, const MetadataArchiver& metadata_archiver)
    : tiers_(tiers), metadata_archiver_(metadata_archiver), probe_(tiers), timer_(tiers.runtime.create_timer()) {
  if (tiers.archive.is_configured()) schedule_pass(0);
}

void EmptyTailArchiver::schedule_pass(size_t story_count) {
  const Duration interval = kPassIntervalPerStory * static_cast<int64_t>(story_count);
  timer_->start(std::max(std::clamp(tiers_.options.archive_after, kMinPassInterval, kMaxBaseInterval), interval),
                [this] { start_pass(); });
}

void EmptyTailArchiver::start_pass() {
  if (!metadata_archiver_.is_responsible()) {
    stored_.reset();
    return schedule_pass(0);
  }
  if (!stored_) {
    return tiers_.archive.run_maintenance_job<StoredEmptyTails>(load_empty_tails,
                                                                [this](Result<StoredEmptyTails> stored) {
                                                                  if (!stored) return schedule_pass(0);
                                                                  stored_ = std::move(*stored);
                                                                  start_pass();
                                                                });
  }
  tiers_.metadata.list_keys(std::string(kStoryPrefix), [this](const Result<KeyListing>& story_records) {
    story_records ? probe_stories(*story_records) : schedule_pass(0);
  });
}

void EmptyTailArchiver::probe_stories(const KeyListing& story_records) {
  const auto stories = std::make_shared<std::vector<StoryDescriptor>>();
  EmptyTails previous_tails = std::exchange(stored_.value().tails, {});
  for (const KeyValue& entry : story_records.entries) {
    const Result<StoryRecord> record = deserialize_versioned<StoryRecord>(entry.value);
    if (!record || record->state != StoryState::kActive) continue;
    stories->push_back(record->story);
    stored_.value().tails.insert(previous_tails.extract(record->story.id));
  }
  const size_t story_count = story_records.entries.size();
  if (stories->empty()) return schedule_pass(story_count);
  static constexpr size_t kPageSize = Transaction::kMaxOperationCount;
  const auto start_page = [this, stories](size_t index, const Task& on_done) {
    const auto remainder = std::span(*stories).subspan(index * kPageSize);
    const auto page = remainder.first(std::min(remainder.size(), kPageSize));
    probe_page({page.begin(), page.end()}, Freshness::kCached, on_done);
  };
  run_concurrent_loop(tiers_.runtime, (stories->size() + kPageSize - 1) / kPageSize, 1, start_page,
                      [this, story_count] { write_tails(story_count); });
}

// The page's catalog records share one request to the metadata store. A cached one serves while its story stays idle.
void EmptyTailArchiver::probe_page(const std::vector<StoryDescriptor>& stories, Freshness freshness,
                                   const Task& on_done) {
  std::set<StoryId> ids;
  for (const StoryDescriptor& story : stories) ids.insert(story.id);
  tiers_.catalog.read_records(ids, freshness, [=, this](const CatalogRecords& records) {
    const auto active_stories = std::make_shared<std::vector<StoryDescriptor>>();
    const auto start_probe = [=, this](size_t index, const Task& on_probed) {
      const auto record = records.find(stories[index].id);
      if (record == records.end()) return on_probed();
      probe_story(stories[index], *record->second, freshness, [=, story = stories[index]](bool needs_current_record) {
        if (needs_current_record) active_stories->push_back(story);
        on_probed();
      });
    };
    run_concurrent_loop(tiers_.runtime, stories.size(), kMaxProbeCount, start_probe, [=, this] {
      active_stories->empty() ? on_done() : probe_page(*active_stories, Freshness::kCurrent, on_done);
    });
  });
}

void EmptyTailArchiver::write_tails(size_t story_count) {
  tiers_.archive.run_maintenance_job<std::vector<std::string>>(
      [stored = stored_.value()](ObjectStore& store) { return replace_empty_tails(store, stored); },
      [this, story_count](Result<std::vector<std::string>> keys) {
        if (keys) stored_.value().keys = std::move(*keys);
        schedule_pass(story_count);
      });
}

// The keepers refuse the probe if they have trimmed its start since `record` was read.
void EmptyTailArchiver::probe_story(const StoryDescriptor& story, const CatalogRecord& record, Freshness freshness,
                                    const std::function<void(bool)>& on_done) {
  const auto unarchived = std::ranges::find_if_not(record.extents, &Extent::is_archived);
  const bool is_archived = unarchived == record.extents.end();
  const Timestamp start = is_archived ? record.merged_through : unarchived->start;
  const auto record_tail = [=, this, id = story.id](const Result<Timestamp>& end) {
    if (freshness == Freshness::kCached && !(is_archived && end)) return on_done(true);
    if (end && *end > start) stored_.value().tails[id] = {id, start, *end};
    on_done(false);
  };
  if (!is_archived) return record_tail(unarchived->is_lost ? start : unarchived->empty_through);
  probe_.find_empty_through(story, start, std::max(start, tiers_.clock.get_time()), 0s, record_tail);
}

}  // namespace storylog
