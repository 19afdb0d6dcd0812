#include "client/admin_operations.h"
#include "client/counted_change.h"
#include "client/token_json.h"
#include "http/routes.h"
#include "json/admin_json.h"
#include "schema/protocol/access_messages.h"
#include "schema/quota_messages.h"
#include "schema/upgrade_messages.h"

namespace storylog::http {
namespace {

json::object encode_reply(const auto& reply) { return convert_to_json(reply); }

json::object encode_reply(const ListNodesReply& reply) { return {{"items", convert_to_json(reply.nodes)}}; }

json::object encode_reply(const ListTokensReply& reply) {
  json::array items;
  for (const TokenDescription& token : reply.tokens) items.push_back(encode_token(token));
  return {{"items", items}};
}

template <typename Item>
json::object encode_reply(const Page<Item>& page) {
  return {{"items", convert_to_json(page.items)},
          {"next_page_token", page.next_token ? json::value(*page.next_token) : json::value()}};
}

template <typename Reply>
Callback<Reply> make_reply_callback(Call& call) {
  return call.scope.bind([&response = call.response](const Result<Reply>& reply) {
    reply ? response.send_json(Status::kOk, encode_reply(*reply)) : response.send_error(reply.error());
  });
}

template <typename AdminRequest>
RouteResult forward_request(Call& call) {
  AdminRequest request;
  if constexpr (requires { request.page_token; }) call.query.read_value("page_token", request.page_token);
  if constexpr (requires { request.chronicle; }) request.chronicle = call.source;
  if constexpr (std::is_same_v<AdminRequest, SetQuotaRequest>) {
    call.query.read_value("events_per_second", request.settings.events_per_second);
    call.query.read_value("stored_bytes", request.settings.stored_bytes);
    call.query.read_value("story_count", request.settings.story_count);
    if (call.request.body_size_bytes != 0)
      return Error{ErrorCode::kInvalidArgument, "the route takes no body; put the quota in the query string"};
  }
  if (const Result<void>& parsed = call.query.get_result(); !parsed) return parsed.error();
  const auto send_reply = make_reply_callback<typename AdminRequest::Reply>(call);
  if constexpr (requires { request.change_count; }) {
    send_counted_change(call.get_session(), request, kDefaultTimeout, send_reply);
  } else {
    call.get_session().call_coordinator(request, kDefaultTimeout, send_reply);
  }
  return nullptr;
}

RouteResult get_story(Call& call) {
  describe_story(call.get_session(), call.source, kDefaultTimeout, make_reply_callback<StoryDescription>(call));
  return nullptr;
}

RouteResult get_status(Call& call) {
  Duration wait{};
  call.query.read_value("wait", wait);
  if (const Result<void>& parsed = call.query.get_result(); !parsed) return parsed.error();
  fetch_cluster_status(call.get_session(), call.scope, wait, kDefaultTimeout, make_reply_callback<ClusterStatus>(call));
  return nullptr;
}

}  // namespace

std::vector<Route> list_admin_routes() {
  return {
      {"GET", "/v1/chronicles", {"page_token"}, forward_request<ListChroniclesRequest>},
      {"GET", "/v1/chronicles/{chronicle}", {}, forward_request<DescribeChronicleRequest>},
      {"POST",
       "/v1/chronicles/{chronicle}/quota",
       {"events_per_second", "stored_bytes", "story_count"},
       forward_request<SetQuotaRequest>},
      {"GET", "/v1/chronicles/{chronicle}/stories", {"page_token"}, forward_request<ListStoriesRequest>},
      {"GET", "/v1/chronicles/{chronicle}/stories/{story}", {}, get_story},
      {"GET", "/v1/nodes", {}, forward_request<ListNodesRequest>},
      {"GET", "/v1/status", {"wait"}, get_status},
      {"GET", "/v1/tokens", {}, forward_request<ListTokensRequest>},
      {"GET", "/v1/upgrade", {}, forward_request<UpgradeRequest>},
  };
}

}  // namespace storylog::http
