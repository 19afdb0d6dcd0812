#include "replication/log/entry_store.h"

#include "core/coverage.h"
#include "core/hash.h"
#include "core/logging.h"
#include "replication/log/entry_batch.h"
#include "storage/wal/wal_range.h"

namespace storylog {
namespace {

constexpr size_t kMaxReadBytes = kMiB;
constexpr size_t kMaxReadEntryCount = 1024;

std::vector<BlockBoundary> list_blocks(const EntryContent& content) {
  if (!content.is_compressed()) return {};
  return *list_block_boundaries(content.compressed_payload.view(), kMaxEntryBytes);
}

// Requires that `stored_bytes` have passed their checksum. Also sets entry.blocks.
EntryContent decode_stored_entry(StoredEntry& entry, const SharedBytes& stored_bytes) {
  auto content = decode_entry_content(stored_bytes, entry.record.type == WalRecordType::kSnapshotEntry,
                                      entry.record.encoding == WalEncoding::kCompressedBlocks);
  STORYLOG_CHECK(content, "entry {} passed its checksum: {}", entry.record.index, content.error());
  entry.blocks = list_blocks(*content);
  return std::move(*content);
}

size_t sum_sizes(const std::vector<PayloadRange>& payload_ranges) {
  size_t size_bytes = 0;
  for (const PayloadRange& payload_range : payload_ranges) size_bytes += payload_range.size;
  return size_bytes;
}

// The padding of a compacted entry is compressed about 250 times.
size_t estimate_content_bytes(const StoredEntry& entry) {
  constexpr size_t kAssumedCompressionRatio = 16;
  if (entry.record.encoding == WalEncoding::kPlain) return entry.record.payload_size;
  return entry.blocks.empty() ? kAssumedCompressionRatio * entry.record.payload_size
                              : entry.blocks.back().content_offset;
}

// A lagging replica can replace its damaged copy by a compacted one before it learns that the events are published.
// A read from the disk verifies the checksum anyway.
bool is_range_erased(const StoredEntry& entry, const PayloadRange& range) {
  if (!entry.is_replacement) return false;
  if (range.offset + range.size >
      (entry.blocks.empty() ? entry.record.payload_size : entry.blocks.back().content_offset))
    return true;
  return entry.content &&
         compute_hash32(entry.content->payload.view().substr(range.offset, range.size)) != range.checksum;
}

// `blocks` is empty to read the stored bytes as they are.
WalRange locate_payload_range(const WalLocation& location, const std::vector<BlockBoundary>& blocks,
                              const PayloadRange& payload_range) {
  WalRange range{location.file->file, location.payload_offset + payload_range.offset,
                 payload_range.size,  std::nullopt,
                 payload_range.size,  payload_range.checksum};
  if (blocks.empty()) return range;
  const auto first = std::ranges::upper_bound(blocks, payload_range.offset, {}, &BlockBoundary::content_offset) - 1;
  const auto end =
      std::ranges::lower_bound(blocks, payload_range.offset + payload_range.size, {}, &BlockBoundary::content_offset);
  range.file_offset = location.payload_offset + first->stored_offset;
  range.stored_size = end->stored_offset - first->stored_offset;
  range.content_offset = payload_range.offset - first->content_offset;
  return range;
}

}  // namespace

struct EntryStore::DiskRead {
  std::string output;
  std::vector<WalRange> ranges;
  std::vector<EntryPointer> range_entries;

