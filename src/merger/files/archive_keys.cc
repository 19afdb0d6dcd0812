#include "merger/files/archive_keys.h"

#include <array>

#include "merger/files/pack_key.h"
#include "storage/id_file/id_objects.h"
#include "storage/object_keys.h"

namespace storylog {

bool is_archive_key(std::string_view key) {
  constexpr auto kPatterns = std::to_array<std::string_view>({
      "metadata/########-################-################-################",
      "empty-tails/################",
      "markers/################",
      "superseded/################",
      "summaries/##/################.summary",
      "segments/##/################.segments",
      "segments/##/################.segments.redirect",
      "rewritten/##/################/################-################.segments",
  });
  if (key.starts_with(kPackPrefix)) return parse_pack_key(key).has_value();
  if (key.starts_with(kIdObjectPrefix)) return !group_id_objects({{std::string(key)}}).empty();
  return std::ranges::any_of(kPatterns, std::bind_front(matches_key_pattern, get_final_key(key)));
}

}  // namespace storylog
