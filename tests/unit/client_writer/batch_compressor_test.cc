#include "client/write/batch_compressor.h"

#include <gtest/gtest.h>

#include "core/hash.h"

namespace storylog::client {
namespace {

class BatchCompressorTest : public testing::Test {
 protected:
  BatchCompressorTest() {
    while (random_payload_.size() < repetitive_payload_.size())
      random_payload_.append(view_bytes(compute_hash64(random_payload_)));
  }

  bool is_sent_compressed(std::string_view payload) {
    AppendBatch batch;
    append_event_record(batch.open_records, {.operation_id = "id", .payload = payload});
    AppendRequest request;
    const SharedBytes attachment = compressor_.encode_batch(batch, request, {});
    EXPECT_EQ(attachment.view() != batch.get_records(), request.is_compressed);
    return request.is_compressed;
  }

  const std::string repetitive_payload_ = std::string(4096, 'x');
  std::string random_payload_;
  BatchCompressor compressor_;
};

TEST_F(BatchCompressorTest, OneIncompressibleBatchDoesNotAffectTheNext) {
  for (int round = 0; round < 10; ++round) {
    EXPECT_FALSE(is_sent_compressed(random_payload_));
    EXPECT_TRUE(is_sent_compressed(repetitive_payload_));
  }
}

TEST_F(BatchCompressorTest, SkipsAtMostSixteenBatchesAfterManyIncompressibleOnes) {
  for (int count = 0; count < 100; ++count) EXPECT_FALSE(is_sent_compressed(random_payload_));
  int skipped_count = 0;
  for (int count = 0; count < 100; ++count) skipped_count += is_sent_compressed(repetitive_payload_) ? 0 : 1;
  EXPECT_GT(skipped_count, 0);
  EXPECT_LE(skipped_count, 16);
}

TEST(InternDictionaryTest, SharesEqualDictionariesOnlyWhileTheyAreInUse) {
  SharedDictionary dictionary = intern_dictionary("content");
  EXPECT_EQ(intern_dictionary("content"), dictionary);
  const std::weak_ptr<const ZstdDictionary> observer = dictionary;
  dictionary.reset();
  EXPECT_TRUE(observer.expired());
  EXPECT_EQ(intern_dictionary("content")->get_bytes().view(), "content");
}

TEST(InternDictionaryTest, DistinguishesDictionariesThatShareASlot) {
  DictionaryList dictionaries;
  for (int index = 0; index < 5000; ++index) {
    const std::string bytes = std::to_string(index);
    ASSERT_EQ(dictionaries.emplace_back(intern_dictionary(bytes))->get_bytes().view(), bytes);
  }
}

}  // namespace
}  // namespace storylog::client
