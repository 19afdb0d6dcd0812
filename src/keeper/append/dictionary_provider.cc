#include "keeper/append/dictionary_provider.h"

#include "core/event_record.h"
#include "keeper/append/dictionary_builder.h"

namespace storylog::keeper {
namespace {

constexpr int kIntervalsPerLifetime = 6;
// A shard is busy once the small requests of one interval have this multiple of a dictionary's size.
constexpr size_t kMinIntervalBytesPerDictionaryByte = 16;
constexpr size_t kMaxBusyShardCount = 512;
constexpr size_t kMaxSampleBytes = 4 * kKiB;

}  // namespace

DictionaryProvider::DictionaryProvider(PartitionContext& partition)
    : partition_(partition),
      expiry_timer_(partition.keeper.node.runtime, partition.keeper.options.dictionary_lifetime / kIntervalsPerLifetime,
                    [this] { expire_dictionaries(); }) {}

MonotonicTime DictionaryProvider::compute_expiry() const {
  return partition_.keeper.node.runtime.get_monotonic_time() + partition_.keeper.options.dictionary_lifetime;
}

void DictionaryProvider::sample_append(const AppendCall& call) {
  if (!can_use_dictionary(call.records.size())) return;
  const size_t dictionary_bytes = partition_.keeper.options.dictionary_bytes;
  auto found = busy_shards_.find(call.request.shard);
  if (found != busy_shards_.end() && found->second.current) return;
  if (found == busy_shards_.end() || found->second.samples.empty()) {
    const size_t interval_bytes = recent_bytes_[call.request.shard] += call.records.size();
    if (interval_bytes < kMinIntervalBytesPerDictionaryByte * dictionary_bytes) return;
  }
  if (found == busy_shards_.end()) {
    if (busy_shards_.size() == kMaxBusyShardCount) return;
    found = busy_shards_.emplace(call.request.shard, BusyShard{.expiry = compute_expiry()}).first;
  }
  // One event per request, so that the samples come from many writers.
  BusyShard& shard = found->second;
  const std::string_view record = get_encoded_record(decode_event_record(call.records.data()));
  if (shard.sample_bytes < 2 * dictionary_bytes) {
    shard.sample_bytes += shard.samples.emplace_back(record.substr(0, kMaxSampleBytes)).size();
    return;
  }
  // With at most one dictionary per log index, all dictionaries in the committed log have different ids.
  const LogIndex index = partition_.log.get_next_index();
  if (std::exchange(last_build_index_, index) == index) return;
  shard = {.current = build_dictionary(shard.samples, index),
           .previous = std::move(shard.previous),
           .expiry = compute_expiry()};
}

std::string DictionaryProvider::offer_dictionary(const AppendCall& call, std::string_view story_path) const {
  if (!call.request.accepts_dictionary) return {};
  const auto found = busy_shards_.find(call.request.shard);
  if (found == busy_shards_.end() || !found->second.current) return {};
  const ZstdDictionary& dictionary = *found->second.current;
  // A dictionary contains the events of other writers.
  if (dictionary.get_hash() == call.request.dictionary_hash || !call.responder.has_right(Right::kRead, story_path))
    return {};
  return std::string(dictionary.get_bytes().view());
}

SharedDictionary DictionaryProvider::find_dictionary(ShardId shard, uint64_t hash) const {
  const auto found = busy_shards_.find(shard);
  if (found == busy_shards_.end()) return nullptr;
  for (const SharedDictionary* dictionary : {&found->second.current, &found->second.previous}) {
    if (*dictionary && (*dictionary)->get_hash() == hash) return *dictionary;
  }
  return nullptr;
}

void DictionaryProvider::expire_dictionaries() {
  recent_bytes_.clear();
  const MonotonicTime now = partition_.keeper.node.runtime.get_monotonic_time();
  erase_if(busy_shards_, [&](const auto& element) { return element.second.expiry <= now && !element.second.current; });
  for (auto& [shard_id, shard] : busy_shards_) {
    if (shard.expiry <= now) shard = {.previous = std::move(shard.current), .expiry = compute_expiry()};
  }
}

}  // namespace storylog::keeper
