#include "http/browser_guard.h"

#include <boost/algorithm/string/predicate.hpp>

#include <algorithm>
#include <regex>

#include "core/format.h"
#include "runtime/linux/socket_address.h"

namespace storylog::http {
namespace {

std::string_view remove_port(std::string_view authority) {
  const bool has_port = authority.find(':') != std::string_view::npos && !authority.ends_with(']');
  return has_port ? authority.substr(0, authority.rfind(':')) : authority;
}

}  // namespace

Result<void> validate_allowed_host(const std::string& entry) {
  static const std::regex kPattern(R"(((\*\.)?[\w-][\w.-]*|\[[0-9A-Fa-f:.]+\])(:[0-9]{1,5})?)");
  constexpr size_t kMaxEntrySize = 300;
  if (entry.size() <= kMaxEntrySize && std::regex_match(entry, kPattern)) return {};
  return make_error(ErrorCode::kInvalidArgument, "setting http.allowed_hosts: {:?} is not NAME, NAME:PORT or *.DOMAIN",
                    entry);
}

Result<void> check_host(const Request& request, const std::vector<std::string>& allowed_hosts) {
  const std::optional<std::string_view> header = request.find_header("host");
  if (!header) return {};  // Browsers always send it.
  const std::string_view host = remove_port(*header);
  const auto is_host = [&](std::string_view entry) {
    const std::string_view name = remove_port(entry);
    return name.starts_with("*.") ? boost::iends_with(host, name.substr(1)) : boost::iequals(host, name);
  };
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
