#include "merger/files/pack_key.h"

#include <charconv>

#include "core/format.h"
#include "core/logging.h"
#include "storage/object_keys.h"
#include "storage/segment/segment_file.h"

namespace storylog {
namespace {

constexpr size_t kNumberLength = 16;
constexpr std::string_view kNamePattern = "################-################-####-################.";

uint64_t parse_hexadecimal(std::string_view text) {
  uint64_t value = 0;
  std::from_chars(text.data(), text.data() + text.size(), value, 16);
  return value;
}

// Returns the key up to END.
std::string format_key_start(StoryId story, Timestamp end) {
  const std::chrono::year_month_day date(std::chrono::floor<std::chrono::days>(end));
  return fmt::format("{}{:04}-{:02}-{:02}/{:016x}", make_pack_prefix(story), static_cast<int>(date.year()),
                     static_cast<unsigned>(date.month()), static_cast<unsigned>(date.day()), get_nanoseconds(end));
}

}  // namespace

std::string make_pack_prefix(StoryId story) { return fmt::format("{}{:016x}/", kPackPrefix, story); }

std::string make_pack_key(const Extent& pack, std::string_view suffix) {
  STORYLOG_CHECK(pack.is_pack(), "file={:016x} is no pack", pack.file);
  return fmt::format("{}-{:016x}-{:02x}{:02x}-{:016x}{}", format_key_start(pack.pack_story, pack.end),
                     get_nanoseconds(pack.start), pack.level, pack.pack_generation, pack.file, suffix);
}

std::string make_pack_key_bound(StoryId story, Timestamp end) {
  return format_key_start(story, std::max(end, Timestamp())) + '.';  // It sorts after the '-' of the keys.
}

std::optional<Extent> parse_pack_key(std::string_view key) {
  const std::string_view name = key.substr(key.rfind('/') + 1, kNamePattern.size());
  if (!key.starts_with(kPackPrefix) || !matches_key_pattern(name, kNamePattern)) return std::nullopt;
  const auto parse_time = [](std::string_view text) {
    return make_timestamp(static_cast<int64_t>(parse_hexadecimal(text)));
  };
  constexpr size_t kRankOffset = 2 * (kNumberLength + 1);
  const Extent pack{
      .start = parse_time(name.substr(kNumberLength + 1, kNumberLength)),
      .end = parse_time(name.substr(0, kNumberLength)),
      .file = SegmentFileId{parse_hexadecimal(name.substr(kRankOffset + 5, kNumberLength))},
      .level = static_cast<uint8_t>(parse_hexadecimal(name.substr(kRankOffset, 2))),
      .pack_story = StoryId{parse_hexadecimal(key.substr(std::string_view(kPackPrefix).size(), kNumberLength))},
      .pack_generation = static_cast<uint8_t>(parse_hexadecimal(name.substr(kRankOffset + 2, 2)))};
  const bool is_valid = pack.is_pack() && pack.file && Timestamp() <= pack.start && pack.start < pack.end &&
                        key.starts_with(make_pack_key(pack, "."));
  return is_valid ? std::optional(pack) : std::nullopt;
}

SegmentFileId parse_object_file(std::string_view key) {
  if (key.ends_with(kPackSuffix)) return parse_pack_key(key).value_or(Extent()).file;
  return parse_segment_file_name(key.substr(key.find_last_of("/-") + 1));
}

}  // namespace storylog
