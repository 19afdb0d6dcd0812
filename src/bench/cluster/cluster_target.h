#pragma once

#include <vector>

#include "bench/runner.h"

namespace storylog::bench {

// A running storylog cluster.
class ClusterTarget final : public BenchTarget {
 public:
  // Requires at least one coordinator. The first must be the same in all processes of a run.
  ClusterTarget(std::vector<Address> coordinators, NetworkDecorator decorator)
      : coordinators_(std::move(coordinators)), decorator_(std::move(decorator)) {}

  NetworkDecorator get_network_decorator() const override { return decorator_; }
  size_t get_min_connection_count() const override { return 2; }  // To a coordinator and to a leader.
  std::unique_ptr<LogClient> create_client(ThreadContext& context) override;
  ActivityList create_probes(ThreadContext& context, const ThreadAssignment& assignment) override;
  ActivityList create_monitors(ThreadContext& context, uint32_t process_index) override;

 private:
  const std::vector<Address> coordinators_;
  const NetworkDecorator decorator_;
};

}  // namespace storylog::bench
