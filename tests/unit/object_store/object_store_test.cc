#include "simulator/simulator.h"
#include "unit/object_store/store_fixture.h"

#include <thread>

namespace storylog {
namespace {

using enum ErrorCode;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

class ObjectStoreContract : public StoreFixture, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() != "Directory" && !is_minio_installed()) GTEST_SKIP() << kMinioMissingMessage;
    if (GetParam() == "Directory") options_.directory = directory_ / "archive";
    if (GetParam() == "Http") start_minio({"first", "second"});
    if (GetParam() == "Https") start_minio({"first"}, true);
    store_ = create_store();
    ASSERT_THAT(store_->put_object("a/x", "x"), FailsWith(kUnavailable, "lacks marker"));
    ASSERT_TRUE(store_->initialize_store());
    ASSERT_TRUE(create_store()->initialize_store());
  }

  std::unique_ptr<ObjectStore> store_;
};

TEST_P(ObjectStoreContract, ReadsExactRanges) {
  std::string content;
  while (content.size() < 5 * kMiB) content += view_bytes(runtime_.generate_random());
  ASSERT_TRUE(store_->put_object("a/large", content));
  ASSERT_TRUE(store_->put_object("a/empty", ""));
  EXPECT_TRUE(*create_store()->read_object("a/large", 0, content.size()) == content);
  EXPECT_EQ(*store_->read_object("a/large", 1001, 77), content.substr(1001, 77));
  EXPECT_EQ(*store_->read_object("a/large", 5, 0), "");
  EXPECT_EQ(*store_->read_object("a/empty", 0, 0), "");
  EXPECT_THAT(store_->read_object("a/large", content.size() - 1, 2), FailsWith(kDataLoss, ""));
  EXPECT_THAT(store_->read_object("a/large", content.size() + 9, 1), FailsWith(kDataLoss, ""));
  EXPECT_THAT(store_->read_object("a/empty", 0, 1), FailsWith(kDataLoss, ""));
  EXPECT_THAT(store_->read_object("b/absent", 0, 1), FailsWith(kNotFound, ""));
}

TEST_P(ObjectStoreContract, PutsAStreamedObjectWholeOrNotAtAll) {
  std::string bytes;
  while (bytes.size() <= 2 * StreamedContent::kChunkBytes) bytes += view_bytes(runtime_.generate_random());
  size_t remaining_read_count = SIZE_MAX;
  const StreamedContent content{bytes.size(), [&](uint64_t offset, uint64_t size_bytes) -> Result<std::string> {
                                  EXPECT_LE(size_bytes, StreamedContent::kChunkBytes);
                                  if (remaining_read_count == 0) return Error{kUnavailable, "the source has failed"};
                                  --remaining_read_count;
                                  return bytes.substr(offset, size_bytes);
                                }};
  ASSERT_TRUE(store_->put_streamed_object("a/whole", content));
  EXPECT_TRUE(*store_->read_object("a/whole", 0, bytes.size()) == bytes);
  remaining_read_count = SIZE_MAX - remaining_read_count - 1;
  EXPECT_THAT(store_->put_streamed_object("a/partial", content), FailsWith(kUnavailable, "the source has failed"));
  EXPECT_THAT(*store_->list_objects("a/"), ElementsAre(FieldsAre("a/whole", bytes.size())));
}

TEST_P(ObjectStoreContract, ListsDirectChildrenAndDeletesIdempotently) {
  for (const char* key : {"a/2", "a/10", "a/1", "a/nested/3", "ab/4"}) ASSERT_TRUE(store_->put_object(key, key));
  for (const char* key : {"a/1", "a/1", "absent/1"}) EXPECT_TRUE(store_->delete_object(key));
  EXPECT_THAT(*store_->list_objects("a/"), ElementsAre(FieldsAre("a/10", 4), FieldsAre("a/2", 3)));
  EXPECT_THAT(*store_->list_objects("absent/"), IsEmpty());
}

