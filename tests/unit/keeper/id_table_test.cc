#include "keeper/ids/id_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>
#include <random>

namespace storylog::keeper {
namespace {

IdEntry make_entry(uint64_t number) {
  return {{compute_id_fingerprint(std::to_string(number)), {}, number}, number % 2 == 0};
}

void expect_content(const IdTable& table, const std::deque<uint64_t>& numbers, uint64_t used_number_count) {
  ASSERT_EQ(table.get_end_sequence() - table.get_first_sequence(), numbers.size());
  for (size_t index = 0; index < numbers.size(); ++index) {
    ASSERT_EQ(table.get_entry(table.get_first_sequence() + index), make_entry(numbers[index]));
  }
  for (uint64_t number = 0; number < used_number_count; ++number) {
    const IdRecord* record = table.find_id(make_entry(number).record.fingerprint);
    ASSERT_EQ(record != nullptr, std::ranges::binary_search(numbers, number)) << number;
    ASSERT_TRUE(record == nullptr || record->content_checksum == number);
  }
}

TEST(IdTableTest, MatchesAQueueWhileGrowingAndShrinking) {
  std::mt19937_64 random(1);
  IdTable table;
  std::deque<uint64_t> numbers;
  uint64_t next_number = 0;
  for (const size_t target_size : {3, 0, 5000, 300, 7, 2000, 0, 1, 9000, 1}) {
    while (numbers.size() != target_size) {
      const bool approaches_target = random() % 4 != 0;
      if (numbers.empty() || approaches_target == (numbers.size() < target_size)) {
        table.push_back(make_entry(numbers.emplace_back(next_number++)));
      } else if (random() % 3 == 0) {
        table.pop_back();
        numbers.pop_back();
      } else {
        table.pop_front();
        numbers.pop_front();
      }
    }
    expect_content(table, numbers, next_number);
  }
}

TEST(IdTableTest, FindsTheNewestEntryOfEachKindBelowASequence) {
  IdTable table;
  const IdFingerprint repeated = compute_id_fingerprint("repeated");
  for (uint64_t sequence = 1; sequence <= 9000; ++sequence) {
    table.push_back(sequence % 3 == 0 ? make_entry(sequence)
                                      : IdEntry{{repeated, {}, sequence}, true, sequence % 3 == 2});
  }
  for (const uint64_t end_sequence : {3, 3000, 9000}) {
    const IdMatch match = table.find_entries(repeated, end_sequence);
    EXPECT_EQ(match.event->content_checksum, end_sequence - 2);
    EXPECT_EQ(match.registration->content_checksum, end_sequence - 1);
  }
  while (table.get_end_sequence() > 2) table.pop_back();
  EXPECT_EQ(table.find_id(repeated)->content_checksum, 1);
  EXPECT_EQ(table.find_entries(repeated).registration, nullptr);
}

}  // namespace
}  // namespace storylog::keeper
