#pragma once

#include <vector>

#include "replication/replicated_log.h"
#include "schema/replication_messages.h"

namespace storylog {

// Consecutive entries in the form in which they are sent.
struct EntryBatch {
  std::vector<EntryHeader> headers;
  SharedBytes payloads;
};

Result<EntryContent> decode_entry_content(const SharedBytes& stored_bytes, bool is_snapshot, bool is_compressed);

EntryBatch encode_entries(const std::vector<LogEntry>& entries);

// Returns kInvalidArgument unless `headers` describe `payloads` exactly.
Result<std::vector<LogEntry>> decode_entries(LogIndex first_index, const std::vector<EntryHeader>& headers,
                                             const SharedBytes& payloads);

}  // namespace storylog
