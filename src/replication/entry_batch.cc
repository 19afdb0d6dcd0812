#include "replication/entry_batch.h"

namespace storylog {

EntryBatch encode_entries(const std::vector<LogEntry>& entries) {
  EntryBatch batch;
  std::string payloads;
  for (const LogEntry& entry : entries) {
    batch.headers.push_back(
        {entry.clock, static_cast<uint32_t>(entry.content.payload.size()), entry.content.is_snapshot});
    if (entries.size() > 1) payloads.append(entry.content.payload.view());
  }
  batch.payloads = entries.size() == 1 ? entries.front().content.payload : SharedBytes(std::move(payloads));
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
    entries.push_back({first_index + entries.size(),
                       header.clock,
                       {payloads.substr(offset, header.payload_size), header.is_snapshot}});
    offset += header.payload_size;
  }
  return entries;
}

}  // namespace storylog
