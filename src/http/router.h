#pragma once

#include <memory>
#include <vector>

#include "http/route.h"

namespace storylog::http {

// Matches requests to routes, and checks their origin, names, parameters and token. It serves the list of its routes
// at /v1.
class Router {
 public:
  Router(SessionPool& sessions, std::vector<Route> routes);
  Router(const Router&) = delete;
  Router& operator=(const Router&) = delete;

  // The caller sends a returned error.
  RouteResult route_request(const Request& request, ServerConnection& connection);

 private:
  struct Entry {
    Route route;
    std::vector<std::string> segments;
  };

  RouteResult start_call(const Entry& entry, RequestTarget target, const Request& request,
                         ServerConnection& connection);
  RouteResult list_routes(Call& call) const;

  SessionPool& sessions_;
  std::vector<Entry> entries_;
};

}  // namespace storylog::http
