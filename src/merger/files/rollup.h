// A rollup is a derived object beside a manifest, with the last event of each kind and run id in the manifest's range.
// See docs/internals/formats/pack.md.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "storage/segment/segment_index.h"
#include "storylog/result.h"

namespace storylog {

constexpr size_t kRollupHeaderBytes = 24;

// Collects the events of a rollup. The result depends only on the last event of each kind and run id.
class RollupEncoder {
 public:
  // Requires valid event records in story order, which follow those of earlier calls.
  void add_records(std::string_view records);
  // Returns the collected event records in story order.
  std::string get_records() const;
  size_t get_record_bytes() const { return record_bytes_; }
  // Returns whether the rollup will be omitted whatever follows.
  bool is_oversized() const;
  // Returns only a header if the events are too large to be worth a copy, or if there are none.
  std::string encode_object(const Extent& manifest) const;

 private:
  std::map<std::pair<std::string, std::string>, std::string> records_;  // By kind and run id.
  size_t record_bytes_ = 0;
};

// Returns the extent of the rollup's segment, nothing if it was omitted, or kDataLoss.
Result<std::optional<Extent>> decode_rollup_header(const Extent& manifest, std::string_view bytes);

}  // namespace storylog
