#include "access/access_policy.h"

#include "core/names.h"
#include "metadata/retired_stories.h"
#include "rpc/relay_messages.h"
#include "schema/clock_messages.h"
#include "schema/coordinator_messages.h"
#include "schema/keeper_control_messages.h"
#include "schema/merger_messages.h"
#include "schema/protocol/admin_messages.h"
#include "schema/protocol/append_messages.h"
#include "schema/protocol/claim_messages.h"
#include "schema/protocol/follow_messages.h"
#include "schema/protocol/membership_messages.h"
#include "schema/protocol/metrics_messages.h"
#include "schema/protocol/process_messages.h"
#include "schema/protocol/read_messages.h"
#include "schema/protocol/route_messages.h"
#include "schema/protocol/story_state_messages.h"
#include "schema/quota_messages.h"
#include "schema/token_messages.h"
#include "schema/upgrade_messages.h"

namespace storylog {
namespace {

constexpr size_t kMaxCachedPathCount = 200'000;
constexpr size_t kMaxPathLookupCount = 256;

Result<void> check_resolution(const TokenRights& rights, const ResolveStoryRequest& request) {
  const std::string_view chronicle = get_chronicle_name(request.path);
  if (rights.has_right(Right::kWrite, chronicle)) return {};
  return rights.check_right(request.creates_if_missing ? Right::kWrite : Right::kRead, chronicle);
}

}  // namespace

template <typename Request, typename Check>
void AccessPolicy::add_rule(Check check) {
  rules_[Request::kMethod] = [this, check](IncomingRequest&& incoming) {
    const Result<Request> request = deserialize<Request>(incoming.message.body.view());
    const Result<void> allowed = request ? check(*incoming.channel.get_rights(), *request) : request.error();
    allowed ? server_.dispatch_request(std::move(incoming)) : incoming.channel.send_error(allowed.error());
  };
}

template <typename Request>
void AccessPolicy::allow_any_token() {
  rules_[Request::kMethod] = std::bind_front(&RpcServer::dispatch_request, &server_);
}

template <typename Request>
void AccessPolicy::require_cluster_right(Right right) {
  add_rule<Request>(
      [right](const TokenRights& rights, const Request&) { return rights.check_right(right, std::nullopt); });
}

template <typename Request>
void AccessPolicy::require_path_right(Right right) {
  add_rule<Request>([right](const TokenRights& rights, const Request& request) {
    return rights.check_right(right, get_chronicle_name(request.path));
  });
}

template <typename Request, typename Function>
void AccessPolicy::require_story_read_right(Function get_story) {
  rules_[Request::kMethod] = [this, get_story](IncomingRequest&& incoming) {
    if (incoming.channel.get_rights()->has_right(Right::kRead, std::nullopt)) {
      return server_.dispatch_request(std::move(incoming));
    }
    const Result<Request> request = deserialize<Request>(incoming.message.body.view());
    if (!request) return incoming.channel.send_error(request.error());
    authorize_story_read(std::invoke(get_story, *request), std::move(incoming));
  };
}

AccessPolicy::AccessPolicy(RpcServer& server, MetadataStore& metadata, StoryPathLookup& path_lookup)
    : server_(server), metadata_(metadata), path_lookup_(path_lookup) {
  add_common_rules();
  add_coordinator_rules();
  add_keeper_rules();
  add_merger_rules();
}

void AccessPolicy::authorize_request(IncomingRequest&& request) {
  if (auto valid = request.channel.get_rights()->check_validity(); !valid) {
    return request.channel.send_error(valid.error());
  }
  if (const auto rule = rules_.find(request.method); rule != rules_.end()) return rule->second(std::move(request));
  request.channel.send_error(
      make_error(ErrorCode::kPermissionDenied, "method={} requires a node certificate", request.method));
}

void AccessPolicy::add_common_rules() {
  allow_any_token<GetRouteRequest>();
  allow_any_token<GetTimeRequest>();  // Its handler ignores the time sources that a client names.
  require_cluster_right<GetProcessStatisticsRequest>(Right::kRead);
  require_cluster_right<GetMetricsRequest>(Right::kRead);
}

void AccessPolicy::add_coordinator_rules() {
  allow_any_token<ListMergersRequest>();
  require_path_right<CheckWriteRightRequest>(Right::kWrite);
  add_rule<ResolveStoryRequest>(check_resolution);
  require_story_read_right<GetStoryRequest>(&GetStoryRequest::story);

  // Their handlers omit the chronicles that the token may not read.
  allow_any_token<ListChroniclesRequest>();
  add_rule<ListStoriesRequest>([](const TokenRights& rights, const ListStoriesRequest& request) {
    return request.chronicle ? rights.check_right(Right::kRead, request.chronicle) : Result<void>();
  });

  require_path_right<ListStoryRecordsRequest>(Right::kRead);
  require_path_right<GetEarlierCutoffRequest>(Right::kRead);
  require_path_right<ConfirmAbsenceRequest>(Right::kRead);
  require_path_right<DescribeStoryRequest>(Right::kRead);
  add_rule<GetChangeCountRequest>([](const TokenRights& rights, const GetChangeCountRequest& request) {
    if (request.target != ChangeTarget::kStory) return rights.check_right(Right::kAdmin, std::nullopt);
    return rights.check_right(Right::kAdmin, get_chronicle_name(request.name));
  });
  require_path_right<CreateStoryRequest>(Right::kAdmin);
  require_path_right<DeleteStoryRequest>(Right::kAdmin);
  require_path_right<ReshardStoryRequest>(Right::kAdmin);
  require_path_right<SetRetentionRequest>(Right::kAdmin);
  add_rule<AcceptStoryLossRequest>([](const TokenRights& rights, const AcceptStoryLossRequest& request) {
    if (request.path == AcceptStoryLossRequest::kAllStories) return rights.check_right(Right::kAdmin, std::nullopt);
    return rights.check_right(Right::kAdmin, get_chronicle_name(request.path));
  });
  require_cluster_right<ReopenPartitionRequest>(Right::kAdmin);

  add_rule<DescribeChronicleRequest>([](const TokenRights& rights, const DescribeChronicleRequest& request) {
    return rights.check_right(Right::kRead, request.chronicle);
  });
  require_cluster_right<SetQuotaRequest>(Right::kAdmin);

  require_cluster_right<GetClusterStatusRequest>(Right::kRead);
  require_cluster_right<ListNodesRequest>(Right::kRead);
  require_cluster_right<ChangeNodeRequest>(Right::kAdmin);
  add_rule<UpgradeRequest>([](const TokenRights& rights, const UpgradeRequest& request) {
    return rights.check_right(request.finalizes ? Right::kAdmin : Right::kRead, std::nullopt);
  });
  require_cluster_right<CreateTokenRequest>(Right::kAdmin);
  require_cluster_right<ListTokensRequest>(Right::kAdmin);
  require_cluster_right<RevokeTokenRequest>(Right::kAdmin);
}

void AccessPolicy::add_keeper_rules() {
  // Only the partition's state knows a shard's chronicle, so their handlers call ReplyChannel::require_right.
  allow_any_token<AppendRequest>();
  allow_any_token<ReadShardRequest>();
  allow_any_token<FollowRequest>();
  allow_any_token<ResolveNowRequest>();
  allow_any_token<DescribeShardRequest>();
  allow_any_token<ChangeClaimRequest>();
  allow_any_token<ListClaimsRequest>();

  allow_any_token<rpc::RelayRequest>();  // The target applies this policy to the relayed request.
  require_path_right<GetStoryStateRequest>(Right::kRead);
  add_rule<GetShardsRequest>([](const TokenRights& rights, const GetShardsRequest& request) {
    return check_resolution(rights, {.path = request.path});
  });
}

void AccessPolicy::add_merger_rules() {
  require_story_read_right<ReadTierRequest>(&ReadTierRequest::story);
  require_story_read_right<GetWatermarksRequest>([](const GetWatermarksRequest& request) { return request.story.id; });
}

void AccessPolicy::authorize_story_read(StoryId story, IncomingRequest&& request) {
  if (const auto cached = story_paths_.find(story); cached != story_paths_.end()) {
    if (request.channel.require_right(Right::kRead, cached->second)) server_.dispatch_request(std::move(request));
    return;
  }
  if (path_lookup_count_ >= kMaxPathLookupCount) {
    return request.channel.send_error(
        make_error(ErrorCode::kOverloaded, "{} requests wait for authorization", path_lookup_count_));
  }
  ++path_lookup_count_;
  auto on_read = [this, story, request = std::move(request)](const Result<std::optional<std::string>>& path) mutable {
    --path_lookup_count_;
    if (!path) return request.channel.send_error(path.error());
    if (!path->has_value()) return authorize_missing_story(story, std::move(request));
    if (story_paths_.size() >= kMaxCachedPathCount) story_paths_.clear();
    story_paths_[story] = path->value();
    authorize_story_read(story, std::move(request));
  };
  path_lookup_.find_path(story, scope_.bind(std::move(on_read)));
}

// A retired story has no path, so any token may learn that its id is deleted, and none reads what mergers still have.
void AccessPolicy::authorize_missing_story(StoryId story, IncomingRequest&& request) {
  ++path_lookup_count_;
  auto on_checked = [this, story, request = std::move(request)](const Result<bool>& is_retired) mutable {
    --path_lookup_count_;
    if (!is_retired) return request.channel.send_error(is_retired.error());
    if (!*is_retired)
      return request.channel.send_error(make_error(ErrorCode::kNotFound, "no story has the id {}", story));
    if (request.method == GetStoryRequest::kMethod) return server_.dispatch_request(std::move(request));
    request.channel.send_error({ErrorCode::kExpired, "the story was deleted"});
  };
  check_story_retired(metadata_, story, scope_.bind(std::move(on_checked)));
}

}  // namespace storylog
