#pragma once

#include <map>
#include <set>
#include <string>

#include "merger/tiers.h"

namespace storylog {

// Deletes what interrupted puts of shared objects and of their summaries have left in this merger's directories. If it
// deletes the temporary object of a running put, that put fails and is repeated.
class TemporaryObjectCollector {
 public:
  explicit TemporaryObjectCollector(Tiers& tiers) : tiers_(tiers) {}

  // Deletes the temporary objects that the previous call for `directory` has found too. `directory` is "XX/", or empty
  // for all directories.
  void collect_objects(const std::string& directory);

 private:
  Tiers& tiers_;
  std::map<std::string, std::set<std::string>> found_keys_;  // By `directory`.
};

}  // namespace storylog
