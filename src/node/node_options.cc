#include "node/node_options.h"

#include "core/format.h"

namespace storylog {

std::vector<Setting> NodeOptions::list_settings() {
  std::vector<Setting> settings = {
      {"node.name", &name, "Name of the node, unique in the cluster"},
      {"node.data_directory", &data_directory, "Directory for the node's files"},
      {"node.listen_address", &listen_address, "HOST:PORT on which the node accepts clients and other nodes"},
      {"node.advertise_address", &advertise_address,
       "HOST:PORT at which others reach the node; by default the listen address"},
      {"node.zone", &zone, "Zone of the node. With keepers in three or more, the cluster survives the loss of one"},
      {"node.machine", &machine, "Label of the nodes that fail together; by default those that share a kernel"},
      {"cluster.single_machine", &is_single_machine,
       "Accept both copies on one machine: each node without node.machine counts as a machine"},
      {"node.disk_reserve_bytes", &keeper.disk_reserve_bytes,
       "Free space below which a node refuses new data; a merger archives early below four times as much", "0..1TiB"},
  };
  for (const std::vector<Setting>& group :
       {keeper.list_settings(), merger.list_settings(), coordinator.list_settings()}) {
    settings.insert(settings.end(), group.begin(), group.end());
  }
  return settings;
}

Result<void> validate_advertised_address(const Address& address) {
  if (!address.starts_with("0.0.0.0:") && !address.starts_with("[::]:")) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "other nodes cannot connect to the wildcard address {}; set node.advertise_address", address);
}

}  // namespace storylog
