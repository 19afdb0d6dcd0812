#include "server/configuration.h"

#include <gmock/gmock.h>

#include "core/units.h"
#include "server/server_options.h"

namespace storylog {
namespace {

using testing::HasSubstr;

struct ConfigurationTest : testing::Test {
  bool flag = false;
  uint64_t size_bytes = 0;
  double ratio = 0;
  Duration timeout{};
  std::vector<std::string> hosts;
  std::vector<Setting> settings = {
      {"a.flag", &flag}, {"a.size", &size_bytes}, {"a.ratio", &ratio}, {"a.b.timeout", &timeout}, {"hosts", &hosts}};
};

TEST_F(ConfigurationTest, ReadsTomlWithByteOrderMarkAndCrlf) {
  ASSERT_TRUE(apply_toml(settings,
                         "\xef\xbb\xbfhosts = ['x:1', 'y:2']\r\n\r\n[a]\r\nflag = true\r\nsize = '2MiB'\r\n"
                         "ratio = 0.5\r\nb.timeout = '15ms'\r\n",
                         "node.toml"));
  EXPECT_TRUE(flag);
  EXPECT_EQ(size_bytes, 2 * kMiB);
  EXPECT_EQ(ratio, 0.5);
  EXPECT_EQ(timeout, 15ms);
  EXPECT_THAT(hosts, testing::ElementsAre("x:1", "y:2"));
}

TEST_F(ConfigurationTest, TomlErrorsNameTheFileAndLine) {
  for (const char* document : {"\na.typo = 1", "\na.size = -1", "\na.b.timeout = 5", "\nhosts = [1]", "\na = = 1"}) {
    EXPECT_THAT(apply_toml(settings, document, "node.toml").error().message, HasSubstr("node.toml:2: "));
  }
}

TEST_F(ConfigurationTest, RejectsMalformedAssignments) {
  for (const char* assignment : {"a.flag", "a.flag=yes", "a.size=", "a.size=1.5", "a.size=3Mb", "a.size=99999999TiB",
                                 "a.size=99999999999999999999", "a.ratio=nan", "=1"}) {
    EXPECT_FALSE(apply_assignment(settings, assignment)) << assignment;
  }
}

TEST(ServerOptionsTest, KeysAreUniqueAndEveryListedDefaultIsAccepted) {
  ServerOptions defaults;
  const std::vector<Setting> settings = defaults.list_settings();
  EXPECT_EQ(std::ranges::adjacent_find(settings, {}, &Setting::key), settings.end());
  for (const Setting& setting : settings) {
    const std::string assignment = fmt::format("{}={}", setting.key, format_setting_value(setting));
    EXPECT_TRUE(load_server_options(std::nullopt, {assignment})) << assignment;
  }
}

TEST(ServerOptionsTest, RejectsValuesOutsideTheirRange) {
  for (const std::string assignment :
       {"keeper.snapshot_interval=0s", "keeper.memory_bytes=127MiB", "merger.thread_count=65",
        "stories.acceptance_window=61m", "balancer.max_utilization=-1", "replication.failover_timeout=50ms"}) {
    const Result<ServerOptions> options = load_server_options(std::nullopt, {assignment});
    ASSERT_FALSE(options) << assignment;
    EXPECT_THAT(options.error().message, HasSubstr("setting " + assignment.substr(0, assignment.find('='))));
  }
  EXPECT_TRUE(load_server_options(std::nullopt, {"stories.acceptance_window=1h", "merger.thread_count=1"}));
}

TEST(ServerOptionsTest, DividesKeeperMemory) {
  const auto list_limits = [](const KeeperOptions& options) {
    return std::array{options.append_queue_bytes, options.index_bytes, options.replication.cache_bytes,
                      options.id_filter_bytes};
  };
  const auto divide_memory = [&](const std::vector<std::string>& assignments) {
    return list_limits(load_server_options(std::nullopt, assignments)->node.keeper);
  };
  EXPECT_EQ(divide_memory({}), list_limits({}));
  EXPECT_THAT(divide_memory({"keeper.memory_bytes=128MiB"}), testing::ElementsAre(64 * kMiB, 64 * kMiB, kKiB, 0));
  EXPECT_THAT(divide_memory({"keeper.memory_bytes=628MiB"}),
              testing::ElementsAre(64 * kMiB, 264 * kMiB, 200 * kMiB, 100 * kMiB));
}

TEST(ServerOptionsTest, DerivesFollowerTimeoutAndMergerDiskReserve) {
  const Result<ServerOptions> options =
      load_server_options(std::nullopt, {"replication.failover_timeout=3s", "node.disk_reserve_bytes=7"});
  EXPECT_EQ(options->node.keeper.replication.follower_timeout, 30s);
  EXPECT_EQ(options->node.keeper.disk_reserve_bytes, 7);
  EXPECT_EQ(options->node.merger.disk_reserve_bytes, 7);
}

}  // namespace
}  // namespace storylog
