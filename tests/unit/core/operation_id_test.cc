#include "core/operation_id.h"

#include <gtest/gtest.h>

namespace storylog {
namespace {

TEST(OperationIdTest, GeneratedIdRoundTrips) {
  const std::string text = format_generated_id({make_timestamp(0xabc), WriterId{0xdef}, 7});
  EXPECT_EQ(text, "~0000000000000abc0000000000000def00000007");
  EXPECT_EQ(format_generated_id(parse_generated_id(text).value()), text);
}

TEST(OperationIdTest, SimilarIdsAreCallerChosen) {
  for (const char* text : {"", "~", "~0000000000000ABC0000000000000def00000007",
                           "~0000000000000abc0000000000000def0000007", "~8000000000000abc0000000000000def00000007"}) {
    EXPECT_FALSE(parse_generated_id(text)) << text;
  }
}

TEST(OperationIdTest, GeneratedIdsRouteByWriter) {
  const auto compute_hash = [](const GeneratedId& id) { return compute_routing_hash(format_generated_id(id)); };
  EXPECT_EQ(compute_hash({make_timestamp(1), WriterId{5}, 1}), compute_hash({make_timestamp(2), WriterId{5}, 2}));
  EXPECT_NE(compute_hash({make_timestamp(1), WriterId{5}, 1}), compute_hash({make_timestamp(1), WriterId{6}, 1}));
}

TEST(OperationIdTest, CallerChosenIdsRouteByTheirFirstNonEmptyTag) {
  EXPECT_EQ(compute_routing_hash("{run}/1"), compute_routing_hash("probe/{run}/{2}"));
  for (const char* text : {"plain", "{}{run}", "{run", "}run{"}) {
    EXPECT_EQ(compute_routing_hash(text), compute_hash32(text)) << text;
  }
}

TEST(OperationIdTest, UntaggedIdsRouteWithoutTheLowDigitsOfTheirCounter) {
  for (const char* text : {"run-7/0", "run-7/42", "run-7/999"}) {
    EXPECT_EQ(compute_routing_hash(text), compute_hash32("run-7/")) << text;
  }
  EXPECT_EQ(compute_routing_hash("run-7/12345"), compute_hash32("run-7/12"));
  EXPECT_EQ(compute_routing_hash("12"), compute_hash32(""));
  EXPECT_EQ(compute_routing_hash("12/run"), compute_hash32("12/run"));
  EXPECT_NE(compute_routing_hash("{run-7}"), compute_routing_hash("{run-8}"));
}

TEST(OperationIdTest, FingerprintKeepsTheRoutingHashAndDistinguishesIds) {
  EXPECT_EQ(get_routing_hash(compute_id_fingerprint("{run}/1")), compute_routing_hash("{run}/1"));
  EXPECT_NE(compute_id_fingerprint("{run}/1"), compute_id_fingerprint("{run}/2"));
}

}  // namespace
}  // namespace storylog
