#include "json/payload_scanner.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "json/json.h"

namespace storylog {
namespace {

// Returns "PATH=TEXT " for each number, or "refused".
std::string list_numbers(std::string_view payload) {
  struct Visitor : NumberVisitor {
    void visit_number(const MemberPath& path, std::string_view text) override {
      numbers.append(path.prefix).append(path.name).append("=").append(text).append(" ");
    }
    void visit_non_finite_number(const MemberPath& path) override { visit_number(path, "?"); }
    std::string numbers;
  } visitor;
  // An exact allocation lets a sanitizer detect a read beyond the end.
  const std::vector<char> copy(payload.begin(), payload.end());
  return scan_payload_numbers({copy.data(), copy.size()}, visitor) ? visitor.numbers : "refused";
}

std::string reduce_payload(std::string_view payload, const std::vector<std::string>& paths) {
  std::string output = "{";
  append_reduced_payload(output, payload, paths);
  return output.substr(1);
}

TEST(PayloadScanner, FindsNumbersInNestedObjectsButNotInArraysOrStrings) {
  EXPECT_EQ(list_numbers(R"({"a":1,"b":{"c":-2.5e3,"d":{"e":0}},"f":[3,{"g":4}],"h":"5","i":true,"j.k":6,"":{"":7}})"),
            "a=1 b.c=-2.5e3 b.d.e=0 j.k=6 .=7 ");
}

TEST(PayloadScanner, ReadsWhatPythonAndEditorsWrite) {
  EXPECT_EQ(list_numbers("\xef\xbb\xbf {\r\n\t\"a\" : NaN , \"b\": -Infinity, \"c\": [Infinity], \"d\": 1 }\r\n"),
            "a=? b=? d=1 ");
  EXPECT_EQ(list_numbers("{\"a\":\"NaN\"\t,\"b\":\"NaN\",\"c\":\"\"\t}"), "a=? ");
  EXPECT_EQ(list_numbers(R"({"pr\u00e9cision":1,"\ud83d\ude00":{"a\/b":2},"text":"\ud800","é":3})"),
            "précision=1 😀.a/b=2 é=3 ");
}

TEST(PayloadScanner, ReductionKeepsTheMarkOfANumberThatIsNotFinite) {
  EXPECT_EQ(reduce_payload("{\"a\":\"NaN\"\t,\"b\":1,\"c\":{\"d\":\"-Infinity\"\t},\"e\":\"NaN\"}", {"a", "c.d", "e"}),
            "{\"a\":\"NaN\"\t,\"c\":{\"d\":\"-Infinity\"\t},\"e\":\"NaN\"}");
}

TEST(PayloadScanner, RefusesAnythingButAnObject) {
  for (const std::string_view payload :
       {"", "1", "[1]", "\"a\"", "{", "{\"a\":1", "{\"a\":1,}", "{\"a\":01}", "{\"a\":1.}", "{\"a\":-}", "{\"a\":1}x",
        "{\"a\":1,\"b\":\"\xff\"}", "{\"a\":\"\n\"}", "{\"a\":\"\\x\"}", "{\"a\":\"\\u12\"}", "{\"a\":\"\\", "{a:1}"})
    EXPECT_EQ(list_numbers(payload), "refused") << payload;
}

TEST(PayloadScanner, BoundsTheDepthAndThePath) {
  EXPECT_EQ(list_numbers("{\"a\":1,\"b\":" + std::string(511, '[') + std::string(511, ']') + "}"), "a=1 ");
  EXPECT_EQ(list_numbers("{\"a\":1,\"b\":" + std::string(1 << 20, '[')), "refused");
  const std::string name(kMaxMemberPathBytes, 'n');
  EXPECT_EQ(list_numbers("{\"" + name + "\":1,\"" + name + "n\":2,\"" + name + "\":{\"\":3}}"), name + "=1 ");
  std::string nested;
  for (int depth = 0; depth < 400; ++depth) nested += "{\"\":";
  EXPECT_EQ(reduce_payload(nested + "1" + std::string(400, '}'), {std::string(kMaxMemberPathBytes, '.') + "x"}), "{}");
}

TEST(PayloadScanner, AcceptsTheSameMutationsAsAnotherParser) {
  const std::string original =
      R"({"step": 12, "loss":-1.5e-3,"text":"a long text with \"quotes\" and \\ and é in it","eval":{"x":[1,null,{"y":false}]}})";
  const std::string_view alphabet = "{}[]\",:\\ \n\t01-+.eEtn/\x01\xc3";
  std::mt19937_64 random(1);
  size_t accepted_count = 0;
  for (int round = 0; round < 50'000; ++round) {
    std::string payload = original;
    for (int count = 0; count <= round % 2; ++count)
      payload.replace(random() % payload.size(), random() % 3, random() % 2, alphabet[random() % alphabet.size()]);
    json::error_code error;
    const bool is_object = json::parse(payload, error).is_object();
    ASSERT_EQ(list_numbers(payload) != "refused", is_object) << payload;
    accepted_count += is_object ? 1 : 0;
  }
  EXPECT_GT(accepted_count, 10'000);
}

TEST(PayloadScanner, ValidatesAValueAtAnyDepthAlike) {
  std::mt19937 random(1);
  const std::vector<std::string> tokens = {"{", "}", "[", "]", ",", " ", "1", "\"a\":", "\"a\"", "null"};
  const auto nest_value = [](const std::string& value, size_t depth) {
    return "{\"a\":" + std::string(depth, '[') + value + std::string(depth, ']') + ",\"b\":1}";
  };
  size_t accepted_count = 0;
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    std::string value;
    for (size_t count = random() % 8; count > 0; --count) value += tokens[random() % tokens.size()];
    const std::string expected = list_numbers(nest_value(value, 20));
    ASSERT_EQ(list_numbers(nest_value(value, 600)), expected) << value;
    accepted_count += expected == "b=1 " ? 1 : 0;
  }
  EXPECT_GT(accepted_count, 2000);
  EXPECT_EQ(list_numbers(nest_value(R"({"a" : [1, {}], "b": {"c": []}})", 500'000)), "b=1 ");
}

TEST(PayloadScanner, ConvertsToTheNearestFiniteDouble) {
  EXPECT_EQ(convert_json_number("0.1"), 0.1);
  EXPECT_EQ(convert_json_number("9007199254740993"), 0x1p53);
  EXPECT_EQ(convert_json_number("5e-324"), std::numeric_limits<double>::denorm_min());
  for (const std::string& text :
       std::vector<std::string>{"-0", "-0.0", "-1e-999", "1e-99999999999", "0." + std::string(400, '0') + "1"})
    EXPECT_TRUE(convert_json_number(text) == 0 && !std::signbit(convert_json_number(text).value())) << text;
  for (const std::string& text :
       std::vector<std::string>{"1e999", "-0.1e+999", "1e99999999999", std::string(400, '9') + "e-1"})
    EXPECT_EQ(convert_json_number(text), std::nullopt) << text;
}

TEST(PayloadScanner, ReducesAPayloadToTheSourceTextOfItsSelectedMembers) {
  const std::string payload =
      R"({"id": 12345678901234567890, "eval": {"loss": NaN, "f1": 0.50, "x": {"y": 1}}, "eval.n": [1, 2], "text": "\u00e9"})";
  EXPECT_EQ(reduce_payload(payload, {"text", "id"}), R"({"id":12345678901234567890,"text":"\u00e9"})");
  EXPECT_EQ(reduce_payload(payload, {"eval.loss", "eval.x.y", "eval.n"}),
            R"({"eval":{"loss":NaN,"x":{"y":1}},"eval.n":[1, 2]})");
  EXPECT_EQ(reduce_payload(payload, {"eval.x", "eval.x.y"}), R"({"eval":{"x":{"y": 1}}})");
  EXPECT_EQ(reduce_payload(payload, {"eval.x.absent", "id.x", "text"}), R"({"text":"\u00e9"})");
  EXPECT_EQ(reduce_payload(payload + ",", {"id"}), "{}");
}

}  // namespace
}  // namespace storylog
