#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <tuple>

#include "client/threaded/client_loop.h"
#include "client/threaded/event_buffer.h"

namespace storylog {
class SpoolBuffer;
}  // namespace storylog

namespace storylog::client {

// Returns `directory`, or else the value of STORYLOG_SPOOL_DIRECTORY. An empty result means no spool.
std::string select_spool_directory(const std::optional<std::string>& directory);

// Lets a client's writers of one story, directory and claim share a spool. During an outage a flush leaves events
// unsent, and those of the next writer must not overtake them. Thread-safe.
class SpoolRegistry {
 public:
  std::shared_ptr<EventBuffer> open_spool(const std::shared_ptr<ClientLoop>& loop, const std::string& story_path,
                                          const std::string& directory, const WriterOptions& options);

 private:
  std::mutex mutex_;
  // By directory, story and encoded claim.
  std::map<std::tuple<std::string, std::string, std::string>, std::weak_ptr<SpoolBuffer>> buffers_;
};

}  // namespace storylog::client
