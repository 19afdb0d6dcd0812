#include "client/read/page_decoder.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/format.h"
#include "core/zstd_frame.h"
#include "schema/append_messages.h"
#include "schema/page_refinement.h"

namespace storylog {
namespace {

constexpr size_t kMinStoredBytesPerPart = 48 * kKiB;
constexpr size_t kMinLargePageRecordBytes = 256 * kKiB;  // However well they are compressed.
constexpr size_t kMaxPartCount = 4;
// Smaller pages are requested from many shards at once, so each is one job, which costs the event loop less.
constexpr size_t kMinDividedPageBytes = kMiB;
// A selection exceeds its limit by a few records if they have the timestamp of the request's position.
constexpr size_t kMaxSelectedBytes = 2 * kMaxPageBytes;

// Unlike a string or vector, it can be left uninitialized.
using Buffer = char[];  // NOLINT(*-avoid-c-arrays)

std::string_view get_suffix(std::string_view bytes, size_t offset) {
  return bytes.substr(std::min(offset, bytes.size()));
}

// Other cores wrote the records, and iterating over them would wait for one header at a time.
void prefetch_record_headers(const SharedBytes& records, const ReadShardReply& reply) {
  size_t offset = 0;
  for (const RecordLocation& location : load_array<RecordLocation>(reply.record_locations)) {
    if (offset >= records.size()) return;
    __builtin_prefetch(records.data() + offset, 0, 2);
    offset += location.size;
  }
}

// Decompresses a frame once for consecutive records in it.
class RecordExtractor {
 public:
  RecordExtractor(std::string_view attachment, const DictionaryList& dictionaries)
      : attachment_(attachment), dictionaries_(dictionaries) {}

  // The result is valid until the next call.
  Result<std::string_view> extract_record(const RecordLocation& location) {
    std::string_view bytes = get_suffix(attachment_, location.stored_offset).substr(0, location.stored_size);
    if (location.content_offset != RecordLocation::kUncompressed) {
      if (std::exchange(frame_, bytes.data()) != bytes.data()) {
        auto content =
            decompress_zstd_frame(bytes, kMaxAppendRequestBytes, find_frame_dictionary(bytes, dictionaries_));
        if (!content) return content.error();
        content_ = std::move(*content);
      }
      bytes = get_suffix(content_, location.content_offset);
    }
    if (!starts_with_event_record(bytes) || decode_event_record(bytes.data()).get_record_size() != location.size) {
      return make_error(ErrorCode::kDataLoss, "a page has no record of {} bytes at its location", location.size);
    }
    return bytes.substr(0, location.size);
  }

 private:
  const std::string_view attachment_;
  const DictionaryList& dictionaries_;
  const char* frame_ = nullptr;
  std::string content_;
};

// Some of a page's frames, with their records.
struct PagePart {
  std::vector<std::pair<RecordLocation, size_t>> output_offsets;
  Result<void> result;
};

// Concatenates the located records of a reply.
class PageAssembly {
 public:
  PageAssembly(ReadShardRequest request, const ReadShardReply& reply, SharedBytes attachment,
               DictionaryList dictionaries, size_t max_part_count)
      : request_(std::move(request)),
        attachment_(std::move(attachment)),
        dictionaries_(std::move(dictionaries)),
        parts_(std::clamp<size_t>(attachment_.size() / kMinStoredBytesPerPart, 1, max_part_count)) {
    STORYLOG_COVER("read.frames_decompressed");
    for (const RecordLocation& location : load_array<RecordLocation>(reply.record_locations)) {
      const size_t middle_offset =
          std::min<size_t>(location.stored_offset + location.stored_size / 2, attachment_.size());
      parts_[middle_offset * parts_.size() / (attachment_.size() + 1)].output_offsets.emplace_back(location,
                                                                                                   size_bytes_);
      size_bytes_ += location.size;
    }
    if (size_bytes_ <= kMaxSelectedBytes) records_ = std::make_unique_for_overwrite<Buffer>(size_bytes_);
  }

  size_t get_part_count() const { return parts_.size(); }

  // Different parts may be decoded concurrently.
  void decode_part(size_t part_index) { parts_[part_index].result = copy_records(parts_[part_index]); }

  // Returns whether it was the last part.
  bool finish_part() { return ++finished_count_ == parts_.size(); }

