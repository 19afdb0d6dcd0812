#include "merger/files/empty_tails.h"

#include <algorithm>

#include "core/hash.h"
#include "storage/object_keys.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr std::string_view kKeyPrefix = "empty-tails/";
constexpr std::string_view kKeyPattern = "empty-tails/################";
constexpr int kMaxListingCount = 3;

}  // namespace

Result<StoredEmptyTails> load_empty_tails(ObjectStore& store) {
  StoredEmptyTails stored;
  auto& [tails, keys, damaged_keys] = stored;
  // A running cluster may replace an object between the listing and the read.
  for (int listing_count = 0; listing_count < kMaxListingCount; ++listing_count) {
    const Result<std::vector<ObjectInfo>> objects = store.list_objects(std::string(kKeyPrefix));
    if (!objects) return objects.error();
    bool was_replaced = false;
    damaged_keys.clear();
    for (const ObjectInfo& object : *objects) {
      if (!matches_key_pattern(get_final_key(object.key), kKeyPattern)) continue;
      keys.push_back(object.key);
      const Result<std::string> bytes = store.read_object(object.key, 0, object.size_bytes);
      const Result<EmptyTailList> list = bytes ? unseal_record<EmptyTailList>(*bytes) : bytes.error();
      if (list) {
        for (const EmptyTail& tail : list->tails) {
          if (tail.end > tails[tail.story].end) tails[tail.story] = tail;
        }
      } else if (list.error().code == ErrorCode::kNotFound) {
        was_replaced = true;
      } else if (list.error().code != ErrorCode::kDataLoss) {
        return list.error();
      } else if (!object.key.ends_with(kTemporaryKeySuffix)) {
        damaged_keys.push_back(object.key);
      }
    }
    if (!was_replaced) break;
  }
  return stored;
}

std::vector<std::string> replace_empty_tails(ObjectStore& store, StoredEmptyTails stored) {
  auto& [tails, keys, damaged_keys] = stored;
  EmptyTailList list;
  for (const auto& [story, tail] : tails) list.tails.push_back(tail);
  const std::string content = seal_record(list);
  const std::string key = fmt::format("{}{:016x}", kKeyPrefix, compute_hash64(content));
  if (std::ranges::count(keys, key) == 0) keys.push_back(key);
  if (!store.put_object(key, content)) return keys;
  std::erase_if(keys, [&](const std::string& old_key) { return old_key != key && store.delete_object(old_key); });
  return keys;
}

}  // namespace storylog
