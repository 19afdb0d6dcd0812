#pragma once

#include <algorithm>
#include <string>

#include "core/names.h"
#include "simulation/harness/history.h"

namespace storylog::simulation {

inline std::string make_registry_path(const std::string& story) { return std::string(get_chronicle_name(story)) + '/'; }

// The path of a registry stands for its chronicle's deleted stories whose names are unreadable.
inline bool is_skipped(const History& history, const Verdict& verdict, const std::string& story) {
  const auto is_listed = [&](const std::string& path) { return std::ranges::count(verdict.skipped_stories, path) > 0; };
  return is_listed(story) || (history.deleted_stories.contains(story) && is_listed(make_registry_path(story)));
}

}  // namespace storylog::simulation
