#include "simulator/simulated_object_store.h"

#include "core/hash.h"
#include "core/logging.h"

namespace storylog {

std::vector<ObjectStore::Probe> SimulatedObjectStore::make_probes(const std::string& put_key,
                                                                  const std::string& deleted_key) {
  return {[=, this] { return put_object(put_key, ""); }, [=, this] { return delete_object(deleted_key); }};
}

Result<void> SimulatedObjectStore::put_object(const std::string& key, std::string_view content) {
  if (Result<void> sent = transmit_message(); !sent) return sent;
  if (is_full_ || content.size() > max_object_bytes_) return Error{ErrorCode::kUnavailable, "no space left on device"};
  unsynced_keys_.insert(key);
  unreadable_keys_.erase(key);
  std::set<uint64_t>& hashes = original_hashes_[key];
  if (objects_.insert_or_assign(key, std::string(content)).second) hashes.clear();
  hashes.insert(compute_hash64(content));
  STORYLOG_CHECK(hashes.size() <= count_valid_forms(key), "object key={} was reused for other bytes", key);
  return transmit_message();
}

// A summary has one more form for each rewrite of its file, because a rewritten object lacks the expired entries.
size_t SimulatedObjectStore::count_valid_forms(std::string_view key) const {
  constexpr std::string_view kSummaryPrefix = "summaries/";
  if (!key.starts_with(kSummaryPrefix)) return 1;
  key.remove_prefix(kSummaryPrefix.size());
  const std::string prefix = fmt::format("rewritten/{}/", key.substr(0, key.find('.')));
  size_t form_count = 1;
  for (auto entry = original_hashes_.lower_bound(prefix);
       entry != original_hashes_.end() && entry->first.starts_with(prefix); ++entry) {
    ++form_count;
  }
  return form_count;
}

Result<std::string> SimulatedObjectStore::read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) {
  ++read_count_;
  read_bytes_ += size_bytes;
  if (Result<void> sent = transmit_message(); !sent) return sent.error();
  const auto object = objects_.find(key);
  if (object == objects_.end()) return make_error(ErrorCode::kNotFound, "object key={} does not exist", key);
  if (unreadable_keys_.contains(key)) return Error{ErrorCode::kUnavailable, "transferred a partial file"};
  const std::string& content = object->second;
  if (offset > content.size() || size_bytes > content.size() - offset) {
    return make_error(ErrorCode::kDataLoss, "object key={} ends before offset={} plus size_bytes={}", key, offset,
                      size_bytes);
  }
  return content.substr(offset, size_bytes);
}

Result<void> SimulatedObjectStore::delete_object(const std::string& key) {
  if (Result<void> sent = transmit_message(); !sent) return sent;
  objects_.erase(key);
  return transmit_message();
}

Result<std::vector<ObjectInfo>> SimulatedObjectStore::list_objects(const std::string& prefix) {
  Result<std::vector<ObjectInfo>> listing = list_tree(prefix);
  if (listing)
    std::erase_if(*listing,
                  [&](const auto& object) { return object.key.find('/', prefix.size()) != std::string::npos; });
  return listing;
}

Result<std::vector<ObjectInfo>> SimulatedObjectStore::list_tree(const std::string& prefix) {
  if (Result<void> sent = transmit_message(); !sent) return sent.error();
  ++listing_count_;
  std::vector<ObjectInfo> listing;
  for (auto entry = objects_.lower_bound(prefix); entry != objects_.end() && entry->first.starts_with(prefix); ++entry)
    listing.push_back({entry->first, entry->second.size()});
  return listing;
}

void SimulatedObjectStore::cut_power() {
  for (const std::string& key : std::exchange(unsynced_keys_, {})) {
    if (!objects_.contains(key) || random_.draw_bool(0.2)) continue;
    STORYLOG_LOG(kInfo, "the archive loses the unsynced object={}", key);
    std::string& content = objects_.at(key);
    if (content.empty() || random_.draw_bool()) {
      objects_.erase(key);
      continue;
    }
    const size_t offset = random_.draw_integer(0, content.size() - 1);
    const size_t hole_bytes = std::min<size_t>(content.size() - offset, 16);
    random_.draw_bool(0.7) ? content.erase(offset) : content.replace(offset, hole_bytes, hole_bytes, '\0');
  }
}

Result<void> SimulatedObjectStore::transmit_message() {
  if (random_.draw_bool(error_probability_)) return Error{ErrorCode::kUnavailable, "injected object store error"};
  return {};
}

}  // namespace storylog
