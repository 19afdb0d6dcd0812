// Turns the records that a keeper's index selects into an exact page. The keeper does that itself unless a record is
// in a compressed frame.
#pragma once

#include <span>

#include "schema/protocol/read_messages.h"

namespace storylog {

// Overwrites the timestamps of the consecutive records at `records`.
void set_record_timestamps(char* records, std::span<const RecordLocation> locations);

// Returns whether `event` matches the request's filter and is in [request position, `next_position`).
bool belongs_to_page(const EventView& event, const ReadShardRequest& request, const StoryPosition& next_position);

// Removes false matches, orders events with equal timestamps, and lowers `next_position` if that leaves more than the
// request's `max_bytes`. Copies nothing if the records are already exact.
SharedBytes refine_page(SharedBytes records, const ReadShardRequest& request, StoryPosition& next_position);

}  // namespace storylog
