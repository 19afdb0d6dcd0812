#pragma once

#include <map>
#include <string>

#include "core/names.h"
#include "runtime/runtime.h"

namespace storylog::keeper {

// The stories of which some member of a partition cannot take more events. A registry is never among them, because
// deleting a story appends to it.
class BackPressure {
 public:
  // `source` is a story path, a chronicle name, or empty for all stories. The cause expires unless it is repeated.
  void add_cause(const std::string& source, const std::string& cause, MonotonicTime now) {
    causes_[source] = {cause, now + 300ms};
  }
  void remove_expired_causes(MonotonicTime now) {
    std::erase_if(causes_, [now](const auto& entry) { return entry.second.expiry <= now; });
  }

  // Returns null unless a member is exhausted.
  const std::string* find_common_cause() const {
    const auto cause = causes_.find("");
    return cause == causes_.end() ? nullptr : &cause->second.message;
  }
  // Returns null if the story may store new events.
  const std::string* find_cause(std::string_view story_path) const {
    if (causes_.empty() || is_registry_path(story_path)) return nullptr;
    for (const std::string_view source : {story_path, get_chronicle_name(story_path), std::string_view()}) {
      if (const auto cause = causes_.find(source); cause != causes_.end()) return &cause->second.message;
    }
    return nullptr;
  }

 private:
  struct Cause {
    std::string message;
    MonotonicTime expiry;
  };

  std::map<std::string, Cause, std::less<>> causes_;
};

}  // namespace storylog::keeper
