#include "merger/files/archive.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"

namespace storylog {
namespace {

Archive& start_archive(Simulator& simulator, const std::string& machine, ObjectStore& store) {
  SimulatedProcess& process = simulator.start_process(machine);
  return process.emplace<Archive>(process, process.get_metadata(), &store);
}

TEST(Archive, RacingMergersAgreeOnASharedStore) {
  Simulator simulator;
  const Archive& first = start_archive(simulator, "first", simulator.get_object_store());
  const Archive& second = start_archive(simulator, "second", simulator.get_object_store());
  EXPECT_TRUE(simulator.run_until([&] { return first.get_status() && second.get_status(); }));
}

TEST(Archive, RefusesAStoreThatIsNotShared) {
  Simulator simulator;
  SimulatedObjectStore separate_store(simulator.get_random());
  const Archive& first = start_archive(simulator, "first", simulator.get_object_store());
  const Archive& second = start_archive(simulator, "second", separate_store);
  simulator.run_for(5s);
  ASSERT_NE(first.get_status().has_value(), second.get_status().has_value());
  EXPECT_THAT((first.get_status() ? second : first).get_status().error().message, testing::HasSubstr("must share"));
}

}  // namespace
}  // namespace storylog
