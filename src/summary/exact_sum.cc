#include "summary/exact_sum.h"

#include <array>
#include <bit>
#include <cmath>
#include <span>

#include "storage/segment/columns.h"

namespace storylog {
namespace {

__extension__ using Uint128 = unsigned __int128;

constexpr int kMinExponent = -1074;
// The largest double has bit 2,097. The rest allows for 2^64 values and the sign.
constexpr int kLimbCount = 35;
// The sum of two such mantissas does not overflow.
constexpr int kMaxAlignedBits = 125;

Uint128 get_magnitude(auto mantissa) { return mantissa < 0 ? -static_cast<Uint128>(mantissa) : mantissa; }

int count_bits(auto mantissa) {
  const Uint128 magnitude = get_magnitude(mantissa);
  const auto high = static_cast<uint64_t>(magnitude >> 64);
  return static_cast<int>(high != 0 ? 64 + std::bit_width(high) : std::bit_width(static_cast<uint64_t>(magnitude)));
}

}  // namespace

void ExactSum::add_value(double value) {
  const auto bits = std::bit_cast<uint64_t>(value);
  const auto biased_exponent = static_cast<int>(bits >> 52 & 0x7ff);
  const uint64_t significand = (bits & ((uint64_t{1} << 52) - 1)) | (biased_exponent > 0 ? uint64_t{1} << 52 : 0);
  if (significand == 0) return;
  const int zero_count = std::countr_zero(significand);
  const auto mantissa = static_cast<int64_t>(significand >> zero_count);
  add_term({value < 0 ? -mantissa : mantissa, kMinExponent + std::max(biased_exponent - 1, 0) + zero_count});
}

void ExactSum::add_term(Term term) {
  if (recent_.mantissa != 0) {
    const auto [low, high] = term.exponent < recent_.exponent ? std::pair(term, recent_) : std::pair(recent_, term);
    const int shift = high.exponent - low.exponent;
    if (count_bits(high.mantissa) + shift <= kMaxAlignedBits && count_bits(low.mantissa) <= kMaxAlignedBits) {
      term = {low.mantissa + static_cast<Int128>(static_cast<Uint128>(high.mantissa) << shift), low.exponent};
    } else {
      add_to_limbs(limbs_, recent_);
    }
  }
  recent_ = term;
}

void ExactSum::add_to_limbs(std::vector<uint64_t>& limbs, Term term) {
  limbs.resize(kLimbCount);
  const int bit_index = term.exponent - kMinExponent;
  const int shift = bit_index % 64;
  const Uint128 shifted = static_cast<Uint128>(term.mantissa) << shift;
  // The last word is the sign extension.
  const std::array words = {static_cast<uint64_t>(shifted), static_cast<uint64_t>(shifted >> 64),
                            static_cast<uint64_t>(term.mantissa >> 64 >> (64 - shift)),
                            static_cast<uint64_t>(term.mantissa >> 127)};
  Uint128 carry = 0;
  for (int index = bit_index / 64; index < kLimbCount; ++index) {
    carry += Uint128{limbs[index]} + words[std::min(index - bit_index / 64, 3)];
    limbs[index] = static_cast<uint64_t>(carry);
    carry >>= 64;
  }
}

std::vector<ExactSum::Term> ExactSum::list_limb_terms() const {
  std::vector<uint64_t> limbs = limbs_;
  add_to_limbs(limbs, recent_);
  const bool is_negative = static_cast<int64_t>(limbs.back()) < 0;
  if (is_negative) {
    for (uint64_t& limb : limbs) limb = ~limb;
    add_to_limbs(limbs, {1, kMinExponent});
  }
  std::vector<Term> terms;
  for (int index = 0; index < kLimbCount; ++index) {
    const Int128 magnitude = limbs[index];
    if (magnitude != 0) terms.push_back({is_negative ? -magnitude : magnitude, kMinExponent + 64 * index});
  }
  return terms;
}

// The conversion of the mantissa rounds. ldexp does not, because a subnormal sum has fewer than 53 bits.
double ExactSum::round_sum() const {
  if (limbs_.empty()) return std::ldexp(static_cast<double>(recent_.mantissa), recent_.exponent);
  const std::vector<Term> terms = list_limb_terms();
  if (terms.empty()) return 0;
  const int exponent = terms.back().exponent - 64;
  Uint128 magnitude = 0;
  for (const Term& term : terms) {
    // Lower terms only decide a tie, for which one bit below the two highest limbs' 65 or more suffices.
    magnitude |= term.exponent >= exponent ? get_magnitude(term.mantissa) << (term.exponent - exponent) : 1;
  }
  return std::ldexp(static_cast<double>(magnitude), exponent) * (terms.back().mantissa < 0 ? -1 : 1);
}

void ExactSum::append_encoding(std::string& column) const {
  const std::vector<Term> limb_terms = limbs_.empty() ? std::vector<Term>() : list_limb_terms();
  const std::span<const Term> terms = limbs_.empty() ? std::span(&recent_, 1) : std::span(limb_terms);
  append_varint(column, terms.size());
  for (const Term& term : terms) {
    const Uint128 magnitude = get_magnitude(term.mantissa);
    append_varint(column, 2 * (term.exponent - kMinExponent) + (term.mantissa < 0 ? 1 : 0));
    append_varint(column, static_cast<uint64_t>(magnitude));
    append_varint(column, static_cast<uint64_t>(magnitude >> 64));
  }
}

void ExactSum::add_encoding(ColumnReader& column) {
  for (uint64_t term_count = column.read_varint(); term_count > 0; --term_count) {
    const uint64_t position = column.read_varint();
    const uint64_t low = column.read_varint();
    const uint64_t high = column.read_varint();
    if (position / 2 >= 64 * kLimbCount || high >> 63 != 0) throw std::out_of_range("a term of a sum is too large");
    const auto magnitude = static_cast<Int128>(Uint128{high} << 64 | low);
    if (magnitude != 0)
      add_term({position % 2 == 1 ? -magnitude : magnitude, kMinExponent + static_cast<int>(position / 2)});
  }
}

}  // namespace storylog
