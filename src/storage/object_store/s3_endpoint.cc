#include "storage/object_store/s3_endpoint.h"

#include <cstdint>
#include <regex>

#include "core/format.h"

namespace storylog::s3 {

Result<Endpoint> parse_endpoint(const std::string& text) {
  constexpr size_t kMaxEndpointBytes = 300;
  const std::regex pattern(R"((https?)://(([\w.-]+|\[[0-9a-fA-F:.]+\])(?::(\d{1,5}))?)/?)");
  std::smatch match;
  if (text.size() > kMaxEndpointBytes || !std::regex_match(text, match, pattern) ||
      (match[4].matched && std::stoi(match[4]) > UINT16_MAX)) {
    // The message omits the value, which might contain credentials.
    return Error{ErrorCode::kInvalidArgument, "an S3 endpoint must be http://HOST[:PORT] or https://HOST[:PORT]"};
  }
  return Endpoint{.uses_tls = match[1] == "https", .host = match[3], .authority = match[2]};
}

Result<Endpoint> make_bucket_endpoint(const Endpoint& service, const std::string& bucket) {
  if (service.host.starts_with('[') || service.host.find_first_not_of("0123456789.") == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "s3.virtual_hosted needs a host name, not the address {}",
                      service.host);
  }
  return Endpoint{service.uses_tls, bucket + "." + service.host, bucket + "." + service.authority};
}

}  // namespace storylog::s3
