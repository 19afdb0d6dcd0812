#pragma once

#include "client/write/append_batch.h"
#include "core/zstd_dictionary.h"
#include "schema/protocol/append_messages.h"

namespace storylog::client {

// The result is empty if compression saves too little. Thread-safe.
SharedBytes try_compress_records(const SharedBytes& records, const ZstdDictionary* dictionary = nullptr);

// The writers of one thread share equal dictionaries, because a copy for each of many writers exceeds the CPU's cache.
SharedDictionary intern_dictionary(std::string bytes);

// Compresses the requests of one writer to one shard: the small ones with the dictionary of its leader, if it has one.
class BatchCompressor {
 public:
  // Seals `batch`, sets the fields of `request` that describe its compression, and returns the attachment.
  SharedBytes encode_batch(AppendBatch& batch, AppendRequest& request, MonotonicTime now);

  // Returns whether the next batch should be sent uncompressed, because the recent ones were incompressible.
  bool skip_batch();
  // Notes what try_compress_records returned for a batch that was not skipped.
  void record_result(const SharedBytes& compressed_records);

  // `send_time` is that of the request whose reply had `bytes`.
  void set_dictionary(std::string bytes, MonotonicTime send_time);
  void discard_dictionary() { dictionary_.reset(); }

 private:
  SharedBytes compress_records(const SharedBytes& records, const ZstdDictionary* dictionary);

  int failure_count_ = 0;  // Of consecutive compressions that saved too little.
  int remaining_skip_count_ = 0;
  SharedDictionary dictionary_;
  MonotonicTime dictionary_expiry_;
  size_t bytes_since_query_ = 0;  // Of small requests, since the last one with `accepts_dictionary`.
};

}  // namespace storylog::client
