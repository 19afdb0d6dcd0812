#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "simulator/seeded_random.h"
#include "storage/object_store.h"

namespace storylog {

class SimulatedObjectStore final : public ObjectStore {
 public:
  explicit SimulatedObjectStore(SeededRandom& random) : random_(random) {}

  std::vector<Probe> make_probes(const std::string& put_key, const std::string& deleted_key) override;
  Result<void> put_object(const std::string& key, std::string_view content) override;
  uint64_t get_abandoned_put_count() const override { return abandons_puts_ ? ++abandoned_put_count_ : 0; }
  Result<std::string> read_object(const std::string& key, uint64_t offset, uint64_t size_bytes) override;
  Result<void> delete_object(const std::string& key) override;
  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override;
  Result<std::vector<ObjectInfo>> list_tree(const std::string& prefix) override;

  // A request is lost with `probability`, and so is the reply to an executed put or delete. 1 is an outage.
  void set_error_probability(double probability) { error_probability_ = probability; }
  // While it is set, every put appears to have succeeded only at a repeated attempt.
  void set_abandons_puts(bool abandons_puts) { abandons_puts_ = abandons_puts; }
  // While it is set, every put fails.
  void set_full(bool is_full) { is_full_ = is_full; }
  // The put of a larger object fails, as in a nearly full store.
  void set_max_object_bytes(size_t size_bytes) { max_object_bytes_ = size_bytes; }
  // Makes the puts so far durable. Until then, reads succeed from the server's page cache.
  void write_back() { unsynced_keys_.clear(); }
  // Each object that was put since write_back vanishes, is truncated, gets a hole of zeros, or survives.
  void cut_power();
  size_t get_listing_count() const { return listing_count_; }
  size_t get_read_count() const { return read_count_; }
  uint64_t get_read_bytes() const { return read_bytes_; }
  // Content by key, for inspection and for injecting damage.
  std::map<std::string, std::string>& get_objects() { return objects_; }
  // Reads of these keys are kUnavailable until their next put, as for an object that an S3 server holds only in part.
  std::set<std::string>& get_unreadable_keys() { return unreadable_keys_; }

 private:
  Result<void> transmit_message();
  size_t count_valid_forms(std::string_view key) const;

  SeededRandom& random_;
  double error_probability_ = 0;
  bool is_full_ = false;
  bool abandons_puts_ = false;
  mutable uint64_t abandoned_put_count_ = 0;
  size_t max_object_bytes_ = SIZE_MAX;
  size_t listing_count_ = 0;
  size_t read_count_ = 0;
  uint64_t read_bytes_ = 0;
  std::set<std::string> unsynced_keys_;
  std::set<std::string> unreadable_keys_;
  std::map<std::string, std::string> objects_;
  std::map<std::string, std::set<uint64_t>> original_hashes_;  // Unaffected by injected damage.
};

}  // namespace storylog
