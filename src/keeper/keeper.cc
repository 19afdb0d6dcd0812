#include "keeper/keeper.h"

#include "client/session.h"
#include "keeper/keeper_service.h"
#include "keeper/story_state_service.h"

namespace storylog {

struct Keeper::Implementation {
  Implementation(const NodeContext& node, const KeeperOptions& options)
      : session(node.runtime, node.list_coordinators(), node.list_coordinators),
        story_states(node.server, node.metadata, session),
        published_ids(session, options.id_filter_bytes),
        service(
            node, options, session,
            [this](StoryId story, HashRange /*range*/) { return published_ids.create_published_ids(story); },
            [this] { return replication.get_wal_bytes(); }),
        replication(node, options.replication, service) {}

  Session session;
  keeper::StoryStateService story_states;
  PublishedIdService published_ids;
  keeper::KeeperService service;
  ReplicationService replication;
};

Keeper::Keeper(const NodeContext& node, const KeeperOptions& options)
    : implementation_(std::make_unique<Implementation>(node, options)) {}

Keeper::~Keeper() = default;

void Keeper::prepare_shutdown(Task on_stopped) {
  implementation_->service.stop_feeds();
  implementation_->replication.prepare_shutdown(std::move(on_stopped));
}

}  // namespace storylog
