#include "node/roles.h"

#include "coordinator/coordinator.h"
#include "keeper/keeper.h"
#include "merger/merger.h"

namespace storylog {

std::unique_ptr<Role> create_role(const NodeContext& context, const NodeOptions& options, ObjectStore* archive) {
  switch (options.role) {
    case NodeRole::kKeeper:
      return std::make_unique<Keeper>(context, options.keeper);
    case NodeRole::kMerger:
      return std::make_unique<Merger>(context, options.merger, archive);
    case NodeRole::kCoordinator:
      return std::make_unique<Coordinator>(context, options.coordinator);
  }
  return nullptr;
}

}  // namespace storylog
