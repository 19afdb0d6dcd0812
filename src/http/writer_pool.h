#pragma once

#include <memory>
#include <optional>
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
  using FailureCallback = decltype(StoryWriterOptions::on_failure);

  explicit WriterPool(Session& session);

  // Returns a writer that no other request uses. Releasing it discards its pending events.
  std::shared_ptr<StoryWriter> acquire_exclusive_writer(const std::string& story_path);
  // The same with StoryWriterOptions::shares_deadline. `on_failure` may be empty, and runs only until the release.
  std::shared_ptr<StoryWriter> acquire_ordered_writer(const std::string& story_path, Duration timeout,
                                                      FailureCallback on_failure);
  // Returns a writer for a request whose only event is `event`. If that is small and has no operation id, concurrent
  // requests share the writer, and therefore its batches.
  std::shared_ptr<StoryWriter> acquire_writer(const std::string& story_path, const NewEvent& event);

 private:
  struct WriterKey {
    std::string story_path;
    std::optional<Duration> shared_timeout;

    auto operator<=>(const WriterKey&) const = default;
  };

  struct ExclusiveWriter {
    ExclusiveWriter(Session& session, const WriterKey& key);

    FailureCallback on_failure;  // May be empty.
    bool has_failed = false;     // A keeper may then still hold one of its requests.
    StoryWriter writer;
  };
  using IdleWriters = std::vector<std::unique_ptr<ExclusiveWriter>>;

  std::shared_ptr<StoryWriter> acquire_idle_writer(const WriterKey& key, FailureCallback on_failure);
  void release_writer(const WriterKey& key, std::unique_ptr<ExclusiveWriter> exclusive);

  Session& session_;
  LruCache<std::string, std::shared_ptr<StoryWriter>> shared_writers_;
  LruCache<WriterKey, IdleWriters> idle_writers_;
};

}  // namespace storylog::http
