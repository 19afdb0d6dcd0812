#pragma once

#include <string>

#include "core/format.h"
#include "schema/topology.h"

namespace storylog {

// Keeps a node from answering for a dead one whose address it has. An empty `node_name` matches every node.
inline Result<void> validate_recipient(const NodeRecord& self, const std::string& node_name) {
  if (node_name.empty() || node_name == self.name) return {};
  return make_error(ErrorCode::kUnavailable, "node {:?} has the address of node {:?}", self.name, node_name);
}

}  // namespace storylog