TEST_P(ObjectStoreContract, ListsEveryRangeInKeyOrder) {
  const std::vector<std::string> keys = {"a/1", "a/b-1/2", "a/b.3", "a/b/4", "a/b/c/5", "a/b/c/6", "a/b0", "a/c/7"};
  for (const std::string& key : keys) ASSERT_TRUE(store_->put_object(key, key));
  ASSERT_TRUE(store_->put_object("ab/8", ""));
  for (const char* start_after : {"", "a/1", "a/b", "a/b.3", "a/b/", "a/b/c/5", "a/b/d", "a/c/7", "b"}) {
    for (const size_t max_count : {1, 2, 3, 1000}) {
      std::vector<std::string> expected_keys(std::ranges::upper_bound(keys, start_after), keys.end());
      expected_keys.resize(std::min(expected_keys.size(), max_count));
      const Result<std::vector<ObjectInfo>> objects = store_->list_range("a/", start_after, max_count);
      ASSERT_TRUE(objects) << objects.error().message;
      std::vector<std::string> listed_keys;
      std::ranges::transform(*objects, std::back_inserter(listed_keys), &ObjectInfo::key);
      EXPECT_EQ(listed_keys, expected_keys) << "start_after=" << start_after << " max_count=" << max_count;
    }
  }
}

TEST_P(ObjectStoreContract, ListsEachSubdirectoryOnce) {
  for (const char* key : {"a/b/1", "a/b/2/3", "a/b.c/1", "a/file", "other/d/1"})
    ASSERT_TRUE(store_->put_object(key, "x"));
  EXPECT_EQ(*store_->list_subdirectories("a/"), (std::vector<std::string>{"b", "b.c"}));
  EXPECT_TRUE(store_->list_subdirectories("absent/")->empty());
}

TEST_P(ObjectStoreContract, DeletionLeavesNoDirectoryOfIdFiles) {
  ASSERT_TRUE(store_->put_object("ids/story/file", "content"));
  ASSERT_TRUE(store_->delete_object("ids/story/file"));
  const Result<std::vector<std::string>> names = store_->list_subdirectories("ids/");
  ASSERT_TRUE(names);
  EXPECT_TRUE(names->empty());
}

TEST_P(ObjectStoreContract, PutsSucceedWhileDeletionsEmptyTheirDirectory) {
  const auto put_and_delete = [this](const std::string& key) {
    for (int round = 0; round < 50; ++round) {
      ASSERT_TRUE(store_->put_object(key, "content"));
      ASSERT_TRUE(store_->read_object(key, 0, 7));
      ASSERT_TRUE(store_->delete_object(key));
    }
  };
  {
    const std::jthread other(put_and_delete, "a/b/c/1");
    put_and_delete("a/b/c/2");
  }
  ASSERT_NO_FATAL_FAILURE(put_and_delete("a/b/c/3"));
  if (GetParam() != "Directory") return;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory_))
    EXPECT_NE(entry.path().filename(), "b");
}

TEST_P(ObjectStoreContract, RejectsInvalidKeysAndOtherClusters) {
  for (const char* key : {"", "../x", "/x", "a//x", "a/", "a b"}) {
    EXPECT_THAT(store_->put_object(key, "x"), FailsWith(kInvalidArgument, "key="));
  }
  EXPECT_THAT(create_store({2})->read_object("a/absent", 0, 1), FailsWith(kUnavailable, "lacks marker"));
  EXPECT_THAT(create_store({2})->initialize_store(), FailsWith(kInvalidArgument, "another cluster"));
}

INSTANTIATE_TEST_SUITE_P(Stores, ObjectStoreContract, testing::Values("Directory", "Http", "Https"),
                         [](const auto& test) { return test.param; });

void expect_unavailable(ObjectStore& store, const char* cause) {
  EXPECT_THAT(store.put_object("a/x", "x"), FailsWith(kUnavailable, cause));
  EXPECT_THAT(store.read_object("a/x", 0, 1), FailsWith(kUnavailable, cause));
  EXPECT_THAT(store.delete_object("a/x"), FailsWith(kUnavailable, cause));
  EXPECT_THAT(store.list_objects("a/"), FailsWith(kUnavailable, cause));
}

using ArchiveStoreTest = StoreFixture;

