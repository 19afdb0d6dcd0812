// Lookups in an id file that may be damaged: each gives the right answer or an error.
#include <set>

#include "fuzz/targets/fuzz_target.h"
#include "simulator/simulator.h"
#include "storage/id_file/id_file_directory.h"

namespace storylog::fuzz {
namespace {

struct FileInput {
  std::string id_section;
  uint8_t repeat_count = 0;  // Lets a short input fill several blocks.
  std::vector<IdKey> keys;
  uint16_t damage_offset = 0;
  std::string damage;

  STORYLOG_FIELDS((1, id_section), (2, repeat_count), (3, keys), (4, damage_offset), (5, damage))
};

constexpr TimeRange kRange{Timestamp(), Timestamp::max()};

std::set<IdLocation> list_locations(const FileInput& input) {
  std::vector<IdLocation> decoded;
  decode_id_sections(input.id_section, decoded);
  std::set<IdLocation> locations;
  for (IdLocation location : decoded) {
    for (int index = 0; index <= input.repeat_count && kRange.contains(location.timestamp); ++index) {
      ++location.content_checksum;
      locations.insert(location);
    }
  }
  return locations;
}

}  // namespace

std::string generate_seed(ValueGenerator& generator) {
  auto input = generator.draw_value<FileInput>();
  input.id_section = std::string(view_bytes(generator.draw_value<Hash128>())).append(48, 'a');
  input.damage.clear();
  return serialize(input);
}

bool check_input(std::string_view input) {
  const Result<FileInput> file = deserialize<FileInput>(input);
  if (!file || file->id_section.size() > 512) return false;
  const std::set<IdLocation> distinct_locations = list_locations(*file);
  if (distinct_locations.empty()) return false;
  std::vector locations(distinct_locations.begin(), distinct_locations.end());
  Simulator simulator;
  FileSystem& file_system = simulator.start_process("merger").get_file_system();
  const IdFileDirectory directory(file_system, "/data");
  const IdFilePointer id_file =
      *directory.write_file({.range = kRange, .sections = {std::make_shared<std::vector<IdLocation>>(locations)}}, 0);
  const std::string path = "/data/ids-v2/" + file_system.list_directory("/data/ids-v2")->at(0);
  STORYLOG_CHECK((*file_system.open_file(path, OpenMode::kReadWrite))
                     ->write(file->damage_offset, std::array{std::string_view(file->damage)}));

  if (const Result<IdFilterPart> part = directory.build_filter_part({&id_file, 1}, 3, 0)) {
    IdFilter filter(3);
    filter.append_part(*part);
    for (const IdLocation& location : locations) STORYLOG_CHECK(filter.may_contain(IdFilterProbe(location.key)));
  }
  std::set<IdKey> keys(file->keys.begin(), file->keys.end());
  keys.insert(locations.back().key);
  std::vector<IdLocation> matches;
  if (!directory.find_keys(*id_file, std::vector(keys.begin(), keys.end()), matches)) return false;
  std::erase_if(locations, [&](const IdLocation& location) { return !keys.contains(location.key); });
  STORYLOG_CHECK(matches == locations);
  return true;
}

}  // namespace storylog::fuzz
