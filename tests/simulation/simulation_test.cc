#include "simulation/harness/simulation.h"

#include <gmock/gmock.h>

namespace storylog::simulation {
namespace {

using SeededSimulationTest = testing::TestWithParam<int>;

TEST_P(SeededSimulationTest, KeepsGuaranteesAndRecovers) {
  EXPECT_THAT(run_simulation(GetParam()).violations, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Seed, SeededSimulationTest, testing::Range(1, 41), testing::PrintToStringParamName());

TEST(SimulationTest, HistoryDependsOnlyOnSeed) {
  constexpr size_t kSeedCount = 6;
  std::vector<uint64_t> hashes;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) hashes.push_back(run_simulation(seed).history_hash);
  for (uint64_t seed = 0; seed < kSeedCount; ++seed)
    EXPECT_EQ(run_simulation(seed).history_hash, hashes[seed]) << "seed=" << seed;
  EXPECT_NE(hashes[0], hashes[1]);
}

}  // namespace
}  // namespace storylog::simulation
