#include "core/zstd_dictionary.h"

#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <algorithm>

#include "core/hash.h"

namespace storylog {
namespace {

// A writer's tables leave the CPU's cache between two requests. zstd's default hash table has up to 128 KiB.
ZSTD_CDict* create_compression_tables(std::string_view bytes) {
  ZSTD_compressionParameters parameters = ZSTD_getCParams(ZstdDictionary::kCompressionLevel, 0, bytes.size());
  parameters.hashLog = 12;
  parameters.minMatch = 6;
  return ZSTD_createCDict_advanced(bytes.data(), bytes.size(), ZSTD_dlm_byRef, ZSTD_dct_auto, parameters,
                                   ZSTD_defaultCMem);
}

}  // namespace

ZstdDictionary::ZstdDictionary(std::string bytes) : bytes_(std::move(bytes)), hash_(compute_hash64(bytes_.view())) {}

ZstdDictionary::~ZstdDictionary() {
  ZSTD_freeCDict(compression_tables_);
  ZSTD_freeDDict(decompression_tables_);
}

uint32_t ZstdDictionary::get_id() const { return ZSTD_getDictID_fromDict(bytes_.data(), bytes_.size()); }

const ZSTD_CDict* ZstdDictionary::get_compression_tables() const {
  std::call_once(compression_flag_, [this] { compression_tables_ = create_compression_tables(bytes_.view()); });
  return compression_tables_;
}

const ZSTD_DDict* ZstdDictionary::get_decompression_tables() const {
  std::call_once(decompression_flag_,
                 [this] { decompression_tables_ = ZSTD_createDDict_byReference(bytes_.data(), bytes_.size()); });
  return decompression_tables_;
}

uint32_t get_frame_dictionary_id(std::string_view frame) {
  return ZSTD_getDictID_fromFrame(frame.data(), frame.size());
}

const ZstdDictionary* find_frame_dictionary(std::string_view frame, const DictionaryList& dictionaries) {
  const uint32_t id = get_frame_dictionary_id(frame);
  const auto found = std::ranges::find(dictionaries.rbegin(), dictionaries.rend(), id, &ZstdDictionary::get_id);
  return found == dictionaries.rend() ? nullptr : found->get();
}

}  // namespace storylog
