// The two functions that each *_fuzzer.cc defines.
#pragma once

#include "core/bytes.h"
#include "core/hash.h"
#include "core/logging.h"
#include "fuzz/value_generator.h"

namespace storylog::fuzz {

// Returns an input for the initial corpus.
std::string generate_seed(ValueGenerator& generator);

// Aborts if `input` violates a property. Returns whether the parser accepted it, which it must for every seed.
bool check_input(std::string_view input);

}  // namespace storylog::fuzz
