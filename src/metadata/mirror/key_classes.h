// How mirrors treat each metadata key. A key that is not named here is urgent, so a new one survives the loss of etcd.
#pragma once

#include <string_view>

#include "metadata/cluster_record.h"
#include "metadata/keys.h"
#include "metadata/last_creation_keys.h"

namespace storylog {

enum class KeyClass {
  kTransient,  // Meaningful only in the etcd that holds it. Not mirrored.
  kDeferred,   // Changes often, and recovery can do without the newest value.
  kUrgent,
};

inline KeyClass classify_key(std::string_view key) {
  if (key == kBalancerKey || key == kLastCreationKey || key == kRolledBackKey || key.starts_with("witnesses/") ||
      key.starts_with("recovery/") || key.starts_with(kCommitMarkPrefix) || key == kAppliedRunningTimeKey ||
      key.starts_with(kLastCreationPrefix)) {
    return KeyClass::kTransient;
  }
  return key == "clock" || key == kRunningTimeKey || key.starts_with("catalog/") ? KeyClass::kDeferred
                                                                                 : KeyClass::kUrgent;
}

}  // namespace storylog
