#pragma once

#include <bitset>
#include <vector>

#include "core/event_record.h"
#include "json/payload_scanner.h"
#include "summary/summary_table.h"

namespace storylog {

// Adds events to a table, with the values that their payloads have for its fields. Not thread-safe.
class EventAggregator final : private NumberVisitor {
 public:
  // While the table has fewer than `max_field_count` fields, each new numeric path becomes one.
  explicit EventAggregator(SummaryTable table, size_t max_field_count = 0);

  // For `rank`, see EventOrder. If a payload has several numbers at one path, the last finite one counts.
  void add_event(const EventView& event, uint32_t rank);

  SummaryTable& get_table() { return table_; }
  const SummaryTable& get_table() const { return table_; }
  // Returns false if a payload may have had a number at a path that is not a field.
  bool has_all_paths() const { return has_all_paths_; }

 private:
  void visit_number(const MemberPath& path, std::string_view text) override;
  void visit_non_finite_number(const MemberPath& path) override;
  // Adds the field if there is room. Returns the number of fields otherwise.
  size_t find_or_add_field(const MemberPath& path);
  // Returns the number of fields if `path` is none of them.
  size_t find_field(const MemberPath& path) const;

  SummaryTable table_;
  size_t max_field_count_;
  bool has_all_paths_ = true;
  std::bitset<kMaxMemberPathBytes + 1> field_sizes_;
  size_t next_field_index_ = 0;  // The search starts here, because payloads repeat the order of their members.
  std::vector<std::pair<size_t, double>> values_;  // Of the current payload, with their fields.
  std::vector<size_t> non_finite_fields_;          // Of the current payload.
  std::vector<bool> has_value_;                    // By field.
};

}  // namespace storylog
