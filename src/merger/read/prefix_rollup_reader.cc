#include "merger/read/prefix_rollup_reader.h"

#include "core/coverage.h"
#include "core/filter_matcher.h"
#include "core/logging.h"
#include "merger/files/pack_key.h"
#include "merger/files/prefix_rollup.h"

namespace storylog {
namespace {

constexpr size_t kCapacityBytes = 128 * kMiB;
constexpr size_t kEntryOverheadBytes = 200;

TierPage make_page(const ReadTierRequest& request, std::string_view rollup_records, Timestamp end) {
  TierPage page{.next_position = {end}};
  std::string records;
  FilterMatcher matcher(request.filter);
  for (const EventView event : EventRecords(rollup_records)) {
    if (is_before(event, request.position) || !matcher.matches_event(event.kind, event.run_id)) continue;
    if (!records.empty() && records.size() + event.get_record_size() > request.max_bytes) {
      page.next_position = get_position_before(event);
      break;
    }
    records += get_encoded_record(event);
  }
  page.records = SharedBytes(std::move(records));
  return page;
}

}  // namespace

PrefixRollupReader::PrefixRollupReader(Tiers& tiers) : tiers_(tiers), entries_(kCapacityBytes) {}

const PrefixRollupReader::Entry* PrefixRollupReader::find_entry(const Extent& pack) {
  const Entry* entry = entries_.find(pack.file);
  return entry != nullptr && tiers_.get_monotonic_time() < entry->expiry_time ? entry : nullptr;
}

const Extent* PrefixRollupReader::find_pack(const ReadTierRequest& request, const CatalogRecord& record) {
  if (request.selection.mode != SelectionMode::kLatest || request.tier == Tier::kMerged) return nullptr;
  const Extent* pack = find_prefix_rollup_pack(record, tiers_.options.collect_interval);
  if (pack == nullptr || request.position.timestamp >= pack->end || request.end < pack->end) return nullptr;
  const Entry* entry = find_entry(*pack);
  return entry != nullptr && entry->records.empty() ? nullptr : pack;
}

void PrefixRollupReader::read_page(const ReadTierRequest& request, const CatalogRecordPointer& record,
                                   const Extent& pack, const Callback<TierPage>& callback) {
  const Callback<SharedBytes> on_loaded = [request, record, end = pack.end,
                                           callback](const Result<SharedBytes>& records) {
    if (!records) return callback(records.error());
    if (records->empty()) return callback(Error{ErrorCode::kNotFound, "the story has no prefix rollup"});
    STORYLOG_COVER("merger.prefix_rollup_read");
    TierPage page = make_page(request, records->view(), end);
    page.record = record;
    callback(std::move(page));
  };
  if (const Entry* entry = find_entry(pack)) return post_result(tiers_.runtime, on_loaded, entry->records);
  loads_.join_request(pack.file, std::bind_front(&PrefixRollupReader::fetch_rollup, this, pack, kMinPrefixRollupBytes),
                      on_loaded);
}

void PrefixRollupReader::fetch_rollup(const Extent& pack, uint64_t size_bytes, const Callback<SharedBytes>& callback) {
  const auto on_read = [=, this](Result<std::string> bytes) {
    const Result<uint64_t> object_bytes = bytes ? decode_prefix_rollup_size(*bytes) : bytes.error();
    if (!object_bytes) return finish_fetch(pack, callback, object_bytes.error());
    if (*object_bytes > size_bytes) return fetch_rollup(pack, *object_bytes, callback);
    tiers_.fetcher.get_decode_pool().compute_result(
        [object = std::move(*bytes)] { return decode_prefix_rollup(object); },
        std::bind_front(&PrefixRollupReader::finish_fetch, this, pack, callback));
  };
  tiers_.archive.read_object_ranges(make_pack_key(pack, kPrefixRollupSuffix), {{0, size_bytes}}, on_read);
}

void PrefixRollupReader::finish_fetch(const Extent& pack, const Callback<SharedBytes>& callback,
                                      Result<std::optional<std::string>> records) {
  if (!records && is_retryable(records.error().code)) return callback(records.error());
  Entry entry;
  if (!records) {
    entry.expiry_time = tiers_.get_monotonic_time() + tiers_.options.collect_interval;
  } else if (*records) {
    entry.records = SharedBytes(std::move(**records));
  }
  if (!records && records.error().code == ErrorCode::kDataLoss) {
    const std::string key = make_pack_key(pack, kPrefixRollupSuffix);
    STORYLOG_LOG(kInfo, "replacing the derived archive object {}: {}", key, records.error());
    tiers_.archive.delete_derived_object(key);
  }
  entries_.insert(pack.file, entry, kEntryOverheadBytes + entry.records.size());
  callback(entry.records);
}

}  // namespace storylog
