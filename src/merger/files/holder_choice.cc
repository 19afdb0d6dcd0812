#include "merger/files/holder_choice.h"

namespace storylog {
namespace {

bool has_neighbors_in_one_domain(const NodeRecordList& mergers) {
  for (size_t index = 0; index < mergers.size(); ++index) {
    if (share_failure_domain(FailureDomain::kZone, *mergers[index], *mergers[(index + 1) % mergers.size()]))
      return true;
  }
  return false;
}

}  // namespace

// Each merger's successor is the best partner, because few pairs then share files. But if neighbors share a zone or a
// machine, all of them would choose the same merger after it.
NodeRecordList choose_file_holders(FailureDomain domain, NodeRecordList mergers,
                                   const std::function<uint64_t()>& generate_random) {
  if (has_neighbors_in_one_domain(mergers)) {
    for (size_t index = 1; index + 1 < mergers.size(); ++index)
      std::swap(mergers[index], mergers[index + generate_random() % (mergers.size() - index)]);
  }
  return place_copies(domain, mergers, 2);
}

}  // namespace storylog
