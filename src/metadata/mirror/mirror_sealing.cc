#include "metadata/mirror/mirror_sealing.h"

#include <zstd.h>

#include <memory>

#include "core/bytes.h"
#include "core/hash.h"
#include "core/logging.h"

namespace storylog {
namespace {

constexpr size_t kPartBytes = 128 * kKiB;

// Passes the output of serialize_versioned to `consume_part`, in parts of about kPartBytes.
void serialize_in_parts(const MirrorObject& object, const std::function<void(std::string_view)>& consume_part) {
  std::string part(1, static_cast<char>(MirrorObject::kFormatVersion));
  protozero::pbf_writer writer(part);
  serialization::visit_fields(object, [&]<typename Field>(uint32_t number, const char* /*name*/, const Field& field) {
    if constexpr (serialization::kIsInstance<Field, std::map>) {
      for (const auto& [key, value] : field) {
        serialization::write_field(writer, number, serialization::MapEntry<Field>{key, value});
        if (part.size() < kPartBytes) continue;
        consume_part(part);
        part.clear();
      }
    } else {
      serialization::write_field(writer, number, field);
    }
  });
  consume_part(part);
}

}  // namespace

std::string seal_mirror_object(const MirrorObject& object) {
  // The frame's header must state the size of the content.
  size_t content_bytes = 0;
  serialize_in_parts(object, [&](std::string_view part) { content_bytes += part.size(); });
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setPledgedSrcSize(context.get(), content_bytes);

  std::string sealed(sizeof(uint64_t), '\0');
  sealed.reserve(sizeof(uint64_t) + ZSTD_compressBound(content_bytes));
  std::string buffer(std::min(kPartBytes, ZSTD_compressBound(content_bytes)), '\0');
  const auto compress_part = [&](std::string_view part, ZSTD_EndDirective directive) {
    ZSTD_inBuffer input{part.data(), part.size(), 0};
    size_t pending_bytes = 0;
    do {
      ZSTD_outBuffer output{buffer.data(), buffer.size(), 0};
      pending_bytes = ZSTD_compressStream2(context.get(), &output, &input, directive);
      STORYLOG_CHECK(ZSTD_isError(pending_bytes) == 0, "zstd: {}", ZSTD_getErrorName(pending_bytes));
      sealed.append(buffer, 0, output.pos);
    } while (directive == ZSTD_e_end ? pending_bytes > 0 : input.pos < input.size);
  };
  serialize_in_parts(object, [&](std::string_view part) { compress_part(part, ZSTD_e_continue); });
  compress_part({}, ZSTD_e_end);
  const uint64_t checksum = compute_hash64(std::string_view(sealed).substr(sizeof(uint64_t)));
  sealed.replace(0, sizeof(uint64_t), view_bytes(checksum));
  return sealed;
}

}  // namespace storylog
