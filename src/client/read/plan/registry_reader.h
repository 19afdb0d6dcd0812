#pragma once

#include <deque>
#include <functional>
#include <string>

#include "client/read/plan/chronicle_cache.h"
#include "client/read/scan/story_reader.h"

namespace storylog {

// Does the I/O for a MemberTable: it reads the chronicle's registry story, and looks up its members.
// No event of a story precedes its registration, so the table is final as far as the registry is.
// A coordinator's story records replace a range of the registry that is lost, or that the mergers cannot serve.
// The session caches the final entries and the layouts, so a later read of a recent range needs only the keepers.
class RegistryReader {
 public:
  using StoryHandler = std::function<void(StoryLayout)>;

  RegistryReader(ReadContext& context, MemberTable& members, StoryLayout registry_layout, StoryHandler on_story);
  // Holds the read back until it has resolved the registry. While a follow's chronicle does not exist, the read
  // advances as far as a coordinator confirms that.
  RegistryReader(ReadContext& context, MemberTable& members, const std::string& registry_path, StoryHandler on_story);
  RegistryReader(const RegistryReader&) = delete;
  RegistryReader& operator=(const RegistryReader&) = delete;
  ~RegistryReader();

  // Consumes the fetched registry entries and requests their stories' layouts.
  void advance_registry();
  // Must follow advance_registry.
  void request_pages();

 private:
  void resolve_registry();
  void confirm_absence();
  void start_reading(StoryLayout registry_layout);
  // Applies all entries again.
  void rewind_registry();
  void open_registry(Timestamp start);
  // `records` are those of the earlier pages.
  void request_records(Timestamp max_end, const std::shared_ptr<std::vector<StoryRecord>>& records);
  void replace_lost_range(Timestamp max_end, const ListStoryRecordsReply& reply);
  void apply_entries();
  void cache_final_entries();
  void request_layout(StoryId story);
  void handle_reply(StoryId story, MonotonicTime request_time, Result<GetStoryReply> reply);
  void handle_layout(StoryId story, Result<GetStoryReply> reply);
  void handle_lost_story(StoryId story, bool is_layout_fresh);

  ReadContext& context_;
  MemberTable& members_;
  const StoryHandler on_story_;
  // Exactly one of these two exists. The first one's floor is a time below which the registry has no entry.
  std::optional<VerdictTracker::Source> unresolved_registry_;
  std::unique_ptr<StoryReader> registry_;
  StoryLayout registry_layout_;
  std::shared_ptr<CachedChronicle> cache_;
  std::deque<CachedChronicle::Entry> uncached_entries_;
  size_t request_count_ = 0;          // Of unanswered lookups.
  bool has_skipped_entries_ = false;  // Records have replaced them.
  bool uses_old_layouts_ = false;     // No coordinator has answered.
  CallbackScope scope_;
};

}  // namespace storylog
