#include "storage/object_store/s3_responses.h"

#include <boost/property_tree/ptree.hpp>
#include <boost/property_tree/xml_parser.hpp>

#include <sstream>

namespace storylog::s3 {
namespace {

using boost::property_tree::ptree;
using boost::property_tree::ptree_error;

ptree parse_xml(const std::string& body) {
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

}  // namespace storylog::s3