class MinioTest : public StoreFixture {
  void SetUp() override {
    if (!is_minio_installed()) GTEST_SKIP() << kMinioMissingMessage;
  }
};

TEST_F(ArchiveStoreTest, VanishedOrEmptyRootIsUnavailableAndStaysUntouched) {
  options_.directory = directory_ / "archive";
  const auto store = create_store();
  ASSERT_TRUE(store->initialize_store());
  ASSERT_TRUE(store->put_object("a/x", "x"));
  std::filesystem::rename(options_.directory, directory_ / "unmounted");
  expect_unavailable(*store, "not mounted");
  EXPECT_TRUE(std::filesystem::create_directory(options_.directory));
  expect_unavailable(*create_store(), "not mounted");
  EXPECT_TRUE(std::filesystem::is_empty(options_.directory));
  std::filesystem::rename(directory_ / "unmounted", options_.directory);
  EXPECT_EQ(*store->read_object("a/x", 0, 1), "x");
}

TEST(DirectoryStore, ObjectSurvivesPowerLoss) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Simulator simulator(seed);
    SimulatedProcess& process = simulator.start_process("host");
    auto store = *create_archive_store({.directory = "/archive"}, process, {1});
    ASSERT_TRUE(store->initialize_store());
    ASSERT_TRUE(store->put_object("a/b/x", "content"));
    process.get_machine().cut_power();
    store = *create_archive_store({.directory = "/archive"}, simulator.start_process("host"), {1});
    EXPECT_EQ(*store->read_object("a/b/x", 0, 7), "content");
  }
}

TEST_F(MinioTest, ChangedBucketListNeverMakesObjectsLookAbsent) {
  start_minio({"first", "second", "third"});
  options_.s3.buckets = {"first", "second"};
  const auto original = create_store();
  ASSERT_TRUE(original->initialize_store());
  for (int index = 0; index < 16; ++index) ASSERT_TRUE(original->put_object(fmt::format("a/{}", index), "x"));
  for (const auto& buckets :
       std::vector<std::vector<std::string>>{{"second", "first"}, {"first"}, {"first", "second", "third"}}) {
    options_.s3.buckets = buckets;
    const auto store = create_store();
    int failure_count = 0;
    for (int index = 0; index < 16; ++index) {
      const Result<std::string> content = store->read_object(fmt::format("a/{}", index), 0, 1);
      if (content) continue;
      EXPECT_THAT(content, FailsWith(kUnavailable, "settings differ"));
      ++failure_count;
    }
    EXPECT_GT(failure_count, 0);
    expect_unavailable(*store, "settings differ");
    EXPECT_THAT(store->initialize_store(), FailsWith(kInvalidArgument, "member list"));
  }
}

TEST_F(MinioTest, StoreWithSampledChecksStillFindsThatItsMarkerIsGone) {
  start_minio({"first"});
  options_.s3.buckets = {"first"};
  const auto open_store = [this] { return *create_archive_store(options_, runtime_, {1}, MarkerChecks::kSampled); };
  EXPECT_THAT(open_store()->put_object("a/0", "x"), FailsWith(kUnavailable, "lacks marker"));
  ASSERT_TRUE(create_store()->initialize_store());
  const std::array stores = {open_store(), open_store(), open_store()};
  for (const auto& store : stores) ASSERT_TRUE(store->list_objects("a/"));
  const std::string marker_key = LocationOwner::make_archive({1}).make_marker_key(0, 1);
  ASSERT_TRUE(create_members(options_, runtime_)->front().store->delete_object(marker_key));
  EXPECT_THAT(stores[0]->read_object("a/0", 0, 1), FailsWith(kUnavailable, "lacks marker"));
  EXPECT_THAT(stores[1]->check_mounted(), FailsWith(kUnavailable, "lacks marker"));
  for (int index = 1; index < 32; ++index) ASSERT_TRUE(stores[2]->list_objects("a/"));
  for (const auto& store : stores) EXPECT_THAT(store->list_objects("a/"), FailsWith(kUnavailable, "lacks marker"));
}

