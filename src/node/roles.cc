#include "node/roles.h"

namespace storylog {

std::unique_ptr<Role> create_role(const NodeContext& /*context*/, const NodeOptions& options,
                                  ObjectStore* /*archive*/) {
  switch (options.role) {
    case NodeRole::kKeeper:
    case NodeRole::kMerger:
    case NodeRole::kCoordinator:
      break;
  }
  return nullptr;
}

}  // namespace storylog
