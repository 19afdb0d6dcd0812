#include "client/write/batch_compressor.h"

#include "core/compressed_batch.h"

namespace storylog::client {
namespace {

// Without a dictionary, one event of 1 KB shrinks by only a third, which is not worth decompressing it.
constexpr size_t kMinCompressedBatchBytes = 1536;
// A writer that sends less would not save what receiving a dictionary costs.
constexpr size_t kBytesPerDictionaryQuery = 32 * kKiB;
// From the second failure on, the number of skipped batches doubles, from 1 to 16.
constexpr int kMaxFailureCount = 6;

}  // namespace

SharedDictionary intern_dictionary(std::string bytes) {
  constexpr size_t kSlotCount = 1024;
  thread_local std::vector<std::weak_ptr<const ZstdDictionary>> slots(kSlotCount);
  SharedDictionary dictionary = std::make_shared<ZstdDictionary>(std::move(bytes));
  std::weak_ptr<const ZstdDictionary>& slot = slots[dictionary->get_hash() % kSlotCount];
  SharedDictionary existing = slot.lock();
  if (existing && existing->get_bytes().view() == dictionary->get_bytes().view()) return existing;
  slot = dictionary;
  return dictionary;
}

SharedBytes try_compress_records(const SharedBytes& records, const ZstdDictionary* dictionary) {
  SharedBytes compressed(compress_batch(records.view(), dictionary));
  return compressed.size() < records.size() / 8 * 7 ? compressed : SharedBytes();
}

bool BatchCompressor::skip_batch() {
  if (remaining_skip_count_ == 0) return false;
  --remaining_skip_count_;
  return true;
}

void BatchCompressor::record_result(const SharedBytes& compressed_records) {
  failure_count_ = compressed_records.empty() ? std::min(failure_count_ + 1, kMaxFailureCount) : 0;
  remaining_skip_count_ = (1 << failure_count_) / 4;
}

SharedBytes BatchCompressor::compress_records(const SharedBytes& records, const ZstdDictionary* dictionary) {
  if ((dictionary == nullptr && records.size() < kMinCompressedBatchBytes) || skip_batch()) return {};
  SharedBytes compressed_records = try_compress_records(records, dictionary);
  record_result(compressed_records);
  return compressed_records;
}

SharedBytes BatchCompressor::encode_batch(AppendBatch& batch, AppendRequest& request, MonotonicTime now) {
  const bool is_first_attempt = batch.sent_records.empty();
  const SharedBytes& records = is_first_attempt ? batch.seal_records() : batch.sent_records;
  if (can_use_dictionary(records.size())) {
    if (now >= dictionary_expiry_) discard_dictionary();
    batch.compressed_records = compress_records(records, dictionary_.get());
    if (dictionary_) request.dictionary_hash = dictionary_->get_hash();
    bytes_since_query_ += records.size();
    request.accepts_dictionary = bytes_since_query_ >= kBytesPerDictionaryQuery;
    if (request.accepts_dictionary) bytes_since_query_ = 0;
  } else if (is_first_attempt) {
    batch.compressed_records = compress_records(records, nullptr);
  }
  request.is_compressed = !batch.compressed_records.empty();
  return request.is_compressed ? batch.compressed_records : records;
}

void BatchCompressor::set_dictionary(std::string bytes, MonotonicTime send_time) {
  dictionary_ = intern_dictionary(std::move(bytes));
  dictionary_expiry_ = send_time + kDictionaryLifetime;
}

}  // namespace storylog::client
