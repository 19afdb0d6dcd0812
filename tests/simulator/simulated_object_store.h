#pragma once

#include <map>
#include <string>
#include <vector>

#include "simulator/seeded_random.h"
#include "storage/object_store.h"

namespace storylog {

class SimulatedObjectStore final : public ObjectStore {
 public:
  explicit SimulatedObjectStore(SeededRandom& random) : random_(random) {}

  Result<void> put_object(const std::string& key, std::string_view content) override;
  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) override;
  Result<void> delete_object(const std::string& key) override;
  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override;

  // A request is lost with `probability`, and so is the reply to an executed put or delete. 1 is an outage.
  void set_error_probability(double probability) { error_probability_ = probability; }
  // Content by key, for inspection and for injecting damage.
  std::map<std::string, std::string>& get_objects() { return objects_; }

 private:
  Result<void> transmit_message();

  SeededRandom& random_;
  double error_probability_ = 0;
  std::map<std::string, std::string> objects_;
  std::map<std::string, uint64_t> original_hashes_;  // Unaffected by injected damage.
};

}  // namespace storylog
