// The payload of a log entry.
#include "fuzz/targets/fuzz_target.h"
#include "keeper/state/entry_format.h"

namespace storylog::fuzz {
namespace {

constexpr ClusterVersion kAnyVersion = UINT8_MAX;

void check_id_entries(std::string_view bytes) {
  const auto entries = keeper::parse_id_entries(bytes);
  if (!entries) return;
  std::string output;
  for (const auto& entry : *entries) append_id_entry(output, entry);
  // The last byte of an entry is a flag, for which any non-zero value is accepted.
  STORYLOG_CHECK(output.size() == bytes.size() && output.starts_with(bytes.substr(0, keeper::kIdEntryBytes - 1)));
}

}  // namespace

std::string generate_seed(ValueGenerator& generator) {
  keeper::EntryBuilder builder(kAnyVersion);
  do {
    builder.add_section({generator.draw_value<keeper::SectionType>(), generator.draw_value<ShardId>(),
                         SharedBytes(generator.draw_bytes(100)), generator.draw_value<Timestamp>()});
  } while (generator.draw_bool());
  return std::string(builder.take_content().payload.view());
}

bool check_input(std::string_view input) {
  const auto sections = keeper::parse_entry_payload(input);
  if (!sections || sections->empty()) return false;
  keeper::EntryBuilder builder(kAnyVersion);
  for (const keeper::EntrySection& section : *sections) {
    check_id_entries(section.body);
    if (const auto events = keeper::parse_compressed_events(section.body)) {
      const std::string frames = std::string(events->frames[0]).append(events->frames[1]);
      STORYLOG_CHECK(encode_compressed_events(events->digests, frames) == section.body);
    }
    if (const auto events = keeper::parse_grouped_events(section.body))
      STORYLOG_CHECK(events->run_kind_hashes.size() <= events->digests.size());
    builder.add_section({section.type, section.shard, SharedBytes(std::string(section.body)), section.first_stamp});
  }
  STORYLOG_CHECK(builder.take_content().payload.view() == input);
  return true;
}

}  // namespace storylog::fuzz
