#include "runtime/linux/address_alias.h"

#include <charconv>

#include "core/format.h"

namespace storylog::io {

Address format_alias(const AddressAlias& alias) { return fmt::format("{}#{}", alias.address, alias.first_index); }

AddressAlias parse_alias(const Address& text) {
  const size_t separator_index = text.rfind('#');
  if (separator_index == Address::npos) return {text};
  AddressAlias alias{text.substr(0, separator_index)};
  const char* text_end = text.data() + text.size();
  const auto [end, status] = std::from_chars(text.data() + separator_index + 1, text_end, alias.first_index);
  return status == std::errc() && end == text_end ? alias : AddressAlias{text};
}

}  // namespace storylog::io
