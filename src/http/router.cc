#include "http/router.h"

#include <algorithm>

#include "core/names.h"
#include "http/browser_guard.h"
#include "json/json_forms.h"

namespace storylog::http {
namespace {

// Keeps a call alive for its handler, if it has one.
struct ActiveCall final : RequestHandler {
  ActiveCall(const Request& request, ServerConnection& connection, std::string source, Query query)
      : call{request, connection, connection.get_response(), std::move(source), std::move(query)} {}

  void handle_body(std::string_view bytes) override {
    if (handler) handler->handle_body(bytes);
  }
  void finish_body() override {
    if (handler) handler->finish_body();
  }
  Error describe_body_error(const Error& cause) const override {
    return handler ? handler->describe_body_error(cause) : cause;
  }

  Call call;
  std::unique_ptr<RequestHandler> handler;
};

bool is_placeholder(std::string_view segment) { return segment.starts_with('{'); }

bool matches_segment(const std::string& pattern, const std::string& segment) {
  return is_placeholder(pattern) || pattern == segment;
}

// Load balancers and uptime monitors probe with HEAD.
bool accepts_method(const Route& route, std::string_view method) {
  return method == route.method || (method == "HEAD" && route.is_public);
}

Result<std::string> extract_source(const std::vector<std::string>& patterns, const RequestTarget& target) {
  std::string source;
  for (size_t index = 0; index < patterns.size(); ++index) {
    const std::string_view pattern = patterns[index];
    if (!is_placeholder(pattern)) continue;
    const std::string& name = target.segments[index];
    if (auto valid = validate_name(pattern.substr(1, pattern.size() - 2), name); !valid) return valid.error();
    source.append(source.empty() ? "" : "/").append(name);
  }
  return source;
}

Result<void> check_parameter_names(const Route& route, const RequestTarget& target) {
  for (const auto& [name, values] : target.parameters) {
    if (std::ranges::find(route.parameters, name) != route.parameters.end()) continue;
    return make_error(ErrorCode::kInvalidArgument, "unknown parameter {:?}; {} {} takes {}", name, route.method,
                      route.path,
                      route.parameters.empty() ? "none" : fmt::to_string(fmt::join(route.parameters, ", ")));
  }
  return {};
}

}  // namespace

Router::Router(SessionPool& sessions, std::vector<Route> routes) : sessions_(sessions) {
  routes.push_back({"GET", "/v1", {}, std::bind_front(&Router::list_routes, this), true});
  for (const Route& route : routes) entries_.push_back({route, parse_request_target(route.path)->segments});
}

RouteResult Router::route_request(const Request& request, ServerConnection& connection) {
  Result<RequestTarget> target = parse_request_target(request.target);
  if (!target) return target.error();
  std::vector<std::string_view> methods;
  for (const Entry& entry : entries_) {
    if (!std::ranges::equal(entry.segments, target->segments, matches_segment)) continue;
    if (accepts_method(entry.route, request.method)) return start_call(entry, std::move(*target), request, connection);
    methods.push_back(entry.route.method);
  }
  if (methods.empty()) {
    return make_error(ErrorCode::kNotFound, "this node has no route /{}; GET /v1 lists its routes",
                      fmt::join(target->segments, "/"));
  }
  const std::string allowed_methods = fmt::to_string(fmt::join(methods, ", "));
  const Error error =
      make_error(ErrorCode::kInvalidArgument, "the path takes {}, not {}", allowed_methods, request.method);
  connection.get_response().add_header("Allow", allowed_methods);
  connection.get_response().send_json(Status::kMethodNotAllowed, encode_error(error));
  return nullptr;
}

RouteResult Router::start_call(const Entry& entry, RequestTarget target, const Request& request,
                               ServerConnection& connection) {
  if (entry.route.send_error != nullptr) {
    ResponseWriter& response = connection.get_response();
    response.set_error_sender(std::bind_front(entry.route.send_error, std::cref(request), std::ref(response)));
  }
  if (auto valid = check_parameter_names(entry.route, target); !valid) return valid.error();
  // Ignoring a body with filters would return more events than the client selected.
  if (entry.route.method == "GET" && request.body_size_bytes != 0) {
    return make_error(ErrorCode::kInvalidArgument, "GET {} takes no body; put its parameters in the query string",
                      entry.route.path);
  }
  Result<std::string> source = extract_source(entry.segments, target);
  if (!source) return source.error();
  auto active =
      std::make_unique<ActiveCall>(request, connection, std::move(*source), Query(std::move(target.parameters)));
  if (!entry.route.is_public) {
    if (auto allowed = check_origin(request); !allowed) return allowed.error();
    Result<std::shared_ptr<TokenSession>> client = sessions_.get_session(request);
    if (!client) return client.error();
    active->call.client = std::move(*client);
  }
  connection.get_reservation().set_tenant(std::string(get_chronicle_name(active->call.source)));
  RouteResult handler = entry.route.handle_call(active->call);
  if (!handler) return handler;
  active->handler = std::move(*handler);
  return active;
}

RouteResult Router::list_routes(Call& call) const {
  json::array routes;
  for (const Entry& entry : entries_) {
    const Route& route = entry.route;
    routes.push_back(json::object{{"method", route.method},
                                  {"path", route.path},
                                  {"parameters", json::array(route.parameters.begin(), route.parameters.end())}});
  }
  call.response.send_json(Status::kOk, {{"routes", std::move(routes)}});
  return nullptr;
}

}  // namespace storylog::http
