#pragma once

#include <functional>
#include <map>
#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "schema/protocol/summary_query.h"
#include "storylog/event.h"
#include "summary/exact_sum.h"

namespace storylog {

// An event's position in the global order, without its operation id.
struct EventOrder {
  Timestamp timestamp;
  uint32_t story_index = 0;
  // Ascends with the operation id among the story's events with this timestamp. Those events are therefore all ranked
  // together, and never divided between two tables that are joined.
  uint32_t rank = 0;
};

// Of the values of one field in one group. The other members are meaningful only if `count` is not zero.
struct FieldExtremes {
  uint64_t count = 0;
  double first = 0;
  double last = 0;
  double min = 0;
  double max = 0;
  EventOrder first_order;
  EventOrder last_order;
};

struct FieldAggregate : FieldExtremes {
  ExactSum sum;
  EventOrder non_finite_order{Timestamp::min()};  // Of the last value that is NaN or infinite. It is not counted.
};

// Thrown by a SummaryTable::MemoryGuard, and by the addition that has called it. The table then has any content.
struct MemoryLimitError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// Aggregates events by group. The content depends only on the set of events: not on their order, and not on which of
// them were added through the encoding of another table. Not thread-safe.
class SummaryTable {
 public:
  // The members by which the table does not group are empty.
  struct GroupKey {
    uint32_t story_index = 0;
    std::string_view kind;
    std::string_view run_id;
    Timestamp bucket_start;

    bool operator==(const GroupKey&) const = default;
  };

  struct Group {
    uint64_t count = 0;
    Timestamp first_timestamp = Timestamp::max();
    Timestamp last_timestamp = Timestamp::min();
  };

  // Is called before the table allocates `added_bytes` more than it has announced so far.
  using MemoryGuard = std::function<void(size_t added_bytes)>;

  explicit SummaryTable(SummaryQuery query, bool groups_by_story = false);

  const SummaryQuery& get_query() const { return query_; }
  void add_field(std::string path);
  void set_memory_guard(MemoryGuard guard) { memory_guard_ = std::move(guard); }
  // For buffers that an addition needs besides the table. The first one calls the guard.
  void charge_memory(size_t size_bytes);
  void release_memory(size_t size_bytes) { charged_bytes_ -= size_bytes; }
  // The following additions belong to this story. A table of a single story needs no call.
  void select_story(std::string_view path);

  // Returns the index of the event's group.
  size_t add_event(std::string_view kind, std::string_view run_id, Timestamp timestamp);
  void add_value(size_t group_index, size_t field_index, double value, Timestamp timestamp, uint32_t rank);
  void add_non_finite_value(size_t group_index, size_t field_index, Timestamp timestamp, uint32_t rank);

  // These encode a table of one story.
  std::string encode_groups() const;
  std::string encode_column(size_t field_index) const;
  // Adds the groups that match `filter`, each of which must lie within one group of this table. `columns` is indexed
  // like this table's fields, and an empty one has no values. Malformed input is kDataLoss, and leaves any content.
  Result<void> add_encoding(std::string_view groups, std::span<const std::string_view> columns,
                            const EventFilter& filter = {});

  size_t get_group_count() const { return groups_.size(); }
  const Group& get_group(size_t group_index) const { return groups_[group_index]; }
  // The views are valid until the table changes.
  GroupKey get_key(size_t group_index) const;
  const std::string& get_story_path(uint32_t story_index) const { return story_paths_[story_index]; }
  const FieldAggregate& get_aggregate(size_t group_index, size_t field_index) const;
  // Returns nothing without a value, or if the last one is NaN or infinite.
  std::optional<double> find_last_value(const FieldAggregate& aggregate) const;
  // Of all events. Without any, the first is Timestamp::max() and the last Timestamp::min().
  Timestamp get_first_timestamp() const { return first_timestamp_; }
  Timestamp get_last_timestamp() const { return last_timestamp_; }
  size_t estimate_memory_bytes() const;

 private:
  struct StoredKey {
    uint64_t hash = 0;
    uint64_t text_offset = 0;  // Of the kind, which the run id follows.
    Timestamp bucket_start;
    uint32_t story_index = 0;
    uint16_t kind_size = 0;
    uint16_t run_id_size = 0;
  };

  struct EncodedGroup {
    Group group;
    size_t target_index = 0;  // Of the group to which it was added.
  };

  size_t add_group(std::string_view kind, std::string_view run_id, const Group& added);
  size_t find_or_insert_group(const GroupKey& key);
  void grow_slots();
  FieldAggregate& get_mutable_aggregate(size_t group_index, size_t field_index);
  bool is_before(const EventOrder& left, const EventOrder& right) const;
  void add_extremes(FieldAggregate& aggregate, const FieldExtremes& added) const;
  void add_encoded_column(std::string_view encoding, size_t field_index, std::span<const EncodedGroup> groups);

  SummaryQuery query_;
  bool groups_by_story_;
  std::vector<std::string> story_paths_{1};
  std::map<std::string, uint32_t, std::less<>> story_indexes_;
  uint32_t story_index_ = 0;
  std::vector<Group> groups_;
  std::vector<StoredKey> keys_;  // Indexed like `groups_`.
  std::string key_text_;
  std::vector<uint32_t> slots_;  // An open-addressing hash table of group indexes plus one.
  size_t last_group_index_ = 0;
  std::vector<std::vector<FieldAggregate>> columns_;  // By field and group. One may be shorter than `groups_`.
  Timestamp first_timestamp_ = Timestamp::max();
  Timestamp last_timestamp_ = Timestamp::min();
  MemoryGuard memory_guard_;
  size_t charged_bytes_ = 0;
  size_t announced_bytes_ = 0;
};

// Returns the start of the interval of length `bucket` that has `timestamp`, or the epoch if `bucket` is zero.
inline Timestamp get_bucket_start(Timestamp timestamp, Duration bucket) {
  return bucket > Duration() ? timestamp - timestamp.time_since_epoch() % bucket : Timestamp();
}

}  // namespace storylog