  void add_range(EntryPointer entry, WalRange range) {
    range.output_offset = output.size();
    output.append(range.size, '\0');
    ranges.push_back(std::move(range));
    range_entries.push_back(std::move(entry));
  }
};

EntryStore::EntryStore(PartitionId partition, Wal& wal, EntryCache& cache, WorkerPool& readers)
    : partition_(partition), wal_(wal), cache_(cache), readers_(readers) {}

void EntryStore::recover_record(const WalRecord& record, WalLocation location, std::string_view payload) {
  if (record.type == WalRecordType::kTrim) {
    if (record.index < trim_index_) return;
    // No entry may record that the snapshot committed, and the log cannot be applied from an earlier index.
    if (record.epoch) commit_entries(record.epoch, record.index);
    extract_entries_below(record.index);
    trim_record_ = std::move(location);
    return;
  }
  const auto entry =
      std::make_shared<StoredEntry>(StoredEntry{.record = record, .location = std::move(location), .is_synced = true});
  insert_entry(entry);
  if (!record.epoch) return;
  entry->content = decode_stored_entry(*entry, SharedBytes(std::string(payload)));
  if (record.commit_index > 0) release_recovered_contents(record.epoch, record.commit_index);
  commit_entries(record.epoch, record.commit_index);
}

// A commit shows that `epoch` was activated, so no failover carries over the entries of an earlier one.
void EntryStore::release_recovered_contents(Epoch epoch, LogIndex commit_index) {
  auto iterator = std::make_reverse_iterator(uncommitted_.upper_bound({epoch, commit_index}));
  for (; iterator != uncommitted_.rend() && iterator->second->content; ++iterator) iterator->second->content.reset();
}

WalRecord EntryStore::make_entry_record(Epoch epoch, const LogEntry& entry) const {
  const SharedBytes& payload = entry.content.get_stored_bytes();
  return {.partition = partition_,
          .epoch = epoch,
          .index = entry.index,
          .clock = entry.clock,
          .commit_index = get_commit_index(epoch),
          .payload_checksum = compute_hash64(payload.view()),
          .payload_size = static_cast<uint32_t>(payload.size()),
          .type = entry.content.is_snapshot ? WalRecordType::kSnapshotEntry : WalRecordType::kEntry,
          .encoding = entry.content.is_compressed() ? WalEncoding::kCompressedBlocks : WalEncoding::kPlain};
}

WalRecord EntryStore::make_trim_record(Epoch epoch, LogIndex snapshot_index) const {
  return {.partition = partition_,
          .epoch = epoch,
          .index = snapshot_index,
          .payload_checksum = compute_hash64(""),
          .type = WalRecordType::kTrim};
}

void EntryStore::add_entry(Epoch epoch, const LogEntry& entry) {
  const SharedBytes& payload = entry.content.get_stored_bytes();
  const WalRecord record = make_entry_record(epoch, entry);
  auto stored = std::make_shared<StoredEntry>(
      StoredEntry{record, wal_.append_record(record, payload), list_blocks(entry.content), entry.content});
  insert_entry(stored);
  unsynced_bytes_ += payload.size();
  wal_.wait_for_sync(scope_.bind([this, stored] {
    unsynced_bytes_ -= stored->record.payload_size;
    stored->is_synced = true;
    cache_.offer_entry(stored);
  }));
}

void EntryStore::insert_entry(const EntryPointer& entry) {
  const WalRecord& record = entry->record;
  if (!record.epoch) return insert_committed(entry);
  if (uncommitted_.emplace(std::pair(record.epoch, record.index), entry).second)
    uncommitted_bytes_ += record.payload_size;
}

void EntryStore::insert_committed(const EntryPointer& entry) {
  const LogIndex index = entry->record.index;
  if (index < trim_index_) return;
  STORYLOG_CHECK(!entry->is_committed, "index={}", index);
  entry->is_committed = true;
  committed_.insert_entry(entry);
  damaged_indexes_.erase(index);
  unreadable_indexes_.erase(index);
  superseded_indexes_.erase(index);
  cache_.offer_entry(entry);
}

EntryStore::UncommittedEntries::iterator EntryStore::erase_uncommitted(UncommittedEntries::iterator iterator) {
  STORYLOG_CHECK(uncommitted_bytes_ >= iterator->second->record.payload_size);
  uncommitted_bytes_ -= iterator->second->record.payload_size;
  return uncommitted_.erase(iterator);
}

void EntryStore::commit_entries(Epoch epoch, LogIndex commit_index) {
  commit_indexes_[epoch] = std::max(get_commit_index(epoch), commit_index);
  const auto end = uncommitted_.upper_bound({epoch, commit_index});
  for (auto iterator = uncommitted_.lower_bound({epoch, 0}); iterator != end; iterator = erase_uncommitted(iterator)) {
    insert_committed(iterator->second);
  }
}

void EntryStore::apply_epoch_chain(const std::vector<EpochRecord>& epochs) {
  if (epochs.empty()) return;
  for (size_t index = 1; index < epochs.size(); ++index)
    commit_entries(epochs[index - 1].number, epochs[index].base_index);
  const Epoch active_epoch = epochs.back().number;
  while (!uncommitted_.empty() && uncommitted_.begin()->first.first < active_epoch)
    erase_uncommitted(uncommitted_.begin());
  commit_indexes_.erase(commit_indexes_.begin(), commit_indexes_.lower_bound(active_epoch));

  for (const EpochRecord& epoch : epochs) {
    for (LogIndex index = committed_.find_next_index(epoch.base_index + 1); index < epoch.checkpoint_index;
         index = committed_.find_next_index(index + 1)) {
      const Epoch stored_epoch = committed_.find_entry(index)->record.epoch;
      if (stored_epoch && stored_epoch < epoch.number) superseded_indexes_.insert(index);
    }
  }
}

void EntryStore::discard_abandoned_salvages(const EpochRecord& active_epoch, uint64_t last_number) {
  const uint64_t active_number = active_epoch.base_index >> kSalvageIndexShift;
  if (active_number >= last_number) return;
  committed_.erase_entries((active_number + 1) << kSalvageIndexShift, (last_number + 1) << kSalvageIndexShift);
}

void EntryStore::trim_entries(LogIndex snapshot_index) {
  if (snapshot_index <= trim_index_) return;
  const EntryPointer snapshot = find_entry(Epoch(), snapshot_index);
  const WalLocation location =
      wal_.append_record(make_trim_record(snapshot ? snapshot->record.epoch : Epoch(), snapshot_index), {});
  // The entries keep their files until the trim record is durable; otherwise recovery could find an unexplained gap.
  wal_.wait_for_sync(
      scope_.bind([this, location, files = extract_entries_below(snapshot_index)] { trim_record_ = location; }));
}

bool EntryStore::is_compacted_copy(LogIndex index) const {
  const EntryPointer entry = find_entry(Epoch(), index);
  return entry && !entry->record.epoch && (entry->location.file->is_compacted || entry->location.file->is_recovered);
}

std::optional<Timestamp> EntryStore::find_clock(LogIndex index) const {
  const EntryPointer entry = find_entry(Epoch(), index);
  return entry ? std::optional(entry->record.clock) : std::nullopt;
}

LogIndex EntryStore::get_recorded_commit_index(LogIndex index) const {
  const EntryPointer entry = find_entry(Epoch(), index);
  return entry && entry->record.epoch ? entry->record.commit_index : 0;
}

void EntryStore::replace_entries(std::vector<LogEntry> entries, Callback<void> callback) {
  std::vector<EntryPointer> copies;
  std::vector<Wal::RecordWithPayload> records;
  for (const LogEntry& entry : entries) {
    records.push_back({make_entry_record(Epoch(), entry), entry.content.get_stored_bytes()});
    copies.push_back(std::make_shared<StoredEntry>(
        StoredEntry{.record = records.back().record, .blocks = list_blocks(entry.content), .is_synced = true}));
  }
  const bool has_trim_record =
      trim_record_.file && entries.front().index <= trim_index_ && trim_index_ <= entries.back().index;
  if (has_trim_record) records.push_back({make_trim_record(Epoch(), trim_index_)});
  auto on_written = [this, has_trim_record, trim_index = trim_index_, copies = std::move(copies),
                     callback = std::move(callback)](const Result<std::vector<WalLocation>>& locations) {
    if (!locations) return callback(locations.error());
    for (size_t index = 0; index < copies.size(); ++index) {
      copies[index]->location = (*locations)[index];
      if (committed_.has_entry(copies[index]->record.index)) insert_committed(copies[index]);
    }
    if (has_trim_record && trim_index == trim_index_) trim_record_ = locations->back();
    callback({});
  };
  wal_.write_compacted_file(std::move(records), scope_.bind(std::move(on_written)));
}

CommittedEntries::Files EntryStore::extract_entries_below(LogIndex index) {
  STORYLOG_CHECK(index >= trim_index_, "index={} trim_index={}", index, trim_index_);
  trim_index_ = index;
  for (auto* indexes : {&damaged_indexes_, &unreadable_indexes_, &superseded_indexes_})
    indexes->erase(indexes->begin(), indexes->lower_bound(index));
  raise_first_needed_index(index);
  return committed_.erase_entries(0, index);
}

void EntryStore::raise_first_needed_index(LogIndex snapshot_index) {
  first_needed_index_ = std::max(first_needed_index_, snapshot_index);
}

LogIndex EntryStore::get_commit_index(Epoch epoch) const {
  const auto iterator = commit_indexes_.find(epoch);
  return iterator == commit_indexes_.end() ? 0 : iterator->second;
}

const WalRecord* EntryStore::find_last_uncommitted(Epoch epoch, LogIndex index) const {
  const WalRecord* last_record = nullptr;
  for (auto iterator = uncommitted_.upper_bound({epoch, index}); iterator != uncommitted_.end(); ++iterator) {
    if (iterator->first != std::pair(epoch, ++index)) break;
    last_record = &iterator->second->record;
  }
  return last_record;
}

bool EntryStore::may_have_lost_entries(const EpochRecord& epoch, LogIndex log_end, IncarnationId writer) const {
  const WalProgress& progress = wal_.get_progress();
  if (epoch.has_wal_progress && !progress.covers_incarnation(writer)) return true;
  // Entries below the trim index are committed, but no remaining record needs to say so.
  if (progress.get_log_end(partition_, epoch.number) > std::max(log_end, trim_index_)) {
    STORYLOG_COVER("replication.log_end_missing");
    return true;
  }
  const EntryPointer last_entry = find_entry(epoch.number, log_end);
  const bool is_original_copy = last_entry && last_entry->record.epoch == epoch.number;
  return wal_.has_corruption_after(writer, is_original_copy ? last_entry->location : WalLocation());
}

LogIndex EntryStore::find_first_missing() {
  first_absent_index_ = std::max(first_absent_index_, first_needed_index_);
  while (committed_.has_entry(first_absent_index_)) ++first_absent_index_;
  LogIndex index = first_absent_index_;
  for (const auto* indexes : {&damaged_indexes_, &unreadable_indexes_, &superseded_indexes_}) {
    const auto iterator = indexes->lower_bound(first_needed_index_);
    if (iterator != indexes->end()) index = std::min(index, *iterator);
  }
  return index;
}

EntryStore::EntryPointer EntryStore::find_entry(Epoch epoch, LogIndex index) const {
  if (const auto iterator = uncommitted_.find({epoch, index}); iterator != uncommitted_.end()) return iterator->second;
  return committed_.find_entry(index);
}

std::vector<EntryStore::EntryPointer> EntryStore::list_entries(Epoch epoch, LogIndex first_index,
                                                               LogIndex last_index) const {
  std::vector<EntryPointer> entries;
  size_t size_bytes = 0;
  for (LogIndex index = first_index;
       index <= last_index && size_bytes < kMaxReadBytes && entries.size() < kMaxReadEntryCount; ++index) {
    EntryPointer entry = find_entry(epoch, index);
    if (!entry || (entry->is_committed && damaged_indexes_.contains(index))) break;
    // An unreadable entry is read alone, so that a bad sector fails no other.
    if (is_unreadable(index) && !entries.empty()) break;
    size_bytes += estimate_content_bytes(*entry);
    entries.push_back(std::move(entry));
    if (is_unreadable(index)) break;
  }
  return entries;
}

std::optional<std::vector<LogEntry>> EntryStore::find_cached_entries(Epoch epoch, LogIndex first_index,
                                                                     LogIndex last_index) const {
  std::vector<LogEntry> entries;
  for (const EntryPointer& entry : list_entries(epoch, first_index, last_index)) {
    if (!entry->content) return std::nullopt;
    entries.push_back({entry->record.index, entry->record.clock, *entry->content});
  }
  return entries;
}

void EntryStore::read_entries(Epoch epoch, LogIndex first_index, LogIndex last_index,
                              Callback<std::vector<LogEntry>> callback) {
  std::vector<LogEntry> entries;
  std::vector<EntryPointer> evicted_entries;
  DiskRead read;
  for (const EntryPointer& entry : list_entries(epoch, first_index, last_index)) {
    const WalRecord& record = entry->record;
    entries.push_back({record.index, record.clock, entry->content.value_or(EntryContent())});
    if (entry->content) continue;
    STORYLOG_CHECK(entry->is_synced, "entry {} left the cache before it was synced", record.index);
    evicted_entries.push_back(entry);
    const PayloadRange payload{record.index, 0, record.payload_size, static_cast<uint32_t>(record.payload_checksum)};
    read.add_range(entry, locate_payload_range(entry->location, {}, payload));
  }
  auto decode_output = [first_index, evicted_entries = std::move(evicted_entries), entries = std::move(entries),
                        callback = std::move(callback)](Result<std::string> output) mutable {
    if (!output) return callback(output.error());
    SharedBytes remaining(std::move(*output));
    for (const EntryPointer& entry : evicted_entries) {
      const WalRecord& record = entry->record;
      entries[record.index - first_index].content =
          decode_stored_entry(*entry, remaining.substr(0, record.payload_size));
      remaining = remaining.substr(record.payload_size);
    }
    callback(std::move(entries));
  };
  read_from_disk(std::move(read), std::move(decode_output));
}

std::optional<std::string> EntryStore::find_cached_payload_ranges(
    const std::vector<PayloadRange>& payload_ranges) const {
  std::string output;
  output.reserve(sum_sizes(payload_ranges));
  EntryPointer entry;
  for (const PayloadRange& payload_range : payload_ranges) {
    if (entry == nullptr || entry->record.index != payload_range.index)
      entry = committed_.get_entry(payload_range.index);
    if (!entry->content || is_range_erased(*entry, payload_range)) return std::nullopt;
    output.append(entry->content->payload.view().substr(payload_range.offset, payload_range.size));
  }
  return output;
}

void EntryStore::read_payload_ranges(const std::vector<PayloadRange>& payload_ranges, Callback<std::string> callback) {
  DiskRead read;
  read.output.reserve(sum_sizes(payload_ranges));
  EntryPointer entry;
  for (const PayloadRange& payload_range : payload_ranges) {
    if (entry == nullptr || entry->record.index != payload_range.index)
      entry = committed_.get_entry(payload_range.index);
    if (is_range_erased(*entry, payload_range)) {
      const Error error = make_error(ErrorCode::kUnavailable, "the events of entry {} of partition {} are published",
                                     payload_range.index, partition_);
      return readers_.compute_result([error] { return Result<std::string>(error); }, scope_.bind(std::move(callback)));
    }
    if (entry->content) {
      read.output.append(entry->content->payload.view().substr(payload_range.offset, payload_range.size));
    } else {
      read.add_range(entry, locate_payload_range(entry->location, entry->blocks, payload_range));
    }
  }
  read_from_disk(std::move(read), std::move(callback));
}

void EntryStore::read_from_disk(DiskRead read, Callback<std::string> callback) {
  std::vector<EntryPointer> entries = std::move(read.range_entries);  // The worker thread must not release them.
  const auto shared_read = std::make_shared<DiskRead>(std::move(read));
  auto on_read = [this, shared_read, entries = std::move(entries),
                  callback = std::move(callback)](const std::vector<WalRangeFailure>& failures) {
    if (failures.empty()) return callback(std::move(shared_read->output));
    for (const auto& [range_index, error] : failures) mark_for_repair(*entries[range_index], error);
    callback(make_error(ErrorCode::kUnavailable, "entry {} of partition {} is being repaired on this keeper: {}",
                        entries[failures.front().range_index]->record.index, partition_,
                        failures.front().error.message));
  };
  readers_.compute_result([shared_read] { return read_wal_ranges(shared_read->ranges, shared_read->output); },
                          scope_.bind(std::move(on_read)));
}

void EntryStore::mark_for_repair(const StoredEntry& entry, const Error& error) {
  STORYLOG_COVER("replication.damaged_entry");
  const LogIndex index = entry.record.index;
  // Another copy may have replaced it during the read. An uncommitted one belongs to an epoch that has ended.
  const EntryPointer current = committed_.find_entry(index);
  if (!current || current->location.file != entry.location.file ||
      current->location.payload_offset != entry.location.payload_offset)
    return;
  if (error.code == ErrorCode::kDataLoss) {
    unreadable_indexes_.erase(index);
    if (damaged_indexes_.insert(index).second)
      STORYLOG_LOG(kError, "partition={} index={} is damaged: {}", partition_, index, error.message);
  } else if (!damaged_indexes_.contains(index)) {
    if (unreadable_indexes_.empty())
      STORYLOG_LOG(kError, "partition={} index={} is unreadable: {}", partition_, index, error.message);
    unreadable_indexes_.insert(index);
    last_read_error_ = error.message;
  }
}

Result<void> EntryStore::check_disk_reads() const {
  if (unreadable_indexes_.empty()) return {};
  return make_error(ErrorCode::kUnavailable, "cannot read entry {} of partition {}: {}", *unreadable_indexes_.begin(),
                    partition_, last_read_error_);
}

void EntryStore::retry_unreadable_entries(const Task& on_read) {
  if (unreadable_indexes_.empty() || std::exchange(is_retrying_read_, true)) return;
  const LogIndex index = *unreadable_indexes_.begin();
  read_entries(Epoch(), index, index, [this, index, on_read](const Result<std::vector<LogEntry>>& entries) {
    is_retrying_read_ = false;
    if (!entries) return;
    unreadable_indexes_.erase(index);
    on_read();
    retry_unreadable_entries(on_read);
  });
}

}  // namespace storylog
