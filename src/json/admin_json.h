// The JSON forms of the results of administrative operations.
#pragma once

#include <vector>

#include "json/json.h"
#include "storylog/admin_types.h"
#include "storylog/upgrade.h"

namespace storylog {

json::object convert_to_json(const StorySummary& story);
json::object convert_to_json(const ShardLocation& shard);
json::object convert_to_json(const StoryDescription& story);
json::object convert_to_json(const ChronicleSummary& chronicle);
json::object convert_to_json(const ChronicleDescription& chronicle);
json::object convert_to_json(const NodeDescription& node);
json::object convert_to_json(const RoleStatus& status);
json::object convert_to_json(const StoryProgress& story);
json::object convert_to_json(const ClusterStatus& status);
json::object convert_to_json(const NodeVersion& node);
json::object convert_to_json(const ClientVersion& clients);
json::object convert_to_json(const UpgradeStatus& status);

template <typename Item>
json::array convert_to_json(const std::vector<Item>& items) {
  json::array objects;
  for (const Item& item : items) objects.push_back(convert_to_json(item));
  return objects;
}

}  // namespace storylog
