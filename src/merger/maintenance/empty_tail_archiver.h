#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "merger/files/empty_tails.h"
#include "merger/maintenance/metadata_archiver.h"
#include "merger/read/empty_tail_probe.h"
#include "merger/tiers.h"

namespace storylog {

// On the merger that mirrors the metadata, periodically writes the EmptyTail of every story to the archive.
// Mergers that race only waste work.
class EmptyTailArchiver {
 public:
  EmptyTailArchiver(Tiers& tiers, const MetadataArchiver& metadata_archiver);

 private:
  void schedule_pass(size_t story_count);
  void start_pass();
  void probe_stories(const KeyListing& story_records);
  void write_tails(size_t story_count);
  void probe_page(const std::vector<StoryDescriptor>& stories, Freshness freshness, const Task& on_done);
  // Yields whether it needs the current record.
  void probe_story(const StoryDescriptor& story, const CatalogRecord& record, Freshness freshness,
                   const std::function<void(bool)>& on_done);

  Tiers& tiers_;
  const MetadataArchiver& metadata_archiver_;
  EmptyTailProbe probe_;
  // The archive's, then updated by each pass, so a story keeps its tail while its keepers are down.
  std::optional<StoredEmptyTails> stored_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace storylog
