// Counts the work that requests cause in a simulated etcd member.
#include <gtest/gtest.h>

#include <fstream>
#include <list>
#include <set>

#include "json/base64.h"
#include "metadata/etcd/gateway_client.h"
#include "simulator/simulator.h"
#include "support/temporary_directory.h"

namespace storylog {
namespace {

// Serves range requests and authentication. As in etcd, a range request visits all keys of its range, password checks
// share one core and outlive their clients, and a request waits for the Raft index in its token.
struct FakeMember {
  static constexpr Duration kTickInterval = 10ms;

  struct PasswordCheck {
    Connection* connection;
    Duration remaining_cpu_time = 100ms;
  };

  explicit FakeMember(Runtime& runtime, const Address& address = "member:1")
      : timer(runtime, kTickInterval,
              [this] {
                advance_password_checks();
                send_due_replies();
              }),
        runtime(runtime) {
    listener = *runtime.get_network().listen(address, [this](std::unique_ptr<Connection> accepted) {
      Connection* connection = connections.emplace_back(std::move(accepted)).get();
      if (isolates_new_connections) isolated_connections.insert(connection);
      const auto on_data = [this, connection, request = std::make_shared<std::string>()](std::string_view bytes) {
        if (request->append(bytes).ends_with('}') &&
            std::ranges::count(*request, '{') == std::ranges::count(*request, '}'))
          handle_request(*connection, std::exchange(*request, {}));
      };
      connection->set_handlers({.on_data = on_data});
    });
  }

  static void send_reply(Connection& connection, int status, const json::object& reply) {
    const SharedBytes body = etcd::serialize_request(reply);
    connection.write(fmt::format("HTTP/1.1 {} \r\nContent-Length: {}\r\n\r\n", status, body.size()), body);
  }

  void handle_request(Connection& connection, const std::string& request) {
    if (isolated_connections.contains(&connection))
      return send_reply(connection, 503, {{"code", 14}, {"message", "etcdserver: no leader"}});
    if (request.find(etcd::kAuthenticationTarget) != std::string::npos) {
      ++password_check_count;
      return password_checks.push_back({&connection});
    }
    if (request.find("Authorization: token.of-lost-etcd") != std::string::npos && token != "token.of-lost-etcd") return;
    if (!token.empty() && request.find("Authorization: " + token) == std::string::npos) {
      return send_reply(connection, 401, {{"code", 16}, {"message", "etcdserver: invalid auth token"}});
    }
    if (has_silent_leader) {
      if (request.find(etcd::kRangeOperation.target) != std::string::npos) pending_reads.push_back(&connection);
      return;
    }
    ++request_count;
    const json::object range = json::parse(request.substr(request.find('{'))).as_object();
    json::object reply{{"header", {{"revision", "1"}, {"raft_term", std::to_string(term)}}}, {"kvs", json::array()}};
    if (range.contains("range_end")) {
      auto key = keys.lower_bound(*decode_base64(range.at("key").as_string()));
      const auto end = keys.lower_bound(*decode_base64(range.at("range_end").as_string()));
      ++range_request_count;
      visited_key_count += std::distance(key, end);
      for (int64_t count = 0; key != end && count < range.at("limit").as_int64(); ++count, ++key) {
        reply["kvs"].as_array().push_back(json::object{{"key", encode_base64(*key)}});
      }
      reply["more"] = key != end;
    }
    const Duration delay = reply_delay + (range.contains("range_end") ? range_delay : 0s);
    if (delay == 0s) return send_reply(connection, 200, reply);
    delayed_replies.emplace(runtime.get_monotonic_time() + delay,
                            [&connection, reply] { send_reply(connection, 200, reply); });
  }

  // As in etcd, the pending reads fail, and the transactions that went to the previous leader stay unanswered.
  void finish_election() {
    has_silent_leader = false;
    ++term;
    for (Connection* connection : std::exchange(pending_reads, {}))
      send_reply(*connection, 503, {{"code", 14}, {"message", "etcdserver: leader changed"}});
  }

  void send_due_replies() {
    while (!delayed_replies.empty() && delayed_replies.begin()->first <= runtime.get_monotonic_time())
      delayed_replies.extract(delayed_replies.begin()).mapped()();
  }

  void advance_password_checks() {
    for (PasswordCheck& check : password_checks)
      check.remaining_cpu_time -= kTickInterval / std::ssize(password_checks);
    for (; !password_checks.empty() && password_checks.front().remaining_cpu_time <= 0ms; password_checks.pop_front()) {
      send_reply(*password_checks.front().connection, 200, {{"token", token}});
    }
  }

