#include "storage/object_store/s3_responses.h"

#include <pugixml.hpp>

#include <charconv>
#include <ctime>

namespace storylog::s3 {
namespace {

// A malformed body gives an empty document.
pugi::xml_document parse_xml(const std::string& body) {
  pugi::xml_document document;
  constexpr unsigned kOptions = pugi::parse_default | pugi::parse_ws_pcdata_single;
  if (!document.load_buffer(body.data(), body.size(), kOptions, pugi::encoding_utf8)) document.reset();
  return document;
}

std::optional<uint64_t> parse_size(std::string_view text) {
  uint64_t size_bytes = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), size_bytes);
  return error == std::errc() && end == text.end() ? std::optional(size_bytes) : std::nullopt;
}

}  // namespace

std::optional<ListingPage> parse_listing_page(const std::string& body) {
  const pugi::xml_document document = parse_xml(body);
  const pugi::xml_node result = document.child("ListBucketResult");
  ListingPage page;
  for (const pugi::xml_node element : result.children("Contents")) {
    const std::optional<uint64_t> size_bytes = parse_size(element.child_value("Size"));
    if (element.child("Key").empty() || !size_bytes) return std::nullopt;
    page.objects.push_back({element.child_value("Key"), *size_bytes});
  }
  for (const pugi::xml_node element : result.children("CommonPrefixes")) {
    if (element.child("Prefix").empty()) return std::nullopt;
    page.common_prefixes.emplace_back(element.child_value("Prefix"));
  }
  const std::string_view is_truncated = result.child_value("IsTruncated");
  if (is_truncated == "false") return page;
  page.continuation_token = result.child_value("NextContinuationToken");
  if (is_truncated != "true" || page.continuation_token.empty()) return std::nullopt;
  return page;
}

std::string parse_error_code(const std::string& body) { return parse_xml(body).child("Error").child_value("Code"); }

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
