#include "access/story_path_lookup.h"

#include "client/session.h"
#include "metadata/keys.h"
#include "metadata/records.h"

namespace storylog {
namespace {

constexpr Duration kHedgeDelay = 50ms;
constexpr Duration kCoordinatorTimeout = 2s;

}  // namespace

struct StoryPathLookup::Lookup {
  void finish_lookup(Result<std::optional<std::string>> path) {
    if (callback) std::exchange(callback, nullptr)(std::move(path));
  }

  // Reports the metadata store's error once both sources have failed.
  void record_failure() {
    if (++failure_count == 2) finish_lookup(metadata_error.value());
  }

  StoryId story;
  Callback<std::optional<std::string>> callback;  // Empty once it has run.
  std::unique_ptr<Timer> hedge_timer;
  std::optional<Error> metadata_error;
  int failure_count = 0;
};

StoryPathLookup::StoryPathLookup(Runtime& runtime, MetadataStore& metadata) : runtime_(runtime), metadata_(metadata) {}

StoryPathLookup::~StoryPathLookup() = default;

void StoryPathLookup::connect_coordinators(const NodeContext& node) {
  session_ = node.self.role == NodeRole::kCoordinator
                 ? std::make_unique<Session>(runtime_, std::vector{node.self.address})
                 : std::make_unique<Session>(runtime_, node.list_coordinators(), node.list_coordinators);
}

void StoryPathLookup::find_path(StoryId story, Callback<std::optional<std::string>> callback) {
  const auto lookup = std::make_shared<Lookup>(Lookup{story, std::move(callback), runtime_.create_timer()});
  lookup->hedge_timer->start(
      kHedgeDelay, scope_.bind([this, weak_lookup = std::weak_ptr(lookup)] { ask_coordinator(weak_lookup.lock()); }));
  const auto on_read = [this, lookup](const Result<StoredRecord<StoryPathRecord>>& stored) {
    const bool is_hedged = !lookup->hedge_timer->is_pending();
    lookup->hedge_timer->cancel();
    if (stored) return lookup->finish_lookup(stored->record ? std::optional(stored->record->path) : std::nullopt);
    lookup->metadata_error = stored.error();
    lookup->record_failure();
    if (!is_hedged) ask_coordinator(lookup);
  };
  read_record<StoryPathRecord>(metadata_, make_story_path_key(story), scope_.bind(on_read));
}

void StoryPathLookup::ask_coordinator(const std::shared_ptr<Lookup>& lookup) {
  if (!session_) return lookup->record_failure();
  const auto on_reply = [lookup](const Result<GetStoryReply>& reply) {
    if (!reply || !reply->layout) return lookup->record_failure();
    lookup->finish_lookup(std::optional(reply->layout->story.path));
  };
  session_->call_coordinator(GetStoryRequest{lookup->story}, kCoordinatorTimeout, scope_.bind(on_reply));
}

}  // namespace storylog
