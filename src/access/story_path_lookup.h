#pragma once

#include <memory>
#include <optional>
#include <string>

#include "metadata/metadata_store.h"
#include "role/node_context.h"
#include "runtime/callback_scope.h"

namespace storylog {

class Session;

// Maps story ids to paths, which never change. It reads the metadata store, and also asks a coordinator, which caches
// all stories, once that read is slow or has failed.
class StoryPathLookup {
 public:
  StoryPathLookup(Runtime& runtime, MetadataStore& metadata);
  ~StoryPathLookup();

  // Until this call, only the metadata store is read.
  void connect_coordinators(const NodeContext& node);
  // Yields nothing if the metadata store has no path for `story`.
  void find_path(StoryId story, Callback<std::optional<std::string>> callback);

 private:
  struct Lookup;

  void ask_coordinator(const std::shared_ptr<Lookup>& lookup);

  Runtime& runtime_;
  MetadataStore& metadata_;
  std::unique_ptr<Session> session_;
  CallbackScope scope_;
};

}  // namespace storylog