  std::set<std::string> keys;
  std::string token;  // Empty without authentication.
  uint64_t term = 1;
  bool has_silent_leader = false;
  std::vector<Connection*> pending_reads;
  bool isolates_new_connections = false;
  std::set<Connection*> isolated_connections;  // They reach a member of the same host name that has no leader.
  size_t request_count = 0;
  size_t range_request_count = 0;
  size_t visited_key_count = 0;
  size_t password_check_count = 0;
  std::list<PasswordCheck> password_checks;
  std::vector<std::unique_ptr<Connection>> connections;
  std::unique_ptr<Listener> listener;
  Duration reply_delay{};
  Duration range_delay{};  // In addition.
  std::multimap<MonotonicTime, Task> delayed_replies;
  PeriodicTimer timer;
  Runtime& runtime;
};

class GatewayLoadTest : public testing::Test {
 protected:
  GatewayLoadTest() { std::ofstream(options_.password_file) << "password"; }

  MetadataStore& start_client() {
    SimulatedProcess& process = simulator_.start_process(fmt::format("client-{}", client_count_++));
    return *process.emplace<std::unique_ptr<GuardedStore>>(
        *create_etcd_store(process, process.get_network(), options_));
  }

  void read_until_success(MetadataStore& store) {
    store.get_key("key", [this, &store](const Result<std::optional<KeyValue>>& entry) {
      if (!entry) return read_until_success(store);
      ++success_count_;
    });
  }

