#include "core/zstd_frame.h"

#define ZSTD_STATIC_LINKING_ONLY
#include <zstd.h>

#include <memory>
#include <utility>

#include "core/logging.h"
#include "core/prefetch_bytes.h"

namespace storylog {
namespace {

// Level 1 with a hash table that fits the L1 cache, which takes a third less time for 2% more bytes.
ZSTD_CCtx* create_compression_context() {
  ZSTD_CCtx* context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context, ZSTD_c_hashLog, 12);
  ZSTD_CCtx_setParameter(context, ZSTD_c_minMatch, 7);
  ZSTD_CCtx_setParameter(context, ZSTD_c_prefetchCDictTables, ZSTD_ps_enable);
  return context;
}

Error make_malformed_error(size_t zstd_error) {
  return make_error(ErrorCode::kDataLoss, "malformed zstd frame: {}", ZSTD_getErrorName(zstd_error));
}

}  // namespace

void append_zstd_frame(std::string& output, std::string_view content, const ZstdDictionary* dictionary) {
  // A context only holds scratch memory, so reusing it does not affect the output.
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(create_compression_context(),
                                                                                  ZSTD_freeCCtx);
  // Resizing `output` instead would write zeros over several times the size of the frame.
  const size_t capacity_bytes = ZSTD_compressBound(content.size());
  const auto frame = std::make_unique_for_overwrite<char[]>(capacity_bytes);  // NOLINT(*-avoid-c-arrays)
  ZSTD_CCtx_refCDict(context.get(), dictionary != nullptr ? dictionary->get_compression_tables() : nullptr);
  const size_t frame_size = ZSTD_compress2(context.get(), frame.get(), capacity_bytes, content.data(), content.size());
  STORYLOG_CHECK(ZSTD_isError(frame_size) == 0, "zstd: {}", ZSTD_getErrorName(frame_size));
  output.append(frame.get(), frame_size);
}

uint64_t get_zstd_content_size(std::string_view frame) { return ZSTD_getFrameContentSize(frame.data(), frame.size()); }

Result<size_t> decompress_zstd_frame(std::string_view frame, std::span<char> output, const ZstdDictionary* dictionary) {
  thread_local const std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const ZSTD_DDict* tables = dictionary != nullptr ? dictionary->get_decompression_tables() : nullptr;
  // Decoding is a chain of dependent table lookups, which would each miss the cache after a change of dictionary.
  thread_local const ZSTD_DDict* previous_tables = nullptr;
  if (std::exchange(previous_tables, tables) != tables && tables != nullptr)
    prefetch_bytes({reinterpret_cast<const char*>(tables), ZSTD_sizeof_DDict(tables)});
  const size_t size_bytes =
      ZSTD_decompress_usingDDict(context.get(), output.data(), output.size(), frame.data(), frame.size(), tables);
  if (ZSTD_isError(size_bytes) != 0) return make_malformed_error(size_bytes);
  return size_bytes;
}

Result<std::string> decompress_zstd_frame(std::string_view frame, size_t max_content_bytes,
                                          const ZstdDictionary* dictionary) {
  const uint64_t size_bytes = get_zstd_content_size(frame);
  if (size_bytes > max_content_bytes) return Error{ErrorCode::kDataLoss, "zstd frame has an invalid content size"};
  std::string content(size_bytes, '\0');
  if (auto size = decompress_zstd_frame(frame, content, dictionary); !size) return size.error();
  return content;
}

Result<std::string_view> take_zstd_frame(std::string_view& frames) {
  const size_t size_bytes = ZSTD_findFrameCompressedSize(frames.data(), frames.size());
  if (ZSTD_isError(size_bytes) != 0) return make_malformed_error(size_bytes);
  return std::exchange(frames, frames.substr(size_bytes)).substr(0, size_bytes);
}

}  // namespace storylog
