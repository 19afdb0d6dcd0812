#include "metadata/watch_verifier.h"

#include <algorithm>
#include <iterator>

namespace storylog {

std::vector<KeyChange> WatchVerifier::add_changes(std::vector<KeyChange> changes) {
  std::ranges::move(changes, std::back_inserter(held_changes_));
  return release_changes({});
}

Revision WatchVerifier::start_check() {
  checked_revision_ = held_changes_.empty() ? Revision() : held_changes_.back().revision;
  return verified_revision_;
}

std::vector<KeyChange> WatchVerifier::finish_check(Revision member_revision) {
  return release_changes(std::min(checked_revision_, member_revision));
}

std::vector<KeyChange> WatchVerifier::release_changes(Revision proven_revision) {
  auto end = held_changes_.begin();
  for (; end != held_changes_.end(); ++end) {
    if (end->revision > proven_revision && end->revision.value > verified_revision_.value + 1) break;
    verified_revision_ = end->revision;
  }
  std::vector<KeyChange> released(std::make_move_iterator(held_changes_.begin()), std::make_move_iterator(end));
  held_changes_.erase(held_changes_.begin(), end);
  return released;
}

}  // namespace storylog
