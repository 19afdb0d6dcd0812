// Compares the field numbers and the encoding of every serialized struct with struct_samples.txt.
//
// After a deliberate change, run the test with STORYLOG_UPDATE_SAMPLES=1 and review the file's diff. A released stored
// field may only be renamed. A change to a released message needs a new protocol version, unless it only adds a field.
#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <boost/core/demangle.hpp>
#include <fstream>
#include <regex>
#include <sstream>

#include "client/read/read_position.h"
#include "clock/saved_time.h"
#include "coordinator/balancer/balancer_election.h"
#include "generated/schema_types.h"
#include "merger/files/archive_marker.h"
#include "merger/files/empty_tails.h"
#include "merger/files/file_summary.h"
#include "merger/maintenance/archive_scrubber.h"
#include "metadata/cluster_record.h"
#include "metadata/mirror/mirror_objects.h"
#include "metadata/retired_stories.h"
#include "recovery/backup/backup_manifest.h"
#include "recovery/recovery_records.h"
#include "replication/failover/epoch_file.h"
#include "rpc/relay_messages.h"
#include "storage/segment/segment_file.h"
#include "storage/segment/segment_index.h"

namespace storylog::fuzz {
namespace {

using serialization::kIsInstance;

// The structs that no struct of src/schema contains.
using OtherTypes =
    boost::mp11::mp_list<rpc::RelayRequest, rpc::RelayedRequest, ReadPosition, CursorExtension, SavedTimeRecord,
                         BalancerLease, ArchiveRecord, EmptyTailList, FileSummary, ArchiveScrubState, ClusterRecord,
                         MirrorObject, NodeReport, ReportHeader, LostNodes, RecoverySeal, RecoveryProgress,
                         RecordedEpochs, SegmentFileTable, SegmentIndex, BackupManifest, BackupIndex, DeletionIntent,
                         DeletionRecord, RetiredIds, RetiredPaths>;

// Has one line for each struct: its name, its method, its fields, and the encoding of a value that follows from the
// field numbers. A nested struct is empty in that value, since it has its own line.
class SampleList {
 public:
  template <typename Struct>
  void add_struct() {
    std::string name = std::regex_replace(boost::core::demangle(typeid(Struct).name()), std::regex(R"(\w+::| )"), "");
    if (!lines_.try_emplace(name).second) return;
    std::string line = name;
    if constexpr (requires { Struct::kMethod; }) line += fmt::format(" method={}", Struct::kMethod);
    if constexpr (requires { Struct::kFormatVersion; }) line += fmt::format(" version={}", Struct::kFormatVersion);
    if constexpr (requires { typename Struct::Reply; }) add_struct<typename Struct::Reply>();
    Struct sample{};
    std::string encoding;
    protozero::pbf_writer writer(encoding);
    serialization::visit_fields(sample, [&](uint32_t number, const char* field_name, const auto& field) {
      line += fmt::format(" {}={}", number, field_name);
      write_sample<std::remove_cvref_t<decltype(field)>>(writer, number);
    });
    lines_[name] = encoding.empty() ? line : line + ' ' + boost::algorithm::hex_lower(encoding);
  }

  std::string join_lines() const {
    std::string text;
    for (const auto& [name, line] : lines_) text += line + '\n';
    return text;
  }

 private:
  template <typename T>
  void write_sample(protozero::pbf_writer& writer, uint32_t number) {
    if constexpr (kIsInstance<T, std::optional> || kIsInstance<T, std::vector>) {
      write_sample<typename T::value_type>(writer, number);
    } else if constexpr (kIsInstance<T, std::map>) {
      write_sample<typename T::key_type>(writer, number);
      write_sample<typename T::mapped_type>(writer, number);
    } else if constexpr (std::is_same_v<T, std::string>) {
      serialization::write_field(writer, number, std::to_string(number));
    } else if constexpr (std::is_same_v<T, Timestamp> || std::is_same_v<T, Duration>) {
      serialization::write_field(writer, number, T(Duration(number)));
    } else if constexpr (kIsInstance<T, Identifier>) {
      serialization::write_field(writer, number, T{number});
    } else if constexpr (std::is_scalar_v<T>) {
      serialization::write_field(writer, number, static_cast<T>(number));
    } else {
      writer.add_bytes(number, "");
      add_struct<T>();
    }
  }

  std::map<std::string, std::string> lines_;
};

TEST(FieldNumbers, MatchTheGoldenSamples) {
  SampleList samples;
  using Types = boost::mp11::mp_transform<std::type_identity, boost::mp11::mp_append<SchemaTypes, OtherTypes>>;
  boost::mp11::mp_for_each<Types>([&](auto type) { samples.add_struct<typename decltype(type)::type>(); });
  if (std::getenv("STORYLOG_UPDATE_SAMPLES") != nullptr) std::ofstream(STRUCT_SAMPLES_PATH) << samples.join_lines();
  std::ostringstream expected;
  expected << std::ifstream(STRUCT_SAMPLES_PATH).rdbuf();
  EXPECT_EQ(expected.str(), samples.join_lines());
}

}  // namespace
}  // namespace storylog::fuzz
