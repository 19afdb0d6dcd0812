#include "replication/log/committed_entries.h"

#include <algorithm>

#include "core/logging.h"

namespace storylog {

void CommittedEntries::insert_entry(const EntryPointer& entry) {
  const LogIndex index = entry->record.index;
  entry->is_replacement = has_entry(index);
  if (entry->is_replacement) erase_entries(index, index + 1);
  record_bytes_ += kWalRecordHeaderBytes + entry->record.payload_size;
  if (entry->content) cached_indexes_.push_back(index);
  if (entry->content || !try_pack_entry(*entry)) unpacked_.emplace_hint(unpacked_.end(), index, entry);
  pack_evicted_entries();
}

void CommittedEntries::pack_evicted_entries() {
  for (; !cached_indexes_.empty(); cached_indexes_.pop_front()) {
    const auto entry = unpacked_.find(cached_indexes_.front());
    if (entry == unpacked_.end()) continue;
    if (entry->second->content) return;
    if (try_pack_entry(*entry->second)) unpacked_.erase(entry);
  }
}

bool CommittedEntries::try_pack_entry(const StoredEntry& entry) {
  constexpr int64_t kMaxCommitDistance = (1 << 27) - 1;
  static_assert(kMaxEntryBytes < (1 << 25));
  const WalRecord& record = entry.record;
  STORYLOG_CHECK(entry.is_synced && !entry.content, "index={}", record.index);
  const int64_t commit_distance =
      record.commit_index == 0 ? 0 : static_cast<int64_t>(record.index - record.commit_index);
  if (record.encoding != WalEncoding::kPlain || record.payload_size > kMaxEntryBytes ||
      entry.location.payload_offset > UINT32_MAX || std::abs(commit_distance) > kMaxCommitDistance)
    return false;

  const auto [element, is_new] = pages_.try_emplace(record.index / kPageEntryCount);
  if (is_new) cache_.add_metadata_bytes(sizeof(Page));
  Page& page = element->second;
  auto source = std::ranges::find_if(page.sources, [&](const Source& candidate) {
    return candidate.file == entry.location.file && candidate.epoch == record.epoch;
  });
  if (source == page.sources.end()) {
    source = std::ranges::find(page.sources, size_t{0}, &Source::entry_count);
    if (source == page.sources.end()) source = page.sources.emplace(source);
    *source = {entry.location.file, record.epoch};
  }
  ++source->entry_count;
  ++page.entry_count;
  page.entries[record.index % kPageEntryCount] = {
      .clock = record.clock,
      .payload_checksum = static_cast<uint32_t>(record.payload_checksum),
      .payload_offset = static_cast<uint32_t>(entry.location.payload_offset),
      .payload_size = record.payload_size,
      .source_index = static_cast<uint32_t>(source - page.sources.begin()),
      .commit_distance = static_cast<int32_t>(commit_distance),
      .has_commit_index = record.commit_index != 0,
      .is_present = true,
      .is_snapshot = record.type == WalRecordType::kSnapshotEntry,
      .is_replacement = entry.is_replacement};
  return true;
}

CommittedEntries::Files CommittedEntries::erase_entries(LogIndex first_index, LogIndex end_index) {
  Files files;
  const auto keep_file = [&](const std::shared_ptr<WalFile>& file) {
    if (files.empty() || files.back() != file) files.push_back(file);
  };
  for (auto entry = unpacked_.lower_bound(first_index); entry != unpacked_.end() && entry->first < end_index;
       entry = unpacked_.erase(entry)) {
    record_bytes_ -= kWalRecordHeaderBytes + entry->second->record.payload_size;
    keep_file(entry->second->location.file);
  }
  for (auto next = pages_.lower_bound(first_index / kPageEntryCount);
       next != pages_.end() && next->first * kPageEntryCount < end_index;) {
    const auto element = next++;
    Page& page = element->second;
    const LogIndex page_start = element->first * kPageEntryCount;
    const LogIndex page_end = std::min(page_start + kPageEntryCount, end_index);
    for (LogIndex index = std::max(page_start, first_index); index < page_end; ++index) {
      PackedEntry& entry = page.entries[index - page_start];
      if (!entry.is_present) continue;
      entry.is_present = false;
      --page.entry_count;
      record_bytes_ -= kWalRecordHeaderBytes + entry.payload_size;
      Source& source = page.sources[entry.source_index];
      keep_file(source.file);
      if (--source.entry_count == 0) source.file.reset();
    }
    if (page.entry_count > 0) continue;
    pages_.erase(element);
    cache_.remove_metadata_bytes(sizeof(Page));
  }
  return files;
}

const CommittedEntries::Page* CommittedEntries::find_page(LogIndex index) const {
  const auto page = pages_.find(index / kPageEntryCount);
  return page != pages_.end() && page->second.entries[index % kPageEntryCount].is_present ? &page->second : nullptr;
}

CommittedEntries::EntryPointer CommittedEntries::find_entry(LogIndex index) const {
  if (const auto entry = unpacked_.find(index); entry != unpacked_.end()) return entry->second;
  const Page* page = find_page(index);
  if (page == nullptr) return nullptr;
  const PackedEntry& entry = page->entries[index % kPageEntryCount];
  const Source& source = page->sources[entry.source_index];
  const WalRecord record{.partition = partition_,
                         .epoch = source.epoch,
                         .index = index,
                         .clock = entry.clock,
                         .commit_index = entry.has_commit_index ? index - entry.commit_distance : 0,
                         .payload_checksum = entry.payload_checksum,
                         .payload_size = entry.payload_size,
                         .type = entry.is_snapshot ? WalRecordType::kSnapshotEntry : WalRecordType::kEntry};
  return std::make_shared<StoredEntry>(StoredEntry{.record = record,
                                                   .location = {source.file, entry.payload_offset},
                                                   .is_synced = true,
                                                   .is_committed = true,
                                                   .is_replacement = entry.is_replacement});
}

CommittedEntries::EntryPointer CommittedEntries::get_entry(LogIndex index) const {
  EntryPointer entry = find_entry(index);
  STORYLOG_CHECK(entry != nullptr, "partition={} has no committed entry with index={}", partition_, index);
  return entry;
}

LogIndex CommittedEntries::find_next_index(LogIndex index) const {
  const auto unpacked = unpacked_.lower_bound(index);
  const LogIndex end_index = unpacked == unpacked_.end() ? kMaxLogIndex : unpacked->first;
  for (auto page = pages_.lower_bound(index / kPageEntryCount); page != pages_.end(); ++page) {
    const LogIndex page_start = page->first * kPageEntryCount;
    for (index = std::max(index, page_start); index < page_start + kPageEntryCount; ++index) {
      if (index >= end_index) return end_index;
      if (page->second.entries[index - page_start].is_present) return index;
    }
  }
  return end_index;
}

}  // namespace storylog
