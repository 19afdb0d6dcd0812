// Every request, reply and stored record, including manifests and catalog records. Two bytes select the type.
#include "fuzz/targets/fuzz_target.h"
#include "generated/schema_types.h"

namespace storylog::fuzz {
namespace {

constexpr size_t kTypeCount = boost::mp11::mp_size<SchemaTypes>::value;
using TypeIndex = uint16_t;

template <typename Message>
bool check_message(std::string_view bytes) {
  const Result<Message> message = deserialize<Message>(bytes);
  if (!message) return false;
  const std::string canonical_bytes = serialization::encode_message(*message);
  STORYLOG_CHECK(serialization::encode_message(*deserialize<Message>(canonical_bytes)) == canonical_bytes);
  return true;
}

}  // namespace

std::string generate_seed(ValueGenerator& generator) {
  return boost::mp11::mp_with_index<kTypeCount>(generator.draw_integer(0, kTypeCount - 1), [&](auto index) {
    const TypeIndex type_index = index;
    return std::string(view_bytes(type_index)) +
           serialization::encode_message(generator.draw_value<boost::mp11::mp_at<SchemaTypes, decltype(index)>>());
  });
}

bool check_input(std::string_view input) {
  if (input.size() < sizeof(TypeIndex)) return false;
  return boost::mp11::mp_with_index<kTypeCount>(load_value<TypeIndex>(input.data()) % kTypeCount, [&](auto index) {
    return check_message<boost::mp11::mp_at<SchemaTypes, decltype(index)>>(input.substr(sizeof(TypeIndex)));
  });
}

}  // namespace storylog::fuzz
