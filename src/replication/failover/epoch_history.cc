#include "replication/failover/epoch_history.h"

#include <algorithm>
#include <set>

#include "core/units.h"

namespace storylog {
namespace {

constexpr size_t kMaxEpochCountWithoutAdmissionDelay = 256;
constexpr size_t kMaxEpochCountWithoutEpochDelay = 8192;

Duration compute_delay(size_t epoch_count, size_t max_undelayed_count, Duration max_delay) {
  return std::min<Duration>(std::chrono::seconds(epoch_count - std::min(epoch_count, max_undelayed_count)), max_delay);
}

}  // namespace

void prune_epochs(PartitionRecord& record) {
  record.epochs.erase(record.epochs.begin(), record.epochs.end() - count_needed_epochs(record, record.trim_index));
  // The members of an ended epoch only say which keepers may hold entries.
  std::set<std::string> names;
  for (size_t index = record.epochs.size(); index-- > 0;)
    std::erase_if(record.epochs[index].members,
                  [&](const EpochMember& member) { return !names.insert(member.node.name).second; });
}

void remove_active_member(PartitionRecord& record, std::string_view node_name) {
  std::vector<EpochMember>& members = record.epochs.back().members;
  const auto member = std::ranges::find(members, node_name, [](const EpochMember& other) { return other.node.name; });
  if (member == members.end()) return;
  if (record.epochs.size() > 1) record.epochs[record.epochs.size() - 2].members.push_back(*member);
  members.erase(member);
}

size_t count_needed_epochs(const PartitionRecord& record, LogIndex trim_index) {
  const auto first_whole_epoch =
      std::ranges::lower_bound(record.epochs, std::max(trim_index, record.trim_index), {}, &EpochRecord::base_index);
  return std::min<size_t>(record.epochs.end() - first_whole_epoch + 1, record.epochs.size());
}

Duration compute_admission_delay(size_t needed_epoch_count) {
  return compute_delay(needed_epoch_count, kMaxEpochCountWithoutAdmissionDelay, 10min);
}

Duration compute_epoch_delay(size_t needed_epoch_count) {
  return compute_delay(needed_epoch_count, kMaxEpochCountWithoutEpochDelay, 1min);
}

}  // namespace storylog
