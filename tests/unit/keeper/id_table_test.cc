#include "keeper/ids/id_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <ctime>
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
    EXPECT_EQ(table.find_entries(repeated, end_sequence).event->content_checksum, end_sequence - 2);
  }
  for (const uint64_t end_sequence : {9000, 3000, 3}) {
    while (table.get_end_sequence() > end_sequence) table.pop_back();
    EXPECT_EQ(table.find_entries(repeated).registration->content_checksum, end_sequence - 1);
  }
  table.pop_back();
  EXPECT_EQ(table.find_id(repeated)->content_checksum, 1);
  EXPECT_EQ(table.find_entries(repeated).registration, nullptr);
}

// Returns the CPU time that it takes to register ids, each after a lookup, and to remove them again.
std::clock_t measure_registrations(uint64_t distinct_count) {
  constexpr uint64_t kRegistrationCount = 50'000;
  const std::clock_t start_time = std::clock();
  IdTable table;
  for (uint64_t number = 0; number < kRegistrationCount; ++number) {
    const IdFingerprint fingerprint = make_entry(number % distinct_count).record.fingerprint;
    EXPECT_EQ(table.find_entries(fingerprint).registration != nullptr, number >= distinct_count);
    table.push_back({{fingerprint, {}, number}, true, true});
  }
  for (uint64_t count = 0; count < kRegistrationCount; ++count) count % 2 == 0 ? table.pop_back() : table.pop_front();
  return std::clock() - start_time;
}

TEST(IdTableTest, RepeatedRegistrationsCostNoMoreThanDistinctOnes) {
  EXPECT_LT(measure_registrations(2), 10 * measure_registrations(UINT64_MAX) + CLOCKS_PER_SEC / 5);
}

TEST(IdTableTest, FindsTheNewestRegistrationAfterAnyRemovals) {
  constexpr uint64_t kIdCount = 5;
  std::mt19937_64 random(1);
  IdTable table;
  std::deque<IdEntry> entries;
  for (const size_t target_size : {3, 0, 3000, 300, 7, 2000, 0, 100}) {
    while (entries.size() != target_size) {
      if (entries.empty() || (random() % 4 != 0) == (entries.size() < target_size)) {
        table.push_back(entries.emplace_back(
            IdEntry{{make_entry(random() % kIdCount).record.fingerprint, {}, random()}, true, random() % 20 != 0}));
        if (random() % 2 == 0) table.link_pending_entries();
      } else if (random() % 2 == 0) {
        table.pop_back();
        entries.pop_back();
      } else {
        table.pop_front();
        entries.pop_front();
      }
      const IdFingerprint fingerprint = make_entry(random() % kIdCount).record.fingerprint;
      const auto expected = std::find_if(entries.rbegin(), entries.rend(), [&](const IdEntry& entry) {
        return entry.is_registration && entry.record.fingerprint == fingerprint;
      });
      const IdRecord* found = table.find_entries(fingerprint).registration;
      ASSERT_EQ(found != nullptr, expected != entries.rend());
      ASSERT_TRUE(found == nullptr || found->content_checksum == expected->record.content_checksum);
    }
  }
}

}  // namespace
}  // namespace storylog::keeper