  TemporaryDirectory directory_;
  EtcdOptions options_{.endpoints = {"member:1"}, .user = "user", .password_file = directory_.get_path() + "/password"};
  Simulator simulator_;
  SimulatedProcess& member_process_ = simulator_.start_process("member");
  FakeMember& member_ = member_process_.emplace<FakeMember>(member_process_);
  size_t client_count_ = 0;
  size_t success_count_ = 0;
};

TEST_F(GatewayLoadTest, RequestsSucceedWhileEveryReplyTakesSevenSeconds) {
  MetadataStore& store = start_client();
  member_.reply_delay = 7s;
  read_until_success(store);
  EXPECT_TRUE(simulator_.run_until([&] { return success_count_ == 1; }, 20s));

  // Once etcd is fast again, an outage is reported as quickly as before.
  member_.reply_delay = 0s;
  simulator_.run_for(1min);
  member_.reply_delay = 1h;
  bool has_failed = false;
  store.get_key("key", [&](const Result<std::optional<KeyValue>>& entry) { has_failed = !entry; });
  EXPECT_TRUE(simulator_.run_until([&] { return has_failed; }, 4s));
}

TEST_F(GatewayLoadTest, RepeatsNoRequestThatIsAsSlowAsThePreviousOne) {
  MetadataStore& store = start_client();
  const auto count_attempts = [&] {
    const size_t previous_count = member_.request_count;
    read_until_success(store);
    EXPECT_TRUE(simulator_.run_until([&, count = success_count_] { return success_count_ > count; }));
    return member_.request_count - previous_count;
  };
  simulator_.run_for(2s);
  member_.reply_delay = 400ms;
  const size_t first_count = count_attempts();
  EXPECT_GE(first_count, 4U);
  EXPECT_EQ(count_attempts(), 1U);
  simulator_.run_for(3s);
  EXPECT_EQ(count_attempts(), first_count);
}

TEST_F(GatewayLoadTest, SlowTransfersOutlastTheTimeoutAndAreRarelyRepeated) {
  constexpr size_t kListingCount = 4;
  for (int index = 0; index < 900; ++index) member_.keys.insert(fmt::format("/storylog/{:04000}", index));
  MetadataStore& store = start_client();
  simulator_.get_network().set_link_faults("client-0", {.delay = 150ms, .bytes_per_second = 2'500'000});
  simulator_.run_for(2s);
  for (size_t count = 0; count < kListingCount; ++count) {
    store.list_keys("", [this](const Result<KeyListing>& listing) {
      ASSERT_TRUE(listing) << listing.error().message;
      EXPECT_EQ(listing->entries.size(), member_.keys.size());
      ++success_count_;
    });
  }
  // One copy of each listing takes 7.7 s.
  EXPECT_TRUE(simulator_.run_until([this] { return success_count_ == kListingCount; }, 14s));
}

TEST_F(GatewayLoadTest, ListingVisitsEachKeyABoundedNumberOfTimes) {
  for (uint64_t index = 0; index < 100'000; ++index) {
    member_.keys.insert(fmt::format("/storylog/stories/lab-{}/story-{}", index % 7, index));
    member_.keys.insert(fmt::format("/storylog/story_paths/{:016x}", member_process_.generate_random()));
  }
  std::optional<KeyListing> listing;
  start_client().list_keys("", [&](Result<KeyListing> result) { listing = std::move(*result); });
  ASSERT_TRUE(simulator_.run_until([&] { return member_.range_request_count == 100; }));
  member_process_.pause();  // One page times out.
  simulator_.run_for(21s);
  member_process_.resume();
  ASSERT_TRUE(simulator_.run_until([&] { return listing.has_value(); }));
  EXPECT_TRUE(std::ranges::equal(listing.value().entries, member_.keys, {},
                                 [](const KeyValue& entry) { return "/storylog/" + entry.key; }));
  EXPECT_LT(member_.visited_key_count, 20 * member_.keys.size());
  EXPECT_LT(member_.range_request_count, member_.keys.size() / 500);
}

TEST_F(GatewayLoadTest, OnlyAStartingNodeListsTheKeysOfTheStoriesConcurrently) {
  constexpr int kPageCountPerPrefix = 40;
  for (const std::string_view prefix : {"catalog/", "stories/", "story_paths/"}) {
    for (int index = 0; index < 1000 * kPageCountPerPrefix; ++index)
      member_.keys.insert(fmt::format("/storylog/{}{:016x}", prefix, member_process_.generate_random()));
  }
  for (const std::string_view key : {"a", "nodes/a", "stories", "stories/", "stories0", "story_paths/", "tokens/a"})
    member_.keys.insert(fmt::format("/storylog/{}", key));
  MetadataStore& store = start_client();
  member_.range_delay = 1s;
  const auto measure_listing = [&] {
    const Timestamp start_time = simulator_.get_time();
    std::optional<KeyListing> listing;
    store.list_keys("", [&](Result<KeyListing> result) { listing = std::move(*result); });
    EXPECT_TRUE(simulator_.run_until([&] { return listing.has_value(); }, 10min));
    EXPECT_TRUE(std::ranges::equal(listing.value().entries, member_.keys, {},
                                   [](const KeyValue& entry) { return "/storylog/" + entry.key; }));
    return simulator_.get_time() - start_time;
  };
  const Duration first_duration = measure_listing();
  simulator_.run_for(10min);
  EXPECT_LT(2 * first_duration, measure_listing());
}

TEST_F(GatewayLoadTest, AStartingNodeReadsTheStoriesOnceForBothOfItsListings) {
  constexpr size_t kPageCount = 100;
  member_.keys = {"/storylog/stories", "/storylog/stories0"};
  for (size_t index = 0; index < 1000 * kPageCount; ++index)
    member_.keys.insert(fmt::format("/storylog/stories/{:016x}", member_process_.generate_random()));
  MetadataStore& store = start_client();
  std::map<std::string, KeyListing> listings;
  for (const std::string prefix : {"stories/", ""})
    store.list_keys(prefix, [&listings, prefix](Result<KeyListing> result) { listings[prefix] = std::move(*result); });
  ASSERT_TRUE(simulator_.run_until([&] { return listings.size() == 2; }));
  ASSERT_EQ(listings[""].entries.size(), member_.keys.size());
  const auto expected = std::span(listings[""].entries).subspan(1, 1000 * kPageCount);
  EXPECT_TRUE(std::ranges::equal(listings["stories/"].entries, expected, {}, &KeyValue::key, &KeyValue::key));
  EXPECT_LT(member_.range_request_count, 3 * kPageCount / 2);
}

TEST_F(GatewayLoadTest, SlowPagesOfALargeListingAreNotRepeated) {
  for (uint64_t index = 0; index < 2500; ++index) member_.keys.insert(fmt::format("/storylog/stories/lab/{}", index));
  const auto count_requests = [this](Duration page_delay) {
    member_.range_request_count = 0;
    std::optional<Result<KeyListing>> listing;
    start_client().list_keys("stories/", [&](Result<KeyListing> result) { listing = std::move(result); });
    member_.range_delay = page_delay;
    EXPECT_TRUE(simulator_.run_until([&] { return listing.has_value(); }, 10min));
    EXPECT_TRUE(listing.value() && (*listing)->entries.size() == member_.keys.size());
    return member_.range_request_count;
  };
  const size_t fast_count = count_requests(0s);
  EXPECT_EQ(count_requests(4s), fast_count);
}

TEST_F(GatewayLoadTest, LeavesASilentMemberQuicklyButNotEachOfSeveralSlowOnes) {
  std::map<Address, SimulatedProcess*> processes = {{"member:1", &member_process_}};
  SimulatedProcess& other_process = *(processes["other:1"] = &simulator_.start_process("other"));
  other_process.emplace<FakeMember>(other_process, "other:1");
  SimulatedProcess& process = simulator_.start_process("client");
  auto& client = process.emplace<etcd::GatewayClient>(process, process.get_network(),
                                                      EtcdOptions{.endpoints = {"member:1", "other:1"}});
  size_t failover_count = 0;
  const auto observer = std::make_shared<etcd::GatewayClient::MemberObserver>();
  *observer = {client.get_last_endpoint(), true, [&] {
                 ++failover_count;
                 observer->member = client.get_last_endpoint();
               }};
  client.add_observer(observer);
  const auto pause_used_member = [&](Duration duration) {
    simulator_.run_for(100ms);
    SimulatedProcess& used_process = *processes.at(observer->member);
    used_process.pause();
    simulator_.run_for(duration);
    used_process.resume();
  };
  pause_used_member(170ms);
  EXPECT_EQ(failover_count, 1U);
  for (int pause_index = 0; pause_index < 12; ++pause_index) pause_used_member(300ms);
  EXPECT_EQ(failover_count, 2U);
}

TEST_F(GatewayLoadTest, RepeatsATransactionRightAfterAnElection) {
  SimulatedProcess& leader_process = simulator_.start_process("leader");
  leader_process.emplace<FakeMember>(leader_process, "leader:1");
  SimulatedProcess& process = simulator_.start_process("client");
  auto& client = process.emplace<etcd::GatewayClient>(process, process.get_network(),
                                                      EtcdOptions{.endpoints = {"member:1", "leader:1"}});
  const auto send_transaction = [&] {
    client.send_request(etcd::kTransactionOperation.target, etcd::serialize_request({}),
                        [this](const Result<json::object>& reply) { success_count_ += reply ? 1 : 0; });
  };
  send_transaction();
  simulator_.run_for(1s);
  leader_process.pause();
  for (const Duration election_duration : {320ms, 450ms, 650ms}) {
    const size_t expected_count = success_count_ + 1;
    member_.has_silent_leader = true;
    send_transaction();
    simulator_.run_for(election_duration);
    member_.finish_election();
    EXPECT_TRUE(simulator_.run_until([&] { return success_count_ == expected_count; }, 20ms));
    simulator_.run_for(10s);
  }
}

TEST_F(GatewayLoadTest, ClientsThatAuthenticateTogetherCauseOnePasswordCheckEach) {
  member_.token = "token.1";
  while (client_count_ < 60) read_until_success(start_client());
  EXPECT_TRUE(simulator_.run_until([&] { return success_count_ == client_count_; }, 1min));
  EXPECT_EQ(member_.password_check_count, client_count_);
}

TEST_F(GatewayLoadTest, ReplacesATokenOnWhichANewEtcdBlocks) {
  member_.token = "token.of-lost-etcd";
  MetadataStore& store = start_client();
  read_until_success(store);
  ASSERT_TRUE(simulator_.run_until([&] { return success_count_ == 1; }));
  member_.token = "token.1";
  read_until_success(store);
  EXPECT_TRUE(simulator_.run_until([&] { return success_count_ == 2; }, 15s));
  EXPECT_EQ(member_.password_check_count, 2);
}

// See journal/bugs/paused-coordinator-blocks-host-name.md.
TEST_F(GatewayLoadTest, ClientReplacesItsConnectionToAnIsolatedMember) {
  member_.isolates_new_connections = true;
  std::optional<bool> has_succeeded;
  start_client().get_key("key",
                         [&](const Result<std::optional<KeyValue>>& entry) { has_succeeded = entry.has_value(); });
  simulator_.run_for(500ms);
  ASSERT_FALSE(has_succeeded.has_value());
  member_.isolates_new_connections = false;
  ASSERT_TRUE(simulator_.run_until([&] { return has_succeeded.has_value(); }));
  EXPECT_EQ(has_succeeded, true);
  read_until_success(start_client());
  EXPECT_TRUE(simulator_.run_until([&] { return success_count_ == 1; }, 1s));
}

}  // namespace
}  // namespace storylog
