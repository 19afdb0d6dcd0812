#include "simulator/simulated_object_store.h"

#include "core/hash.h"
#include "core/logging.h"

namespace storylog {

Result<void> SimulatedObjectStore::put_object(const std::string& key, std::string_view content) {
  if (Result<void> sent = transmit_message(); !sent) return sent;
  const uint64_t hash = compute_hash64(content);
  if (objects_.insert_or_assign(key, std::string(content)).second) original_hashes_[key] = hash;
  STORYLOG_CHECK(original_hashes_[key] == hash, "object key={} was reused for other bytes", key);
  return transmit_message();
}

Result<std::string> SimulatedObjectStore::read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) {
  if (Result<void> sent = transmit_message(); !sent) return sent.error();
  const auto object = objects_.find(key);
  if (object == objects_.end()) return make_error(ErrorCode::kNotFound, "object key={} does not exist", key);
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
  if (Result<void> sent = transmit_message(); !sent) return sent.error();
  std::vector<ObjectInfo> listing;
  for (const auto& [key, content] : objects_) {
    if (key.starts_with(prefix) && key.find('/', prefix.size()) == std::string::npos)
      listing.push_back({key, content.size()});
  }
  return listing;
}

Result<void> SimulatedObjectStore::transmit_message() {
  if (random_.draw_bool(error_probability_)) return Error{ErrorCode::kUnavailable, "injected object store error"};
  return {};
}

}  // namespace storylog
