#include "storage/object_store/s3_responses.h"

#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>

#include <charconv>
#include <ctime>
#include <sstream>

namespace storylog::s3 {
namespace {

using boost::property_tree::ptree;
using boost::property_tree::ptree_error;

// The XML parser recurses once per open element, so deep nesting would overflow the stack. Comments and attribute
// values can hold false end tags, so this bounds the depth by counting the tags that may start an element with
// children.
bool exceeds_nesting_limit(std::string_view body) {
  constexpr size_t kMaxParentCount = 3100;  // A page has at most 1,000 objects, each with up to three of them.
  size_t parent_count = 0;
  for (size_t start = body.find('<'); start != std::string_view::npos;) {
    const size_t end = body.find('>', start);
    const std::string_view tag = body.substr(start, end - start);
    start = body.find('<', end);
    const bool is_closed = tag.ends_with('/') || body.substr(std::min(start, body.size())).starts_with("</");
    const bool has_attribute = tag.find('=') != std::string_view::npos;
    if (!tag.starts_with("</") && (!is_closed || has_attribute)) ++parent_count;
  }
  return parent_count > kMaxParentCount;
}

ptree parse_xml(const std::string& body) {
  if (exceeds_nesting_limit(body)) return {};
  std::istringstream stream(body);
  ptree document;
  read_xml(stream, document);
  return document;
}

}  // namespace

std::optional<ListingPage> parse_listing_page(const std::string& body) {
  try {
    const ptree document = parse_xml(body);
    const ptree& result = document.get_child("ListBucketResult");
    ListingPage page;
    for (const auto& [name, element] : result) {
      if (name == "Contents") page.objects.push_back({element.get<std::string>("Key"), element.get<uint64_t>("Size")});
      if (name == "CommonPrefixes") page.common_prefixes.push_back(element.get<std::string>("Prefix"));
    }
    if (!result.get<bool>("IsTruncated")) return page;
    page.continuation_token = result.get<std::string>("NextContinuationToken");
    if (page.continuation_token.empty()) return std::nullopt;
    return page;
  } catch (const ptree_error&) {
    return std::nullopt;
  }
}

std::string parse_error_code(const std::string& body) {
  try {
    return parse_xml(body).get<std::string>("Error.Code");
  } catch (const ptree_error&) {
    return {};
  }
}

std::optional<Timestamp> parse_http_date(const std::string& text) {
  std::tm fields{};
  if (strptime(text.c_str(), "%a, %d %b %Y %H:%M:%S GMT", &fields) == nullptr) return std::nullopt;
  if (const int year = 1900 + fields.tm_year; year < 1970 || year > 2200) return std::nullopt;
  return std::chrono::system_clock::from_time_t(timegm(&fields));
}

Duration parse_retry_after(const std::string& text) {
  uint32_t seconds = 0;
  std::from_chars(text.data(), text.data() + text.size(), seconds);
  return std::chrono::seconds(seconds);
}

}  // namespace storylog::s3
