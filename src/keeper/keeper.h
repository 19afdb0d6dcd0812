#pragma once

#include <memory>

#include "keeper/keeper_options.h"
#include "role/node_context.h"

namespace storylog {

// The role that stamps, replicates and closes events, and serves them until a lower tier has published them.
// It handles the append, read, route, watch and keeper control messages of schema/.
class Keeper : public Role {
 public:
  Keeper(const NodeContext& node, const KeeperOptions& options);
  ~Keeper() override;

  void prepare_shutdown(Task on_stopped) override;

 private:
  struct Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace storylog
