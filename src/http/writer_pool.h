#pragma once

#include <memory>
#include <string>
#include <vector>

#include "client/write/story_writer.h"
#include "core/lru_cache.h"

namespace storylog::http {

// The writers of one session. A writer keeps the order of its events, so an event that waits, such as a retry for the
// lookup of its id, delays all later ones. Requests therefore share a writer only for events that need no lookup.
// No returned writer may outlive the pool. Not thread-safe.
class WriterPool {
 public:
  explicit WriterPool(Session& session);

  // Returns a writer that no other request uses. Releasing it discards its pending events.
  std::shared_ptr<StoryWriter> acquire_exclusive_writer(const std::string& story_path);
  // Returns a writer for a request whose only event is `event`. If that is small and has no operation id, concurrent
  // requests share the writer, and therefore its batches.
  std::shared_ptr<StoryWriter> acquire_writer(const std::string& story_path, const NewEvent& event);

 private:
  struct ExclusiveWriter {
    ExclusiveWriter(Session& session, const std::string& story_path);

    bool has_failed = false;  // A keeper may then still hold one of its requests.
    StoryWriter writer;
  };
  using IdleWriters = std::vector<std::unique_ptr<ExclusiveWriter>>;

  void release_writer(const std::string& story_path, std::unique_ptr<ExclusiveWriter> exclusive);

  Session& session_;
  LruCache<std::string, std::shared_ptr<StoryWriter>> shared_writers_;
  LruCache<std::string, IdleWriters> idle_writers_;
};

}  // namespace storylog::http
