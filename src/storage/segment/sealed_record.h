// A sealed record is a uint64 checksum, followed by a zstd frame that holds the output of serialize_versioned.
#pragma once

#include <string>
#include <string_view>

#include "core/serialization.h"
#include "core/units.h"

namespace storylog {

// Returns kDataLoss, naming `subject`, unless compute_hash64(bytes) equals `expected_checksum`.
Result<void> verify_checksum(std::string_view subject, std::string_view bytes, uint64_t expected_checksum);

constexpr size_t kMaxSealedContentBytes = 256 * kMiB;

// A writer of content without a bound must compare its size with the limit that its readers pass to unseal_bytes.
std::string seal_bytes(std::string_view content);
// Returns kDataLoss if `sealed` is damaged. It decompresses nothing, so no limit applies.
Result<void> verify_sealed_bytes(std::string_view sealed);
// Requires that `sealed` is intact.
uint64_t get_sealed_content_size(std::string_view sealed);
Result<std::string> unseal_bytes(std::string_view sealed, size_t max_content_bytes = kMaxSealedContentBytes);

namespace serialization {

// Adds the sizes of the vectors' and maps' elements that read_field would create, without their text.
template <typename T>
void measure_field(protozero::pbf_reader& reader, size_t& element_bytes);

template <typename T>
void measure_fields(protozero::pbf_reader reader, size_t& element_bytes) {
  T message{};
  while (reader.next()) {
    const uint32_t encoded_number = reader.tag();
    bool is_known = false;
    visit_fields(message, [&]<typename Field>(uint32_t number, const char* /*name*/, Field& /*field*/) {
      if (number != encoded_number) return;
      is_known = true;
      measure_field<Field>(reader, element_bytes);
    });
    if (!is_known) reader.skip();
  }
}

template <typename T>
void measure_field(protozero::pbf_reader& reader, size_t& element_bytes) {
  if constexpr (kIsContainer<T>) {
    if constexpr (!kIsInstance<T, std::optional>) element_bytes += sizeof(typename T::value_type);
    measure_field<std::conditional_t<kIsInstance<T, std::map>, MapEntry<T>, typename T::value_type>>(reader,
                                                                                                     element_bytes);
  } else if constexpr (kIsStruct<T>) {
    measure_fields<T>(require_wire_type(reader, protozero::pbf_wire_type::length_delimited).get_message(),
                      element_bytes);
  } else {
    reader.skip();
  }
}

}  // namespace serialization

// An element whose fields are all missing takes two bytes, so the size of `content` does not bound that of the record.
// Returns kDataLoss if the elements of its vectors and maps exceed kMaxSealedContentBytes.
template <typename Record>
Result<void> validate_decoded_size(std::string_view content) {
  if (content.size() < kMiB) return {};
  size_t element_bytes = 0;
  try {
    serialization::measure_fields<Record>({content.data() + 1, content.size() - 1}, element_bytes);
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): decoding stops there too, and reports it.
  }
  if (element_bytes <= kMaxSealedContentBytes) return {};
  return make_error(ErrorCode::kDataLoss, "the record would decode to {} bytes; the limit is {}", element_bytes,
                    kMaxSealedContentBytes);
}

template <typename Record>
std::string seal_record(const Record& record) {
  return seal_bytes(serialize_versioned(record));
}

// Returns kDataLoss if `sealed` is damaged, and kIncompatibleVersion if it is intact but of a newer release.
template <typename Record>
Result<Record> unseal_record(std::string_view sealed, size_t max_content_bytes = kMaxSealedContentBytes) {
  const Result<std::string> content = unseal_bytes(sealed, max_content_bytes);
  if (!content) return content.error();
  if (auto valid = validate_decoded_size<Record>(*content); !valid) return valid.error();
  Result<Record> record = deserialize_versioned<Record>(*content);
  if (record || record.error().code == ErrorCode::kIncompatibleVersion) return record;
  return Error{ErrorCode::kDataLoss, record.error().message};
}

}  // namespace storylog
