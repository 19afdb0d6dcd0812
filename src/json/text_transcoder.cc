#include "json/text_transcoder.h"

#include <utf8.h>

#include <array>
#include <iterator>
#include <utility>

namespace storylog {
namespace {

constexpr size_t kCodeUnitBytes = 2;

bool is_lead_surrogate(uint16_t code_unit) { return (code_unit & 0xfc00) == 0xd800; }
bool is_trail_surrogate(uint16_t code_unit) { return (code_unit & 0xfc00) == 0xdc00; }

}  // namespace

std::string_view TextTranscoder::convert_bytes(std::string_view bytes) {
  if (encoding_ == Encoding::kUtf8) return bytes;
  if (pending_bytes_.append(bytes).size() < kCodeUnitBytes) return {};
  if (!encoding_) encoding_ = detect_encoding(pending_bytes_);
  if (encoding_ == Encoding::kUtf8) return output_ = std::exchange(pending_bytes_, {});

  output_.clear();
  size_t offset = 0;
  for (; offset + kCodeUnitBytes <= pending_bytes_.size(); offset += kCodeUnitBytes) {
    const uint8_t first = pending_bytes_[offset];
    const uint8_t second = pending_bytes_[offset + 1];
    append_code_unit(encoding_ == Encoding::kUtf16BigEndian ? first << 8 | second : second << 8 | first);
  }
  pending_bytes_.erase(0, offset);
  return output_;
}

std::string_view TextTranscoder::finish_input() {
  constexpr std::string_view kInvalidUtf8 = "\xff";
  if (!encoding_) return pending_bytes_;
  return lead_surrogate_ || !pending_bytes_.empty() ? kInvalidUtf8 : std::string_view();
}

TextTranscoder::Encoding TextTranscoder::detect_encoding(std::string_view prefix) {
  if (prefix.starts_with("\xff\xfe")) return Encoding::kUtf16LittleEndian;
  return prefix.starts_with("\xfe\xff") ? Encoding::kUtf16BigEndian : Encoding::kUtf8;
}

void TextTranscoder::append_code_unit(uint16_t code_unit) {
  const auto output = std::back_inserter(output_);
  const std::optional<uint16_t> lead_surrogate = std::exchange(lead_surrogate_, std::nullopt);
  if (lead_surrogate && is_trail_surrogate(code_unit)) {
    const std::array pair = {*lead_surrogate, code_unit};
    utf8::unchecked::utf16to8(pair.begin(), pair.end(), output);
    return;
  }
  if (lead_surrogate) utf8::unchecked::append(*lead_surrogate, output);
  if (is_lead_surrogate(code_unit)) {
    lead_surrogate_ = code_unit;
  } else {
    utf8::unchecked::append(code_unit, output);
  }
}

}  // namespace storylog
