// The administrative operations that concern lost data. Each runs until its callback, or until the session ends.
#pragma once

#include "client/session.h"

namespace storylog {

// Yields the verdict of a replay of a story's retained time that skips losses, and reads no event.
void read_loss_verdict(Session& session, const std::string& path, Duration timeout, Callback<Verdict> callback);
// Yields the lost ranges of that verdict.
void list_lost_ranges(Session& session, const std::string& path, Duration timeout,
                      Callback<std::vector<LostRange>> callback);

// See Admin::reopen_partition.
void reopen_partition(Session& session, PartitionId partition, Duration timeout,
                      Callback<std::vector<uint64_t>> callback);

// See Admin::accept_story_loss.
void accept_story_loss(Session& session, const std::string& path, Duration timeout, Callback<void> callback,
                       const std::vector<std::string>& object_keys = {});

}  // namespace storylog
