#include "client/read/sources/page_decoder.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/format.h"
#include "core/zstd_frame.h"
#include "schema/page_refinement.h"
#include "schema/protocol/append_messages.h"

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

struct RecordCopy {
  RecordLocation location;
  size_t output_offset = 0;

  uint32_t get_stored_offset() const { return location.stored_offset; }
};

Error make_missing_record_error(const RecordLocation& location) {
  return make_error(ErrorCode::kDataLoss, "a page has no record of {} bytes at its location", location.size);
}

// Returns whether `copies` put all `content_bytes` of a frame into one range of the output, in the same order.
bool is_contiguous_copy(std::span<const RecordCopy> copies, uint64_t content_bytes) {
  size_t offset = 0;
  for (const auto& [location, output_offset] : copies) {
    if (location.content_offset != offset || output_offset != copies.front().output_offset + offset) return false;
    offset += location.size;
  }
  return offset == content_bytes;
}

// Performs `copies`, which have one stored offset. Does not check that the copied bytes are records.
Result<void> extract_records(std::string_view attachment, const DictionaryList& dictionaries,
                             std::span<const RecordCopy> copies, char* output) {
  const RecordCopy& first = copies.front();
  std::string_view bytes = get_suffix(attachment, first.location.stored_offset).substr(0, first.location.stored_size);
  const bool is_frame = first.location.content_offset != RecordLocation::kUncompressed;
  std::unique_ptr<Buffer> buffer;
  if (is_frame) {
    const uint64_t content_bytes = get_zstd_content_size(bytes);
    if (content_bytes > kMaxAppendRequestBytes) return make_missing_record_error(first.location);
    if (!is_contiguous_copy(copies, content_bytes)) buffer = std::make_unique_for_overwrite<Buffer>(content_bytes);
    const std::span<char> content(buffer ? buffer.get() : output + first.output_offset, content_bytes);
    const Result<size_t> size_bytes = decompress_zstd_frame(bytes, content, find_frame_dictionary(bytes, dictionaries));
    if (!size_bytes) return size_bytes.error();
    if (*size_bytes != content_bytes) return make_missing_record_error(first.location);
    if (!buffer) return {};
    bytes = {content.data(), content.size()};
  }
  for (const auto& [location, output_offset] : copies) {
    const std::string_view record = get_suffix(bytes, is_frame ? location.content_offset : 0);
    if (record.copy(output + output_offset, location.size) != location.size) return make_missing_record_error(location);
  }
  return {};
}

// Some of a page's frames, with their records.
struct PagePart {
  std::vector<RecordCopy> copies;
  Result<void> result;
  bool has_false_match = false;
};

// Concatenates the located records of a reply.
class PageAssembly {
 public:
  PageAssembly(ReadShardRequest request, const ReadShardReply& reply, SharedBytes attachment,
               DictionaryList dictionaries, size_t max_part_count)
      : request_(std::move(request)),
        next_position_(reply.next_position),
        attachment_(std::move(attachment)),
        dictionaries_(std::move(dictionaries)),
        parts_(std::clamp<size_t>(attachment_.size() / kMinStoredBytesPerPart, 1, max_part_count)) {
    STORYLOG_COVER("read.frames_decompressed");
    const size_t record_count = reply.record_locations.size() / sizeof(RecordLocation);
    for (PagePart& part : parts_) part.copies.reserve(std::min(record_count, 2 * record_count / parts_.size()));
    std::optional<Timestamp> previous_timestamp;
    for (const RecordLocation& location : load_array<RecordLocation>(reply.record_locations)) {
      if (location.timestamp <= std::exchange(previous_timestamp, location.timestamp)) needs_refinement_ = true;
      const size_t middle_offset =
          std::min<size_t>(location.stored_offset + location.stored_size / 2, attachment_.size());
      parts_[middle_offset * parts_.size() / (attachment_.size() + 1)].copies.push_back({location, size_bytes_});
      size_bytes_ += location.size;
    }
    if (size_bytes_ > request_.max_bytes) needs_refinement_ = true;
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
      if (part.has_false_match) needs_refinement_ = true;
    }
    SharedBytes records(records_, {records_.get(), size_bytes_});
    if (!needs_refinement_) return records;
    return refine_page(std::move(records), request_, reply.next_position);
  }

 private:
  Result<void> copy_records(PagePart& part) const {
    if (!records_) {
      return make_error(ErrorCode::kDataLoss, "a page locates {} bytes; the limit is {}", size_bytes_,
                        kMaxSelectedBytes);
    }
    if (!std::ranges::is_sorted(part.copies, {}, &RecordCopy::get_stored_offset))
      std::ranges::stable_sort(part.copies, {}, &RecordCopy::get_stored_offset);
    for (auto begin = part.copies.begin(); begin != part.copies.end();) {
      const auto end = std::find_if(begin, part.copies.end(), [&](const RecordCopy& copy) {
        return copy.get_stored_offset() != begin->get_stored_offset();
      });
      const std::span<const RecordCopy> copies(std::exchange(begin, end), end);
      if (auto extracted = extract_records(attachment_.view(), dictionaries_, copies, records_.get()); !extracted)
        return extracted;
      if (auto finished = finish_records(copies, part); !finished) return finished;
    }
    return {};
  }

  // Validates the records and sets their timestamps while they are in this core's cache.
  Result<void> finish_records(std::span<const RecordCopy> copies, PagePart& part) const {
    for (const auto& [location, output_offset] : copies) {
      char* record = records_.get() + output_offset;
      if (!starts_with_event_record({record, location.size})) return make_missing_record_error(location);
      set_record_timestamps(record, {&location, 1});
      const EventView event = decode_event_record(record);
      if (event.get_record_size() != location.size) return make_missing_record_error(location);
      if (!belongs_to_page(event, request_, next_position_)) part.has_false_match = true;
    }
    return {};
  }

  const ReadShardRequest request_;
  const StoryPosition next_position_;
  const SharedBytes attachment_;
  const DictionaryList dictionaries_;
  std::vector<PagePart> parts_;
  size_t finished_count_ = 0;
  size_t size_bytes_ = 0;
  bool needs_refinement_ = false;
  std::shared_ptr<Buffer> records_;
};

}  // namespace

std::vector<uint64_t> DictionaryCache::list_hashes() const {
  std::vector<uint64_t> hashes(dictionaries_.size());
  std::ranges::transform(dictionaries_, hashes.begin(), &ZstdDictionary::get_hash);
  return hashes;
}

DictionaryList DictionaryCache::add_dictionaries(DictionaryList dictionaries, std::vector<std::string> received) {
  if (received.empty()) return dictionaries;
  for (std::string& bytes : received) dictionaries.push_back(std::make_shared<ZstdDictionary>(std::move(bytes)));
  const auto newest = std::span(dictionaries).last(std::min(dictionaries.size(), kReaderDictionaryCount));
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
