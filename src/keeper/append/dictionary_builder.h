#pragma once

#include <span>
#include <string>

#include "core/zstd_dictionary.h"

namespace storylog::keeper {

// The first half of `samples` becomes the content, and the second yields the entropy tables. Dictionaries have
// different ids unless their `sequence` is equal modulo 2^30. Returns null if zstd refuses the samples.
SharedDictionary build_dictionary(std::span<const std::string> samples, uint64_t sequence);

}  // namespace storylog::keeper
