#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "storylog/client.h"

namespace storylog::client {

// Keeps sending the logs of the writers that end in a spool directory. No story waits for another. Not thread-safe.
class SpoolWatcher {
 public:
  SpoolWatcher(Client client, std::string directory, const SpoolFlushOptions& options);
  ~SpoolWatcher();

  // Starts to send the new logs, and returns the outcome of the stories that have finished since the previous call. An
  // error is returned once for as long as it lasts.
  SpoolFlushReport poll_directory();

 private:
  const Client client_;
  const std::string directory_;
  const SpoolFlushOptions options_;
  const uint64_t flusher_id_;  // Of the object on the client's loop.
  // Those of each story's last flush, by its path. The empty path has those of the last listing.
  std::map<std::string, std::set<std::string>> error_messages_;
};

}  // namespace storylog::client
