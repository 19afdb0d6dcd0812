#include "metadata/shared_watch_store.h"

#include <gtest/gtest.h>

#include "metadata/prefix_watcher.h"
#include "simulator/simulator.h"

namespace storylog {
namespace {

class SharedWatchStoreTest : public testing::Test {
 protected:
  SharedWatchStoreTest() { simulator_.run_for(1s); }

  static PrefixWatcher::Handlers make_recorder(std::vector<Revision>& revisions) {
    return {.on_listing = [](const KeyListing& /*listing*/) {},
            .on_changes =
                [&revisions](const std::vector<KeyChange>& changes) {
                  for (const KeyChange& change : changes) revisions.push_back(change.revision);
                }};
  }

  void write_keys(size_t key_count) {
    for (size_t index = 0; index < key_count; ++index) {
      expected_revisions_.push_back(simulator_.get_metadata().put_key(fmt::format("shared/{}", index), "v"));
      simulator_.get_metadata().put_key("other", "v");
      simulator_.run_for(5ms);
    }
  }

  void expect_all_changes() {
    simulator_.run_for(2s);
    EXPECT_EQ(prefix_revisions_, expected_revisions_);
    EXPECT_EQ(all_revisions_.size(), 2 * expected_revisions_.size());
  }

  Simulator simulator_;
  SimulatedProcess& process_ = simulator_.start_process("host");
  SharedWatchStore store_{process_.get_metadata(), "shared/"};
  std::vector<Revision> expected_revisions_;
  std::vector<Revision> all_revisions_;
  std::vector<Revision> prefix_revisions_;
  PrefixWatcher all_watcher_{process_, store_, "", make_recorder(all_revisions_)};
  PrefixWatcher prefix_watcher_{process_, store_, "shared/", make_recorder(prefix_revisions_)};
};

TEST_F(SharedWatchStoreTest, WatchOfThePrefixEndsItsOwnStreamAtTheFirstChange) {
  write_keys(100);
  expect_all_changes();
  EXPECT_LE(simulator_.get_metadata().get_traffic().at("shared").sent_bytes, 1U);
}

TEST_F(SharedWatchStoreTest, ReportsEachChangeOnceAndInOrderWhileStreamsLagAndFail) {
  simulator_.get_metadata().get_faults().latency = {1ms, 50ms};
  for (size_t key_count = 1; key_count < 120; ++key_count) {
    write_keys(key_count);
    simulator_.get_metadata().break_watches();
  }
  expect_all_changes();
}

}  // namespace
}  // namespace storylog
