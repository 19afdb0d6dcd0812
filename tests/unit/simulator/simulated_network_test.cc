#include <gtest/gtest.h>

#include "simulator/simulator.h"

namespace storylog {
namespace {

struct SimulatedNetworkTest : testing::Test {
  SimulatedNetworkTest() {
    listener = *server.get_network().listen("server:1", [this](std::unique_ptr<Connection> connection) {
      accepted = std::move(connection);
      accepted->set_handlers({.on_data = [this](std::string_view bytes) { received += bytes; }});
    });
    outgoing = simulator.start_process("client").get_network().connect(listener->get_address());
    outgoing->set_handlers({.on_closed = [this](const Error&) { is_closed = true; }});
  }

  void write_and_run(std::string_view bytes) {
    outgoing->write(bytes, {});
    simulator.run_for(1s);
  }

  Simulator simulator;
  SimulatedProcess& server = simulator.start_process("server");
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Connection> accepted;
  std::unique_ptr<Connection> outgoing;
  std::string received;
  bool is_closed = false;
};

TEST_F(SimulatedNetworkTest, DeliversDelayedWritesInOrder) {
  simulator.get_network().get_faults().delay_probability = 0.3;
  std::string expected;
  for (int index = 0; index < 100; ++index) {
    outgoing->write("#", SharedBytes(std::to_string(index)));
    expected += "#" + std::to_string(index);
  }
  simulator.run_for(2s);
  EXPECT_EQ(received, expected);
}

TEST_F(SimulatedNetworkTest, RetransmitsAfterCutHeals) {
  write_and_run("a");
  simulator.get_network().cut_link("client", "server");
  write_and_run("b");
  EXPECT_EQ(received, "a");
  simulator.get_network().heal_all();
  write_and_run("c");
  EXPECT_EQ(received, "abc");
}

TEST_F(SimulatedNetworkTest, BuffersForPausedProcess) {
  server.pause();
  write_and_run("a");
  EXPECT_EQ(received, "");
  server.resume();
  write_and_run("b");
  EXPECT_EQ(received, "ab");
}

TEST_F(SimulatedNetworkTest, KillNotifiesPeer) {
  write_and_run("a");
  server.kill();
  EXPECT_TRUE(simulator.run_until([&] { return is_closed; }, 1ms));
}

TEST_F(SimulatedNetworkTest, PowerLossIsSilentUntilReboot) {
  write_and_run("a");
  server.get_machine().cut_power();
  write_and_run("b");
  EXPECT_FALSE(is_closed);
  simulator.start_process("server");
  EXPECT_TRUE(simulator.run_until([&] { return is_closed; }));
  EXPECT_EQ(received, "a");
}

}  // namespace
}  // namespace storylog
