#include "protocol/protocol_description.h"

#include <gmock/gmock.h>

namespace storylog {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

#define DEFINE_PROTOCOL(version, method, PositionType, second_number, ...) \
  namespace version {                                                      \
  enum class Mode : uint8_t { __VA_ARGS__ };                               \
  struct Range {                                                           \
    PositionType start{};                                                  \
    Mode mode{};                                                           \
    STORYLOG_FIELDS((1, start), (second_number, mode))                     \
  };                                                                       \
  struct Request {                                                         \
    static constexpr uint16_t kMethod = method;                            \
    using Reply = Range;                                                   \
  };                                                                       \
  }

DEFINE_PROTOCOL(released, 9, uint64_t, 2, kFirst, kLast)
DEFINE_PROTOCOL(other_method, 10, uint64_t, 2, kFirst, kLast)
DEFINE_PROTOCOL(other_type, 9, int64_t, 2, kFirst, kLast)
DEFINE_PROTOCOL(other_number, 9, uint64_t, 3, kFirst, kLast)
DEFINE_PROTOCOL(other_values, 9, uint64_t, 2, kLast, kFirst)
DEFINE_PROTOCOL(ungated_value, 9, uint64_t, 2, kFirst, kLast, kAll)

namespace extended {

enum class Mode : uint8_t { kFirst, kLast, kAll };
constexpr ClusterVersion get_value_gate(Mode mode) { return kBaseClusterVersion + (mode == Mode::kAll ? 1 : 0); }

struct Range {
  uint64_t start = 0;
  Mode mode{};
  std::optional<uint64_t> end;

  STORYLOG_FIELDS((1, start), (2, mode), (3, end))
};

struct Request {
  static constexpr uint16_t kMethod = 9;
  using Reply = Range;
};

struct Notice {
  static constexpr uint16_t kMethod = 10;
};

}  // namespace extended

template <typename... Structs>
std::vector<std::string> compare_with_release() {
  ProtocolDescription recorded;
  recorded.add_struct<released::Request>();
  ProtocolDescription current;
  (current.add_struct<Structs>(), ...);
  return current.list_incompatibilities(recorded.get_lines());
}

TEST(ProtocolDescription, AcceptsNewMethodsFieldsAndGatedValues) {
  EXPECT_THAT((compare_with_release<extended::Request, extended::Notice>()), IsEmpty());
}

TEST(ProtocolDescription, RejectsEachIncompatibleChange) {
  EXPECT_THAT(compare_with_release<other_method::Request>(), ElementsAre("changed or removed: method 9 Request Range"));
  EXPECT_THAT(compare_with_release<released::Range>(), Contains("changed or removed: method 9 Request Range"));
  EXPECT_THAT(compare_with_release<other_type::Request>(),
              ElementsAre("changed or removed: field Range 1 start uint64"));
  EXPECT_THAT(compare_with_release<other_number::Request>(),
              ElementsAre("changed or removed: field Range 2 mode Mode"));
  EXPECT_THAT(compare_with_release<other_values::Request>(), Contains("changed or removed: value Mode 0 kFirst"));
  EXPECT_THAT(compare_with_release<ungated_value::Request>(),
              ElementsAre("added without get_value_gate: value Mode 2 kAll"));
}

}  // namespace
}  // namespace storylog