  Result<SharedBytes> assemble_page(ReadShardReply& reply) {
    for (const PagePart& part : parts_) {
      if (!part.result) return part.result.error();
    }
    SharedBytes records(records_, {records_.get(), size_bytes_});
    if (parts_.size() > 1) prefetch_record_headers(records, reply);
    return refine_page(std::move(records), request_, reply.next_position);
  }

 private:
  Result<void> copy_records(PagePart& part) const {
    if (!records_) {
      return make_error(ErrorCode::kDataLoss, "a page locates {} bytes; the limit is {}", size_bytes_,
                        kMaxSelectedBytes);
    }
    std::ranges::stable_sort(part.output_offsets, {}, [](const auto& element) { return element.first.stored_offset; });
    RecordExtractor extractor(attachment_.view(), dictionaries_);
    for (const auto& [location, output_offset] : part.output_offsets) {
      const Result<std::string_view> record = extractor.extract_record(location);
      if (!record) return record.error();
      record->copy(records_.get() + output_offset, record->size());
      set_record_timestamps(records_.get() + output_offset, {&location, 1});
    }
    return {};
  }

  const ReadShardRequest request_;
  const SharedBytes attachment_;
  const DictionaryList dictionaries_;
  std::vector<PagePart> parts_;
  size_t finished_count_ = 0;
  size_t size_bytes_ = 0;
  std::shared_ptr<Buffer> records_;
};

}  // namespace

DictionaryList DictionaryCache::prepare_request(ReadShardRequest& request) const {
  for (const SharedDictionary& dictionary : dictionaries_) request.dictionary_hashes.push_back(dictionary->get_hash());
  return dictionaries_;
}

DictionaryList DictionaryCache::accept_reply(ReadShardReply& reply, DictionaryList dictionaries) {
  constexpr size_t kMaxCachedCount = 2;  // A leader accepts no more at a time.
  if (reply.dictionaries.empty()) return dictionaries;
  for (std::string& bytes : std::exchange(reply.dictionaries, {}))
    dictionaries.push_back(std::make_shared<ZstdDictionary>(std::move(bytes)));
  const auto newest = std::span(dictionaries).last(std::min(dictionaries.size(), kMaxCachedCount));
  dictionaries_.assign(newest.begin(), newest.end());
  return dictionaries;
}

Result<SharedBytes> decode_page(const ReadShardRequest& request, ReadShardReply& reply, SharedBytes attachment,
                                const DictionaryList& dictionaries) {
  if (reply.record_locations.empty()) return attachment;
  PageAssembly page(request, reply, std::move(attachment), dictionaries, 1);
  page.decode_part(0);
  return page.assemble_page(reply);
}

bool is_large_page(const ReadShardReply& reply, const SharedBytes& attachment) {
  if (reply.record_locations.empty()) return false;
  if (attachment.size() >= 2 * kMinStoredBytesPerPart) return true;
  size_t record_bytes = 0;
  for (const RecordLocation& location : load_array<RecordLocation>(reply.record_locations))
    record_bytes += location.size;
  return record_bytes >= kMinLargePageRecordBytes;
}

void decode_large_page(Session& session, const ReadShardRequest& request, ReadShardReply reply, SharedBytes attachment,
                       const DictionaryList& dictionaries, PageHandler handler) {
  STORYLOG_CHECK(is_large_page(reply, attachment));
  if (request.max_bytes < kMinDividedPageBytes) {
    const auto shared_reply = std::make_shared<ReadShardReply>(std::move(reply));
    return session.get_compression_pool().compute_result(
        [request, shared_reply, dictionaries, attachment = std::move(attachment)] {
          return decode_page(request, *shared_reply, attachment, dictionaries);
        },
        [shared_reply, handler = std::move(handler)](Result<SharedBytes> records) {
          if (records) prefetch_record_headers(*records, *shared_reply);
          handler(*shared_reply, std::move(records));
        });
  }
  const auto page = std::make_shared<PageAssembly>(request, reply, std::move(attachment), dictionaries, kMaxPartCount);
  const auto finish_part =
      std::make_shared<Task>([page, reply = std::move(reply), handler = std::move(handler)]() mutable {
        if (page->finish_part()) handler(reply, page->assemble_page(reply));
      });
  for (size_t index = 0; index < page->get_part_count(); ++index) {
    session.get_compression_pool().submit_job([page, index] { page->decode_part(index); },
                                              [finish_part] { (*finish_part)(); });
  }
}

}  // namespace storylog
