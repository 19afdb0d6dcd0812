#pragma once

#include <functional>

#include "client/session.h"
#include "schema/keeper_messages.h"

namespace storylog {

using PageHandler = std::function<void(const ReadShardReply& reply, Result<SharedBytes> records)>;

// Yields the exact page of a keeper's reply in any of its forms, and the reply with that page's `next_position`.
// Calls `handler` inside this call, unless the page is large enough to be decompressed on several worker threads.
// Safe on untrusted input.
void decode_page(Session& session, const ReadShardRequest& request, ReadShardReply reply, SharedBytes attachment,
                 PageHandler handler);

}  // namespace storylog
