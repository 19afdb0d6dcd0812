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
  run_concurrent_loop(
      tiers_.runtime, stories->size(), kMaxProbeCount,
      [this, stories](size_t index, const Task& on_done) {
        probe_story((*stories)[index], Freshness::kCached, on_done);
      },
      [this, story_count] { write_tails(story_count); });
}

void EmptyTailArchiver::write_tails(size_t story_count) {
  tiers_.archive.run_maintenance_job<std::vector<std::string>>(
      [stored = stored_.value()](ObjectStore& store) { return replace_empty_tails(store, stored); },
      [this, story_count](Result<std::vector<std::string>> keys) {
        if (keys) stored_.value().keys = std::move(*keys);
        schedule_pass(story_count);
      });
}

// The cached record serves while the story stays idle: the keepers refuse the probe once they have trimmed its start.
void EmptyTailArchiver::probe_story(const StoryDescriptor& story, Freshness freshness, const Task& on_done) {
  tiers_.catalog.read_record(story.id, freshness, [=, this](const Result<CatalogRecordPointer>& record) {
    if (!record) return on_done();
    const std::vector<Extent>& extents = (*record)->extents;
    const auto unarchived = std::ranges::find_if_not(extents, &Extent::is_archived);
    const bool is_archived = unarchived == extents.end();
    const Timestamp start = is_archived ? (*record)->merged_through : unarchived->start;
    const auto record_tail = [=, this](const Result<Timestamp>& end) {
      if (freshness == Freshness::kCached && !(is_archived && end))
        return probe_story(story, Freshness::kCurrent, on_done);
      if (end && *end > start) stored_.value().tails[story.id] = {story.id, start, *end};
      on_done();
    };
    if (!is_archived) return record_tail(unarchived->is_lost ? start : unarchived->empty_through);
    probe_.find_empty_through(story, start, std::max(start, tiers_.clock.get_time()), 0s, record_tail);
  });
}

}  // namespace storylog
