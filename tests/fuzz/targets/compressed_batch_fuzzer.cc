// The compressed form of append requests.
#include "core/compressed_batch.h"
#include "core/event_record.h"
#include "fuzz/targets/fuzz_target.h"

namespace storylog::fuzz {

std::string generate_seed(ValueGenerator& generator) {
  std::string records;
  while (generator.draw_bool(0.9)) {
    append_event_record(records, {kUnstamped, "id", generator.draw_bytes(1), "", generator.draw_bytes(100)});
  }
  // The other kinds are rare in comparison.
  if (generator.draw_bool()) append_event_record(records, {kUnstamped, "id", "large", "", std::string(9000, 'x')});
  return compress_batch(records);
}

bool check_input(std::string_view input) {
  constexpr size_t kMaxRecordBytes = 100'000;
  const Result<DecompressedBatch> batch = decompress_batch(SharedBytes(std::string(input)), kMaxRecordBytes);
  if (!batch) return false;
  const std::string_view records = batch->records.view();
  STORYLOG_CHECK(records.size() <= kMaxRecordBytes && *count_event_records(records) == batch->frame_indexes.size());
  STORYLOG_CHECK(decompress_batch(SharedBytes(compress_batch(records)), kMaxRecordBytes)->records.view() == records);
  return true;
}

}  // namespace storylog::fuzz
