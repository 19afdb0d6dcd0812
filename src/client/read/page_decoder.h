#pragma once

#include <functional>

#include "client/session.h"
#include "schema/read_messages.h"

namespace storylog {

using PageHandler = std::function<void(const ReadShardReply& reply, Result<SharedBytes> records)>;

// Returns the exact page of a keeper's reply in any of its forms, and sets `reply.next_position` to that page's.
// Safe on untrusted input.
Result<SharedBytes> decode_page(const ReadShardRequest& request, ReadShardReply& reply, SharedBytes attachment);

// Returns whether the page is worth decoding on several worker threads, which decode_large_page requires.
bool is_large_page(const ReadShardReply& reply, const SharedBytes& attachment);
void decode_large_page(Session& session, const ReadShardRequest& request, ReadShardReply reply, SharedBytes attachment,
                       PageHandler handler);

}  // namespace storylog
