#include "summary/partial_summary.h"

#include "core/event_record.h"
#include "core/format.h"
#include "storage/segment/columns.h"

namespace storylog {
namespace {

// Follows the sections of a partial summary. Release 0.5.0 neither writes nor reads it.
constexpr char kAllValuesFlag = 1;

}  // namespace

std::string encode_summary_table(const SummaryTable& table) {
  std::string encoding;
  const auto append_section = [&](const std::string& section) {
    append_varint(encoding, section.size());
    encoding += section;
  };
  append_section(table.encode_groups());
  for (size_t index = 0; index < table.get_query().fields.size(); ++index) append_section(table.encode_column(index));
  return encoding;
}

Result<void> add_summary_table(SummaryTable& table, std::string_view encoding) {
  std::vector<std::string_view> sections(1 + table.get_query().fields.size());
  try {
    ColumnReader reader(encoding);
    for (std::string_view& section : sections) section = reader.read_bytes(reader.read_varint());
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kDataLoss, "malformed partial summary: {}", exception.what());
  }
  return table.add_encoding(sections.front(), std::span(sections).subspan(1));
}

bool has_all_values(const SummaryTable& table, std::string_view payload) {
  ColumnReader reader(payload);
  for (size_t index = 0; index <= table.get_query().fields.size(); ++index) reader.read_bytes(reader.read_varint());
  return !reader.is_at_end();
}

std::string make_partial_summary(const SummaryTable& table) {
  std::string record;
  if (table.get_group_count() == 0) return record;
  const std::string encoding = encode_summary_table(table) + kAllValuesFlag;
  append_event_record(record, {.timestamp = table.get_first_timestamp(), .payload = encoding});
  return record;
}

}  // namespace storylog
