#include <random>

#include "client/read/sources/page_decoder.h"
#include "core/compressed_batch.h"
#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

class DictionaryTest : public KeeperFixture {
 protected:
  DictionaryTest() {
    options_.snapshot_interval = 300ms;
    options_.dictionary_bytes = 2 * kKiB;
    options_.dictionary_lifetime = 6s;
  }

  // The payloads of one `seed` share text that does not compress by itself.
  TestEvent make_event(uint32_t seed = 0) {
    TestEvent event{.operation_id = fmt::format("id-{}", event_count_++)};
    for (std::mt19937 random(seed); event.payload.size() < 500;)
      event.payload.append(view_bytes(static_cast<uint32_t>(random())));
    event.payload += event.operation_id;
    return event;
  }

  Result<AppendReply> append_event(const TestEvent& event, const SharedDictionary& dictionary) {
    AppendRequest request = make_append_request();
    request.accepts_dictionary = true;
    SharedBytes attachment = encode_events({event});
    if (dictionary) {
      request.is_compressed = true;
      request.dictionary_hash = dictionary->get_hash();
      attachment = SharedBytes(compress_batch(attachment.view(), dictionary.get()));
      EXPECT_LT(attachment.size(), 100);
    }
    Result<AppendReply> reply = wait_for_reply(send_request(get_leader_index(kFirstPartition), request, attachment));
    if (reply && !reply->rejection) stored_events_.emplace_back(event).timestamp = reply->outcomes.at(0).timestamp;
    return reply;
  }

  SharedDictionary obtain_dictionary(uint32_t seed = 0) {
    for (int index = 0; index < 200; ++index) {
      AppendReply reply = *append_event(make_event(seed), nullptr);
      if (!reply.dictionary.empty()) return std::make_shared<ZstdDictionary>(std::move(reply.dictionary));
    }
    throw std::runtime_error("the leader offered no dictionary");
  }

  // Reads the stored events from the follower, and returns the number of dictionaries in each page.
  std::vector<size_t> expect_stored_events(DictionaryCache& cache) {
    simulator_.run_for(4 * kWindow);
    std::vector<size_t> dictionary_counts;
    std::string records;
    for (StoryPosition position{stored_events_.front().timestamp};
         position.timestamp <= stored_events_.back().timestamp;) {
      ReadShardRequest request = make_read_request();
      request.position = position;
      request.dictionary_hashes = cache.list_hashes();
      const auto response = send_read(request);
      ReadShardReply reply = *wait_for_reply(response);
      dictionary_counts.push_back(reply.dictionaries.size());
      const DictionaryList dictionaries = cache.add_dictionaries(cache.get_dictionaries(), reply.dictionaries);
      records.append(decode_page(request, reply, response->attachment, dictionaries)->view());
      if (std::exchange(position, reply.next_position) >= reply.next_position) break;
    }
    EXPECT_TRUE(records == encode_events(stored_events_).view());
    return dictionary_counts;
  }

  void trim_stored_events() {
    simulator_.run_for(500ms);
    trim_story(kFirstPartition, publish_events());
    simulator_.run_for(1s);
    stored_events_.clear();
  }

  size_t event_count_ = 0;
  std::vector<TestEvent> stored_events_;
  DictionaryCache cache_;
};

TEST_F(DictionaryTest, SendsADictionaryOnlyToWritersAndReadersThatLackIt) {
  const SharedDictionary dictionary = obtain_dictionary();
  EXPECT_THAT(expect_stored_events(cache_), testing::ElementsAre(0));
  EXPECT_EQ(append_event(make_event(), dictionary)->dictionary, "");
  restart_follower(kFirstPartition);
  EXPECT_THAT(expect_stored_events(cache_), testing::ElementsAre(1));
  EXPECT_THAT(expect_stored_events(cache_), testing::ElementsAre(0));
}

TEST_F(DictionaryTest, BuildsNoneForASlowStory) {
  for (int index = 0; index < 200; ++index) {
    ASSERT_EQ(append_event(make_event(), nullptr)->dictionary, "");
    simulator_.run_for(50ms);
  }
}

TEST_F(DictionaryTest, FreesATrimmedDictionaryAndLogsItAgainAtItsNextUse) {
  const SharedDictionary dictionary = obtain_dictionary();
  ASSERT_THAT(append_event(make_event(), dictionary), IsAccepted());
  trim_stored_events();
  EXPECT_EQ(wait_for_reply(send_request(1, GetKeeperLoadRequest()))->index_bytes, 0);
  ASSERT_THAT(append_event(make_event(), dictionary), IsAccepted());
  simulator_.run_for(1s);
  expect_stored_events(cache_);
  restart_follower(kFirstPartition);
  cache_ = {};
  expect_stored_events(cache_);
}

TEST_F(DictionaryTest, ANewLeaderRejectsTheDictionaryAndKeepsItsEvents) {
  const SharedDictionary dictionary = obtain_dictionary();
  const TestEvent event = make_event();
  const auto outcomes = list_outcomes(*append_event(event, dictionary));
  change_leader(kFirstPartition, 1);
  EXPECT_THAT(append_event(event, dictionary), IsRejected(RejectionReason::kUnknownDictionary));
  EXPECT_EQ(append_events({event}), convert_to_duplicates(outcomes));
  EXPECT_THAT(append_event(make_event(1), obtain_dictionary(1)), IsAccepted());
  EXPECT_THAT(expect_stored_events(cache_), testing::ElementsAre(2));
}

TEST_F(DictionaryTest, ReplacesDictionariesAndLimitsTheirNumberInAPage) {
  DictionaryList dictionaries;
  for (uint32_t seed = 0; seed < 6; ++seed) {
    dictionaries.push_back(obtain_dictionary(seed));
    EXPECT_THAT(append_event(make_event(seed), dictionaries[seed]), IsAccepted());
    if (seed < 5) simulator_.run_for(7s);
  }
  EXPECT_THAT(append_event(make_event(4), dictionaries[4]), IsAccepted());
  EXPECT_THAT(append_event(make_event(3), dictionaries[3]), IsRejected(RejectionReason::kUnknownDictionary));
  EXPECT_THAT(expect_stored_events(cache_), testing::ElementsAre(4, 2));
  simulator_.run_for(15s);
  EXPECT_THAT(append_event(make_event(5), dictionaries[5]), IsRejected(RejectionReason::kUnknownDictionary));
}

TEST_F(DictionaryTest, RefusesAFrameThatDoesNotNameTheRequestsDictionary) {
  const SharedDictionary dictionary = obtain_dictionary();
  AppendRequest request = make_append_request();
  request.is_compressed = true;
  request.dictionary_hash = dictionary->get_hash();
  const SharedBytes records = encode_events({{.operation_id = "id", .payload = std::string(500, 'x')}});
  EXPECT_THAT(wait_for_reply(send_request(0, request, SharedBytes(compress_batch(records.view())))),
              IsError(ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace storylog::keeper
