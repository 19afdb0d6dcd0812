#pragma once

#include "client/session.h"
#include "coordinator/cluster/cluster_monitor.h"
#include "coordinator/coordinator_options.h"
#include "coordinator/stories/cache_confirmer.h"
#include "coordinator/stories/story_cache.h"
#include "metadata/keys.h"
#include "role/node_context.h"

namespace storylog {

// The state that a coordinator's components share. It outlives them.
struct CoordinatorContext {
  CoordinatorContext(NodeContext node_context, const CoordinatorOptions& coordinator_options)
      : node(std::move(node_context)), options(coordinator_options) {}

  ChronicleQuota get_quota(std::string_view chronicle) const {
    const ChronicleQuota defaults;
    const QuotaRecord* record = quotas.find_record(make_quota_key(chronicle));
    if (record == nullptr) return defaults;
    return {record->settings.events_per_second.value_or(defaults.events_per_second),
            record->settings.stored_bytes.value_or(defaults.stored_bytes),
            record->settings.story_count.value_or(defaults.story_count)};
  }

  // Registers a handler that decides from the ClusterView. It runs once the view is at least as new as the request.
  template <typename Request, typename Handler>
  void register_view_handler(Handler handler) {
    node.server.register_handler<Request>(
        [this, handler](const Request& request, const Responder<typename Request::Reply>& responder) {
          cluster.refresh_view([=](const Result<void>& refreshed) {
            refreshed ? handler(request, responder) : responder.send_error(refreshed.error());
          });
        });
  }

  const NodeContext node;
  const CoordinatorOptions options;
  Session session{node.runtime, {node.self.address}};
  ClusterMonitor cluster{node, session};
  StoryCache stories{node.runtime, node.metadata};
  CacheConfirmer confirmer{node, session, cluster, stories};
  RecordCache<QuotaRecord> quotas{node.runtime, node.metadata, kQuotaPrefix};
};

}  // namespace storylog
