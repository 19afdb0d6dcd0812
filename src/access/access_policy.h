#pragma once

#include <functional>
#include <map>
#include <string>
#include <unordered_map>

#include "access/story_path_lookup.h"
#include "metadata/metadata_store.h"
#include "rpc/rpc_server.h"
#include "runtime/callback_scope.h"

namespace storylog {

// The methods that the holder of a token may call, and the right that each needs. All others are for nodes only.
class AccessPolicy {
 public:
  AccessPolicy(RpcServer& server, MetadataStore& metadata, StoryPathLookup& path_lookup);

  // Dispatches `request`, or answers it with an error. Its channel must have rights.
  void authorize_request(IncomingRequest&& request);

 private:
  // `check` maps (const TokenRights&, const Request&) to Result<void>.
  template <typename Request, typename Check>
  void add_rule(Check check);
  template <typename Request>
  void allow_any_token();
  template <typename Request>
  void require_cluster_right(Right right);
  template <typename Request>
  void require_path_right(Right right);
  // `get_story` maps a request to its StoryId.
  template <typename Request, typename Function>
  void require_story_read_right(Function get_story);

  void add_common_rules();
  void add_coordinator_rules();
  void add_keeper_rules();
  void add_merger_rules();

  void authorize_missing_story(StoryId story, IncomingRequest&& request);
  void authorize_story_read(StoryId story, IncomingRequest&& request);

  RpcServer& server_;
  MetadataStore& metadata_;
  StoryPathLookup& path_lookup_;
  std::map<MethodId, RpcServer::RequestHandler> rules_;
  std::unordered_map<StoryId, std::string> story_paths_;  // A cache; a story's path never changes.
  size_t path_lookup_count_ = 0;
  CallbackScope scope_;
};

}  // namespace storylog
