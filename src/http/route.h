// What an endpoint's implementation declares and receives.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "http/protocol/server_connection.h"
#include "http/query.h"
#include "http/session_pool.h"

namespace storylog::http {

constexpr Duration kDefaultTimeout = 10s;

// One routed request. It outlives the request's handler.
struct Call {
  const Request& request;
  ServerConnection& connection;
  ResponseWriter& response;
  std::string source;  // "CHRONICLE/STORY", "CHRONICLE" or "FILE" from the path, with valid names, or empty.
  Query query;
  std::shared_ptr<TokenSession> client;  // Null for a public route.
  CallbackScope scope;

  Session& get_session() const { return client->get_session(); }
};

// Null if the route has responded, or will do so from a callback that is bound to Call::scope.
using RouteResult = Result<std::unique_ptr<RequestHandler>>;

struct Route {
  std::string_view method;
  std::string_view path;                     // May contain the segments {chronicle} and {story}, or {file}.
  std::vector<std::string_view> parameters;  // Any other query parameter is refused.
  std::function<RouteResult(Call&)> handle_call;
  bool is_public = false;  // It reveals no data, so it needs no token, and other sites may link to it.
  // If set, it replaces ResponseWriter::send_error from the moment at which the request is routed.
  void (*send_error)(const Request&, ResponseWriter&, const Error&) = nullptr;
};

}  // namespace storylog::http
