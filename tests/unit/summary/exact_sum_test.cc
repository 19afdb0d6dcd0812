#include "summary/exact_sum.h"

#include <gtest/gtest.h>

#include <bit>
#include <boost/multiprecision/cpp_int.hpp>
#include <cmath>
#include <random>

#include "storage/segment/columns.h"

namespace storylog {
namespace {

using boost::multiprecision::cpp_int;

constexpr double kMax = std::numeric_limits<double>::max();
constexpr double kSmallest = std::numeric_limits<double>::denorm_min();

double sum_values(const std::vector<double>& values) {
  ExactSum sum;
  for (const double value : values) sum.add_value(value);
  return sum.round_sum();
}

// Returns the value in units of half of the smallest double.
cpp_int convert_to_integer(double value) {
  int exponent = 0;
  const cpp_int mantissa = static_cast<int64_t>(std::ldexp(std::frexp(value, &exponent), 53));
  return mantissa * (cpp_int(1) << (exponent + 1075)) / (cpp_int(1) << 53);
}

TEST(ExactSum, RoundsOnceWithTiesToEven) {
  EXPECT_EQ(sum_values({}), 0);
  EXPECT_EQ(sum_values(std::vector(10, 0.1)), 1);
  EXPECT_EQ(sum_values({1e100, 1, -1e100}), 1);
  EXPECT_EQ(sum_values({0x1p53, 1}), 0x1p53);
  EXPECT_EQ(sum_values({0x1p53, 1, kSmallest}), 0x1p53 + 2);
  EXPECT_EQ(sum_values({0x1p53, 3, -kSmallest}), 0x1p53 + 2);
  EXPECT_EQ(sum_values({-0x1p53, -1, -kSmallest}), -0x1p53 - 2);
  EXPECT_EQ(sum_values({kSmallest, 1, kSmallest, -1}), 2 * kSmallest);
  EXPECT_FALSE(std::signbit(sum_values({-1e300, 1e-300, 1e300, -1e-300})));
}

TEST(ExactSum, OverflowsOnlyIfTheWholeSumDoes) {
  EXPECT_EQ(sum_values({kMax, kMax, -kMax}), kMax);
  EXPECT_EQ(sum_values({kMax, 1, kMax, -kMax}), kMax);
  EXPECT_EQ(sum_values({-kMax, -kMax}), -std::numeric_limits<double>::infinity());
}

TEST(ExactSum, IsTheNearestDoubleInAnyOrderAndGrouping) {
  std::mt19937_64 random(1);
  for (int round = 0; round < 2000; ++round) {
    const uint64_t exponent_count = std::array{1, 30, 100, 2000}[round % 4];
    const uint64_t min_exponent = round % 3 == 0 ? 0 : random() % (2020 - exponent_count);
    std::vector<double> values;
    cpp_int exact_sum;
    for (size_t count = random() % 60; count > 0; --count) {
      const uint64_t bits = (random() & 0x800f'ffff'ffff'ffff) | (min_exponent + random() % exponent_count) << 52;
      values.push_back(values.empty() || random() % 4 > 0 ? std::bit_cast<double>(bits)
                                                          : -values[random() % values.size()]);
      exact_sum += convert_to_integer(values.back());
    }
    const double sum = sum_values(values);
    for (const double direction : {-kMax, kMax}) {
      const cpp_int error = abs(exact_sum - convert_to_integer(sum));
      ASSERT_LE(error, cpp_int(abs(exact_sum - convert_to_integer(std::nextafter(sum, direction))))) << round;
    }
    std::shuffle(values.begin(), values.end(), random);
    std::array<ExactSum, 3> parts;
    for (const double value : values) parts[random() % parts.size()].add_value(value);
    ExactSum joined;
    for (const ExactSum& part : parts) {
      std::string encoding;
      part.append_encoding(encoding);
      ColumnReader reader(encoding);
      joined.add_encoding(reader);
    }
    ASSERT_EQ(joined.round_sum(), sum) << round;
  }
}

}  // namespace
}  // namespace storylog
