#include "replication/log/entry_batch.h"

#include "core/compressed_blocks.h"

namespace storylog {

Result<EntryContent> decode_entry_content(const SharedBytes& stored_bytes, bool is_snapshot, bool is_compressed) {
  if (!is_compressed) return EntryContent{stored_bytes, is_snapshot};
  auto payload = decompress_blocks(stored_bytes.view(), kMaxEntryBytes);
  if (!payload) return payload.error();
  return EntryContent{SharedBytes(std::move(*payload)), is_snapshot, stored_bytes};
}

EntryBatch encode_entries(const std::vector<LogEntry>& entries) {
  EntryBatch batch;
  std::string payloads;
  for (const auto& [index, clock, content] : entries) {
    const std::string_view stored_bytes = content.get_stored_bytes().view();
    batch.headers.push_back(
        {clock, static_cast<uint32_t>(stored_bytes.size()), content.is_snapshot, content.is_compressed()});
    if (entries.size() > 1) payloads.append(stored_bytes);
  }
  batch.payloads = entries.size() == 1 ? entries.front().content.get_stored_bytes() : SharedBytes(std::move(payloads));
  return batch;
}

Result<std::vector<LogEntry>> decode_entries(LogIndex first_index, const std::vector<EntryHeader>& headers,
                                             const SharedBytes& payloads) {
  size_t declared_bytes = 0;
  for (const EntryHeader& header : headers) declared_bytes += header.payload_size;
  if (declared_bytes != payloads.size()) {
    return make_error(ErrorCode::kInvalidArgument, "entry headers declare {} bytes, but the attachment has {}",
                      declared_bytes, payloads.size());
  }
  std::vector<LogEntry> entries;
  size_t offset = 0;
  for (const EntryHeader& header : headers) {
    auto content =
        decode_entry_content(payloads.substr(offset, header.payload_size), header.is_snapshot, header.is_compressed);
    if (!content) return content.error();
    entries.push_back({first_index + entries.size(), header.clock, std::move(*content)});
    offset += header.payload_size;
  }
  return entries;
}

}  // namespace storylog