TEST_F(MinioTest, MarkerOfASecondClusterInAnyBucketIsRefused) {
  start_minio({"first", "second"});
  options_.s3.buckets = {"first", "second"};
  const auto store = create_store();
  ASSERT_TRUE(store->initialize_store());
  // The hash of a key selects its bucket.
  for (int cluster = 2; cluster < 10; ++cluster) {
    const std::string key = fmt::format("{}v1-cluster-{}-member-1-of-2", kLocationMarkerPrefix, cluster);
    ASSERT_TRUE(store->put_object(key, "x"));
    EXPECT_THAT(find_archive_cluster(options_, runtime_), FailsWith(kDataLoss, "mixes two clusters"));
    ASSERT_TRUE(store->delete_object(key));
  }
  EXPECT_TRUE(find_archive_cluster(options_, runtime_));
}

TEST_F(MinioTest, ListsMoreThanOnePage) {
  start_minio({"first"});
  const auto store = create_store();
  ASSERT_TRUE(store->initialize_store());
  constexpr int kObjectCount = 1010;
  const auto pool = runtime_.create_worker_pool("put", 8);
  int finished_count = 0;
  for (int index = 0; index < kObjectCount; ++index) {
    pool->submit_job([&, index] { EXPECT_TRUE(store->put_object(fmt::format("a/{:04}", index), "x")); },
                     [&] {
                       if (++finished_count == kObjectCount) runtime_.stop();
                     });
  }
  runtime_.run();
  const std::vector<ObjectInfo> objects = *store->list_objects("a/");
  ASSERT_EQ(objects.size(), kObjectCount);
  EXPECT_EQ(objects.back().key, "a/1009");
}

TEST_F(MinioTest, NamesTheCauseOfEachS3Failure) {
  start_minio({"first"});
  const auto store = create_store();
  ASSERT_TRUE(store->initialize_store());
  options_.s3.buckets = {"absent"};
  expect_unavailable(*create_store(), "NoSuchBucket");
  options_.s3.secret_access_key = "wrong-secret";
  expect_unavailable(*create_store(), "SignatureDoesNotMatch");
  stop_minio();
  EXPECT_THAT(store->read_object("a/x", 0, 1), FailsWith(kUnavailable, "refused"));
}

TEST_F(MinioTest, ServerRejectsBodyThatChangedAfterSigning) {
  start_minio({"first"});
  s3::HttpRequest request = make_signed_request({.method = "PUT", .path = "/first/x", .body = "abc"});
  EXPECT_EQ(send_request(request), 200);
  request.body = "abd";
  EXPECT_EQ(send_request(request), 400);
}

TEST_F(MinioTest, VerifiesCertificateAndHostName) {
  start_minio({"first"}, true);
  const std::string ca_file = std::exchange(options_.s3.ca_file, "");
  EXPECT_THAT(create_store()->initialize_store(), FailsWith(kUnavailable, "certificate verify failed"));
  options_.s3.ca_file = ca_file;
  std::string& endpoint = options_.s3.endpoints[0];
  endpoint = "https://localhost" + endpoint.substr(endpoint.rfind(':'));
  EXPECT_THAT(create_store()->initialize_store(), FailsWith(kUnavailable, "certificate verify failed"));
}

TEST_F(ArchiveStoreTest, ValidatesOptionsWithoutPrintingSecrets) {
  EXPECT_EQ(create_store(), nullptr);
  const auto expect_invalid = [this](const char* cause) {
    const auto store = create_archive_store(options_, runtime_, {1});
    ASSERT_THAT(store, FailsWith(kInvalidArgument, cause));
    EXPECT_THAT(store.error().message, testing::Not(testing::HasSubstr("hidden")));
  };
  options_.s3.endpoints = {"http://user:hidden@127.0.0.1"};
  expect_invalid("archive.s3.buckets");
  options_.s3.buckets = {"Bad/Name"};
  expect_invalid("Bad/Name");
  options_.s3.buckets = {"first"};
  expect_invalid("http://HOST[:PORT]");
  options_.s3.secret_access_key = "hidden\n";
  expect_invalid("secret_access_key");
  options_.directory = directory_;
  expect_invalid("mutually exclusive");
}

}  // namespace
}  // namespace storylog
