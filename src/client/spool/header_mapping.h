#pragma once

#include <memory>
#include <optional>
#include <span>

#include "client/spool/spool_format.h"

namespace storylog::client {

// Keeps a log's header readable after the removal of its file, without occupying a descriptor.
class HeaderMapping {
 public:
  // `descriptor` must hold no lock, because the mapping would prolong it. Returns null if the process has too many
  // mappings, or if the file system may be shared with other hosts, whose writes a mapping could miss.
  static std::shared_ptr<const HeaderMapping> map_file(int descriptor);

  explicit HeaderMapping(std::span<char> bytes);
  HeaderMapping(const HeaderMapping&) = delete;
  HeaderMapping& operator=(const HeaderMapping&) = delete;
  ~HeaderMapping();

  // Returns nothing if the header is damaged or unreadable.
  std::optional<SpoolHeader> read_header() const;

 private:
  const std::span<char> bytes_;
};

}  // namespace storylog::client
