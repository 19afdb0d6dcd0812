#include "keeper/state/entry_compaction.h"

#include <algorithm>

#include "core/compressed_blocks.h"

namespace storylog::keeper {
namespace {

bool has_events(SectionType type) {
  return type == SectionType::kEvents || type == SectionType::kCompressedEvents || type == SectionType::kGroupedEvents;
}

// A shard is removed only after it has ended and is published.
bool is_finished(const StoredShard* shard) {
  return shard == nullptr || (shard->record.has_ended() && !shard->record.has_unpublished_events());
}

// Returns the lowest timestamp above the section's events. The section was applied, so it is well-formed.
Timestamp find_event_end(const EntrySection& section) {
  Timestamp end;
  if (section.type == SectionType::kEvents) {
    std::ignore =
        visit_section_events(section, [&](const EventView& event) { end = std::max(end, event.timestamp + 1ns); });
    return end;
  }
  const CompressedEvents events =
      *(section.type == SectionType::kGroupedEvents ? parse_grouped_events(section.body)
                                                    : parse_compressed_events(section.body));
  const auto count = std::ranges::count_if(events.digests, [](EventDigest digest) { return digest.is_skipped == 0; });
  return count == 0 ? end : section.first_stamp + Duration(count);
}

// Changes the type and the first stamp of `section` if its body is no longer needed, and returns whether it did.
bool try_erase_section(const PartitionState& state, EntrySection& section, RetainedEvents& retained) {
  const StoredShard* shard = state.find_shard(section.shard);
  if (section.type == SectionType::kDictionary) {
    // A dictionary has samples of events, and later entries may need it.
    if (!is_finished(shard)) {
      retained.shards.try_emplace(section.shard);
      return false;
    }
    section.type = SectionType::kErasedDictionary;
    section.first_stamp = shard == nullptr ? Timestamp() : shard->record.trimmed_through;
    return true;
  }
  if (!has_events(section.type)) return false;
  const Timestamp end = find_event_end(section);
  if (shard == nullptr || end <= shard->record.trimmed_through) {
    section.type = SectionType::kErasedEvents;
    section.first_stamp = end;
    return true;
  }
  RetainedEvents::ShardEvents& events = retained.shards[section.shard];
  events = {std::max(events.end, end), events.size_bytes + section.body.size()};
  retained.size_bytes += section.body.size();
  if (end <= state.get_clock() - shard->record.story.get_open_duration()) retained.overdue_bytes += section.body.size();
  return false;
}

}  // namespace

EntryContent compact_entry(const PartitionState& state, const LogEntry& entry, RetainedEvents& retained) {
  if (entry.content.is_snapshot) return entry.content;
  std::vector<EntrySection> sections = *parse_entry_payload(entry.content.payload.view());
  bool is_changed = false;
  size_t fixed_section_count = 0;  // The event index has offsets into the last of them.
  for (size_t index = 0; index < sections.size(); ++index) {
    is_changed |= try_erase_section(state, sections[index], retained);
    if (has_events(sections[index].type)) fixed_section_count = index + 1;
  }
  if (!is_changed) return entry.content;

  EntryBuilder builder(state.get_version());
  bool has_padding = false;
  for (size_t index = 0; index < sections.size(); ++index) {
    const auto& [type, shard, first_stamp, body] = sections[index];
    const bool is_erased = type == SectionType::kErasedEvents || type == SectionType::kErasedDictionary;
    const size_t padding_bytes = is_erased && index < fixed_section_count ? body.size() : 0;
    has_padding |= padding_bytes > 0;
    builder.add_section(
        {type, shard, SharedBytes(is_erased ? std::string(padding_bytes, '\0') : std::string(body)), first_stamp});
  }
  EntryContent content = builder.take_content();
  if (has_padding) {
    std::string blocks;
    append_compressed_blocks(blocks, content.payload.view());
    content.compressed_payload = SharedBytes(std::move(blocks));
  }
  return content;
}

bool needs_compaction(const PartitionState& state, const RetainedEvents& retained) {
  uint64_t published_bytes = 0;
  for (const auto& [shard_id, events] : retained.shards) {
    const StoredShard* shard = state.find_shard(shard_id);
    if (is_finished(shard)) return true;
    if (events.end <= shard->record.trimmed_through) published_bytes += events.size_bytes;
  }
  return 2 * published_bytes > retained.size_bytes;
}

}  // namespace storylog::keeper
