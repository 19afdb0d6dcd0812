#pragma once

#include <string>
#include <vector>

#include "clock/clock_options.h"
#include "coordinator/coordinator_options.h"
#include "keeper/keeper_options.h"
#include "merger/merger_options.h"
#include "schema/topology.h"

namespace storylog {

// The settings of every role, so that all nodes of a cluster can share one configuration file.
struct NodeOptions {
  NodeRole role = NodeRole::kKeeper;
  std::string name;
  std::string data_directory;
  Address listen_address = "127.0.0.1:7400";
  Address advertise_address;
  std::string zone;
  std::string machine;
  bool is_single_machine = false;
  std::string boot_id;  // Of the kernel. It is not a setting.
  ClockOptions clock;
  KeeperOptions keeper;
  MergerOptions merger;
  CoordinatorOptions coordinator;

  std::vector<Setting> list_settings();
};

// Returns kInvalidArgument for a wildcard address.
Result<void> validate_advertised_address(const Address& address);

}  // namespace storylog
