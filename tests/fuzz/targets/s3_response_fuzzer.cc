// S3's listings, error documents and Date header.
#include "fuzz/targets/fuzz_target.h"
#include "storage/object_store/s3_responses.h"

namespace storylog::fuzz {

std::string generate_seed(ValueGenerator& generator) {
  return generator.draw_choice(
      {"<?xml version='1.0'?><Error><Code>NoSuchKey</Code><!-- c --><Message><![CDATA[x]]></Message></Error>",
       "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>",
       R"(<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>
         <Contents><Key>a&amp;&#x62;</Key><Size>12</Size></Contents></ListBucketResult>)",
       "Tue, 03 Mar 2020 04:05:06 GMT"});
}

bool check_input(std::string_view input) {
  const std::string text(input);
  return std::max({s3::parse_listing_page(text).has_value(), !s3::parse_error_code(text).empty(),
                   s3::parse_http_date(text).has_value()});
}

}  // namespace storylog::fuzz
