#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace storylog {

class ColumnReader;

// A sum of finite doubles without rounding, so the result does not depend on their order or grouping.
class ExactSum {
 public:
  void add_value(double value);
  // Rounds to the nearest double, with ties to even. Zero is positive.
  double round_sum() const;
  size_t get_heap_bytes() const { return limbs_.size() * sizeof(uint64_t); }

  void append_encoding(std::string& column) const;
  // Adds the sum that append_encoding has written. Throws if it is malformed.
  void add_encoding(ColumnReader& column);

 private:
  __extension__ using Int128 = __int128;

  // The value is mantissa * 2^exponent.
  struct Term {
    Int128 mantissa = 0;
    int exponent = 0;
  };

  void add_term(Term term);
  static void add_to_limbs(std::vector<uint64_t>& limbs, Term term);
  // Returns terms of one sign that do not overlap, by ascending exponent, with 64 bits each.
  std::vector<Term> list_limb_terms() const;

  // The sum is `recent_` plus `limbs_`. Values of similar magnitudes need only the first.
  Term recent_;
  std::vector<uint64_t> limbs_;  // Empty, or a two's complement integer in units of the smallest double.
};

}  // namespace storylog
