#pragma once

#include "runtime/network.h"

namespace storylog::io {

// An element of Network::list_aliases. Its text is "HOST:PORT#INDEX".
struct AddressAlias {
  Address address;
  size_t first_index = 0;  // Of the resolved address that is tried first.
};

Address format_alias(const AddressAlias& alias);
// Returns any other text unchanged, with first_index 0.
AddressAlias parse_alias(const Address& text);

}  // namespace storylog::io
