#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "runtime/callback_scope.h"

namespace storylog {

// Lists the keys with one prefix and then watches them. After an error it resumes the watch, and lists the keys again
// only if its revision is compacted. The handlers must not destroy the watcher.
class PrefixWatcher {
 public:
  struct Handlers {
    std::function<void(KeyListing)> on_listing;  // Replaces everything that was reported before.
    std::function<void(const std::vector<KeyChange>&)> on_changes;
  };

  // A caller that has the keys as of `known_revision` gets no listing unless the later changes are compacted.
  PrefixWatcher(Runtime& runtime, MetadataStore& store, std::string prefix, Handlers handlers,
                Revision known_revision = {});

 private:
  void list_keys();
  void watch_keys();
  void resume_watch();
  void schedule_restart(const Error& error);

  Runtime& runtime_;
  MetadataStore& store_;
  std::string prefix_;
  Handlers handlers_;
  Revision revision_;  // Every change through it has been reported. Zero while a listing is required.
  MonotonicTime backoff_end_time_;
  std::unique_ptr<Timer> restart_timer_;
  std::unique_ptr<MetadataWatch> watch_;
  CallbackScope scope_;
};

}  // namespace storylog
