#pragma once

#include <boost/pfr/core.hpp>

#include <ranges>

#include "core/bytes.h"
#include "core/hash.h"

namespace storylog {

// Hashes scalars, and any nesting of ranges, optionals, pairs and aggregates of them.
template <typename T>
uint64_t hash_recursively(const T& value, uint64_t hash) {
  if constexpr (std::is_convertible_v<T, std::string_view>) {
    hash = compute_hash64(value, hash);
  } else if constexpr (std::ranges::range<T>) {
    for (const auto& element : value) hash = hash_recursively(element, hash);
  } else if constexpr (requires { value.has_value(); }) {
    if (value) hash = hash_recursively(*value, hash);
  } else if constexpr (requires { typename T::second_type; }) {
    hash = hash_recursively(value.second, hash_recursively(value.first, hash));
  } else if constexpr (std::is_aggregate_v<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { hash = hash_recursively(field, hash); });
  } else {
    hash = compute_hash64(view_bytes(value), hash);
  }
  return hash;
}

}  // namespace storylog
