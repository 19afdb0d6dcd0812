#pragma once

#include <memory>
#include <vector>

#include "metadata/etcd/etcd_store.h"
#include "runtime/health_checks.h"

namespace storylog::etcd {

// A coordinator's health check of etcd. A request to the store proves only that a quorum works, which may end with the
// next machine. This check reports each voting member that did not serve a linearizable read after the check began, at
// one of the endpoints. It also reports two voting members, as in the middle of a member's replacement.
// If etcd denies the list of its members, the endpoints stand for them.
class MemberCheck {
 public:
  // Adds itself to `health`. `add_tls` is null for plain connections. Each check stores the number of voting members
  // in `member_count`, if a member has listed them.
  MemberCheck(Runtime& runtime, Network& transport, const NetworkDecorator& add_tls, EtcdOptions options,
              HealthChecks& health, std::shared_ptr<size_t> member_count = std::make_shared<size_t>());
  ~MemberCheck();

 private:
  struct Endpoint;

  void check_members(const HealthChecks::ProblemsCallback& callback);

  Runtime& runtime_;
  const std::unique_ptr<Network> tls_network_;
  const std::shared_ptr<size_t> member_count_;
  std::vector<std::unique_ptr<Endpoint>> endpoints_;
};

}  // namespace storylog::etcd
