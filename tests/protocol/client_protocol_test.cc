// Compares the client protocol with client_protocol.txt. See "The client protocol" in docs/internals/upgrades.md.
#include <gmock/gmock.h>

#include <boost/algorithm/hex.hpp>
#include <boost/mp11/algorithm.hpp>
#include <fstream>

#include "core/event_record.h"
#include "generated/protocol_types.h"
#include "protocol/protocol_description.h"
#include "rpc/frame.h"
#include "rpc/relay_messages.h"

namespace storylog {
namespace {

// The transport's own messages, which lie below src/schema.
using TransportTypes = boost::mp11::mp_list<rpc::ErrorBody, rpc::ExpectClusterRequest, rpc::RelayRequest>;

// Adds samples of what clients and servers both compute outside the serializer.
void add_encodings(ProtocolDescription& description) {
  const auto add_sample = [&](std::string_view name, const std::string& bytes) {
    description.add_line(fmt::format("encoding {} {}", name, boost::algorithm::hex_lower(bytes)));
  };
  add_sample("frame", rpc::encode_frame_prefix({.version = kFirstClusterVersion, .method = 1, .call_id = 2}, "b", "a"));
  std::string records;
  append_event_record(records, {make_timestamp(1), "id", "kind", "run", "payload"});
  append_event_record(records, {kUnstamped, "id", "", "", "", make_timestamp(2)});
  add_sample("event_records", records);
  add_sample("record_location", std::string(view_bytes(RecordLocation{make_timestamp(1), 2, 3, 4, 5})));
  add_sample("times", serialize(TimeRange{make_timestamp(-1), make_timestamp(300)}));
  const std::string generated_id = format_generated_id({make_timestamp(1), WriterId{2}, 3});
  for (const std::string& id : {generated_id, std::string("step-12345"), std::string("a{tag}b")})
    description.add_line(fmt::format("routing_hash {} {}", id, compute_routing_hash(id)));
}

// Adds the limits that one side enforces and the other relies on.
void add_limits(ProtocolDescription& description) {
#define ADD_LIMIT(name) description.add_line(fmt::format("limit " #name " {}", name))
  ADD_LIMIT(kMaxMessageBytes);
  ADD_LIMIT(kMaxNameBytes);
  ADD_LIMIT(kMaxPayloadBytes);
  ADD_LIMIT(kMaxAppendRequestBytes);
  ADD_LIMIT(kMaxAppendEventCount);
  ADD_LIMIT(kMaxAppendTimeout);
  ADD_LIMIT(kMaxPageBytes);
  ADD_LIMIT(kMaxReadWait);
  ADD_LIMIT(kReaderDictionaryCount);
  ADD_LIMIT(kMaxClaimPayloadBytes);
  ADD_LIMIT(kMaxClaimDeadlineLead);
  ADD_LIMIT(kMaxListedClaimCount);
  ADD_LIMIT(kLeaseChangeNotice);
#undef ADD_LIMIT
}

ProtocolDescription describe_protocol() {
  ProtocolDescription description;
  using Types = boost::mp11::mp_transform<std::type_identity, boost::mp11::mp_append<ProtocolTypes, TransportTypes>>;
  boost::mp11::mp_for_each<Types>([&](auto type) { description.add_struct<typename decltype(type)::type>(); });
  add_encodings(description);
  add_limits(description);
  return description;
}

TEST(ClientProtocol, IsCompatibleWithTheRecordedDescription) {
  const ProtocolDescription description = describe_protocol();
  DescriptionLines recorded;
  std::ifstream input(DESCRIPTION_PATH);
  for (std::string line; std::getline(input, line);) recorded.insert(line);
  // Recording keeps every line, so only an edit of the file accepts a removal.
  if (std::getenv("STORYLOG_RECORD_PROTOCOL") != nullptr) {
    recorded.insert(description.get_lines().begin(), description.get_lines().end());
    std::ofstream output(DESCRIPTION_PATH);
    for (const std::string& line : recorded) output << line << '\n';
  }
  ASSERT_THAT(recorded, testing::Contains("value ErrorCode 14 kIncompatibleVersion"));
  EXPECT_THAT(description.list_incompatibilities(recorded), testing::IsEmpty())
      << "Released clients depend on these. If none was released, delete the lines and run `make record-protocol`.";
}

}  // namespace
}  // namespace storylog
