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

EntryBatch encode_entries(const std::vector<LogEntry>& entries);

// Returns kInvalidArgument unless `headers` describe `payloads` exactly.
Result<std::vector<LogEntry>> decode_entries(LogIndex first_index, const std::vector<EntryHeader>& headers,
                                             const SharedBytes& payloads);

}  // namespace storylog
