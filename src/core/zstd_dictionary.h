#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "core/bytes.h"

struct ZSTD_CDict_s;
struct ZSTD_DDict_s;

namespace storylog {

// An immutable zstd dictionary. Its tables are built at their first use. Thread-safe.
class ZstdDictionary {
 public:
  static constexpr int kCompressionLevel = 1;

  explicit ZstdDictionary(std::string bytes);
  ZstdDictionary(const ZstdDictionary&) = delete;
  ZstdDictionary& operator=(const ZstdDictionary&) = delete;
  ~ZstdDictionary();

  const SharedBytes& get_bytes() const { return bytes_; }
  // Identifies the dictionary in messages.
  uint64_t get_hash() const { return hash_; }
  // Identifies the dictionary in the headers of its frames.
  uint32_t get_id() const;

  // Both return null if the dictionary is malformed.
  const ZSTD_CDict_s* get_compression_tables() const;
  const ZSTD_DDict_s* get_decompression_tables() const;

 private:
  const SharedBytes bytes_;
  const uint64_t hash_;
  mutable std::once_flag compression_flag_;
  mutable std::once_flag decompression_flag_;
  mutable ZSTD_CDict_s* compression_tables_ = nullptr;
  mutable ZSTD_DDict_s* decompression_tables_ = nullptr;
};

using SharedDictionary = std::shared_ptr<const ZstdDictionary>;
using DictionaryList = std::vector<SharedDictionary>;

// Returns 0 if `frame` names no dictionary or is malformed.
uint32_t get_frame_dictionary_id(std::string_view frame);
// Returns the last of `dictionaries` whose id `frame` names, or null.
const ZstdDictionary* find_frame_dictionary(std::string_view frame, const DictionaryList& dictionaries);

}  // namespace storylog
