#include "merger/read/fair_queue.h"

#include <gmock/gmock.h>

#include "simulator/simulator.h"

namespace storylog {
namespace {

using testing::ElementsAre;

// The queue has one slot and room for four reads. A read's name starts with that of its client.
class FairQueueTest : public testing::Test {
 protected:
  ReadTicketPointer add_read(const std::string& name, ChronicleKey chronicle_key = 0) {
    const auto ticket = std::make_shared<ReadTicket>(
        ReadTicket{.client_key = &client_keys_[name.front()], .chronicle_key = chronicle_key});
    queue_.request_slot(ticket, [this, name, ticket](const Result<void>& slot) {
      (slot ? started_reads_ : rejected_reads_).push_back(name);
      if (slot) running_ticket_ = ticket;
    });
    return ticket;
  }

  void finish_reads() {
    while (const ReadTicketPointer ticket = std::exchange(running_ticket_, nullptr)) queue_.release_slot(*ticket, true);
    simulator_.run_for(1ms);
  }

  Simulator simulator_;
  Runtime& runtime_ = simulator_.start_process("merger");
  FairQueue queue_{runtime_, 1, 4};
  std::map<char, int> client_keys_;
  ReadTicketPointer running_ticket_;
  std::vector<std::string> started_reads_;
  std::vector<std::string> rejected_reads_;
};

TEST_F(FairQueueTest, AlternatesBetweenClients) {
  for (const char* name : {"a1", "a2", "a3", "b1", "b2"}) add_read(name);
  finish_reads();
  EXPECT_THAT(started_reads_, ElementsAre("a1", "a2", "b1", "a3", "b2"));
}

TEST_F(FairQueueTest, AFullQueueRefusesTheClientWithTheMostReads) {
  for (const char* name : {"a1", "a2", "a3", "a4", "a5", "b1", "a6"}) add_read(name);
  finish_reads();
  EXPECT_THAT(started_reads_, ElementsAre("a1", "a2", "b1", "a3", "a4"));
  EXPECT_THAT(rejected_reads_, ElementsAre("a5", "a6"));
}

TEST_F(FairQueueTest, AChronicleGainsNothingByManyClients) {
  for (const char* name : {"a1", "b1", "c1", "d1", "e1"}) add_read(name, 1);
  for (const char* name : {"x1", "x2"}) add_read(name, 2);
  finish_reads();
  EXPECT_THAT(started_reads_, ElementsAre("a1", "d1", "x1", "e1", "x2"));
  EXPECT_THAT(rejected_reads_, ElementsAre("b1", "c1"));
}

TEST_F(FairQueueTest, StartsNoAbandonedRead) {
  add_read("a1");
  add_read("b1")->cancel_time = runtime_.get_monotonic_time();
  queue_.remove_abandoned_reads();
  add_read("c1")->cancel_time = runtime_.get_monotonic_time();
  add_read("d1");
  finish_reads();
  EXPECT_THAT(started_reads_, ElementsAre("a1", "d1"));
  EXPECT_THAT(rejected_reads_, ElementsAre("b1", "c1"));
}

}  // namespace
}  // namespace storylog
