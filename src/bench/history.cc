#include "bench/history.h"

#include <algorithm>

#include "bench/events/split_mix.h"
#include "core/format.h"
#include "core/hash.h"

namespace storylog::bench {
namespace {

struct BucketComparison {
  EventDigest acknowledged;
  uint64_t unknown_count = 0;
  EventDigest read;

  bool is_consistent() const {
    // Unless events with an unknown outcome were stored, the digests must be equal.
    if (read.event_count <= acknowledged.event_count) return read == acknowledged;
    return read.event_count <= acknowledged.event_count + unknown_count;
  }
};

}  // namespace

void EventDigest::add_event(Timestamp timestamp, std::string_view operation_id, uint32_t checksum) {
  ++event_count;
  hash_sum += compute_hash64(operation_id, mix_values(get_nanoseconds(timestamp), checksum));
}

void EventDigest::add_digest(const EventDigest& other) {
  event_count += other.event_count;
  hash_sum += other.hash_sum;
}

void AppendHistory::add_history(const AppendHistory& other) {
  for (const auto& [bucket_index, other_bucket] : other.buckets) {
    AppendBucket& bucket = buckets[bucket_index];
    bucket.acknowledged.add_digest(other_bucket.acknowledged);
    bucket.acknowledged_rare.add_digest(other_bucket.acknowledged_rare);
    bucket.unknown_count += other_bucket.unknown_count;
  }
  for (const auto& [writer_index, count] : other.unknown_counts_by_writer)
    unknown_counts_by_writer[writer_index] += count;
  highest_timestamp = std::max(highest_timestamp, other.highest_timestamp);
  has_failures = has_failures || other.has_failures;
}

std::vector<std::string> compare_histories(const AppendHistory& appends, const ReadHistory& reads) {
  std::map<int64_t, BucketComparison> comparisons;
  for (const auto& [bucket_index, bucket] : appends.buckets) {
    comparisons[bucket_index] = {reads.is_filtered ? bucket.acknowledged_rare : bucket.acknowledged,
                                 bucket.unknown_count};
  }
  for (const auto& [bucket_index, digest] : reads.buckets) comparisons[bucket_index].read = digest;

  std::vector<std::string> violations;
  for (const auto& [bucket_index, comparison] : comparisons) {
    if (comparison.is_consistent()) continue;
    violations.push_back(
        fmt::format("the events read differ from those acknowledged in bucket={}: read_count={} acknowledged_count={} "
                    "unknown_count={} is_filtered={}",
                    bucket_index, comparison.read.event_count, comparison.acknowledged.event_count,
                    comparison.unknown_count, reads.is_filtered));
  }
  for (const auto& [writer_index, sequence] : reads.reordered_sequences_by_writer) {
    if (appends.unknown_counts_by_writer.contains(writer_index)) continue;
    violations.push_back(fmt::format("writer={} sequence={} is duplicated or out of order", writer_index, sequence));
  }
  return violations;
}

}  // namespace storylog::bench
