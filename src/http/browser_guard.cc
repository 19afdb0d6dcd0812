#include "http/browser_guard.h"

#include <boost/algorithm/string/predicate.hpp>

#include <algorithm>

#include "core/format.h"
#include "runtime/linux/socket_address.h"

namespace storylog::http {

Result<void> check_host(const Request& request, const std::vector<std::string>& allowed_hosts) {
  const std::optional<std::string_view> header = request.find_header("host");
  if (!header) return {};  // Browsers always send it.
  const bool has_port = header->find(':') != std::string_view::npos && !header->ends_with(']');
  const std::string_view host = has_port ? header->substr(0, header->rfind(':')) : *header;
  const auto is_host = [&](std::string_view name) { return boost::iequals(host, name); };
  if (is_host("localhost") || std::ranges::any_of(allowed_hosts, is_host) ||
      io::resolve_address(fmt::format("{}:0", host), io::Resolution::kNumericOnly)) {
    return {};
  }
  return make_error(ErrorCode::kPermissionDenied, "host {:?} is not in the setting http.allowed_hosts", host);
}

Result<void> check_origin(const Request& request) {
  const std::string_view site = request.find_header("sec-fetch-site").value_or("none");
  const std::optional<std::string_view> origin = request.find_header("origin");
  const std::string host(request.find_header("host").value_or(""));
  const bool is_own_origin = !origin || *origin == "http://" + host || *origin == "https://" + host;
  if (is_own_origin && (site == "none" || site == "same-origin")) return {};
  return Error{ErrorCode::kPermissionDenied, "requests from web pages of other origins are refused"};
}

}  // namespace storylog::http
