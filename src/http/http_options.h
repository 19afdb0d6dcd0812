#pragma once

#include <string>
#include <vector>

#include "core/settings.h"
#include "core/units.h"

namespace storylog {

struct HttpOptions {
  bool is_enabled = true;
  std::string listen_address;
  std::vector<std::string> allowed_hosts;
  uint64_t max_connection_count = 4096;
  Duration idle_timeout = 60s;

  std::vector<Setting> list_settings() {
    return {
        {"http.enabled", &is_enabled, "Serve metrics and health checks, and on a coordinator the HTTP API"},
        {"http.listen_address", &listen_address, "HOST:PORT; the default is node.listen_address with the next port"},
        {"http.allowed_hosts", &allowed_hosts, "Without TLS, further host names of the node, as NAME or *.DOMAIN"},
        {"http.max_connections", &max_connection_count, "Further HTTP connections are refused", "1..1000000"},
        {"http.idle_timeout", &idle_timeout, "Closes a connection whose client neither sends nor reads", "100ms..1d"},
    };
  }
};

}  // namespace storylog
