#pragma once

#include "access/access_policy.h"
#include "access/token_verifier.h"

namespace storylog {

// Makes every connection to `server` that has no node certificate present a token, and applies the AccessPolicy to
// its requests. Construct it before the server listens, and destroy it only once the event loop has ended.
class AccessControl {
 public:
  AccessControl(Runtime& runtime, RpcServer& server, MetadataStore& metadata);

  // See TokenVerifier::set_clock.
  void set_clock(ClusterClock& clock) { verifier_.set_clock(clock); }
  void connect_coordinators(const NodeContext& node) { path_lookup_.connect_coordinators(node); }

 private:
  TokenVerifier verifier_;
  StoryPathLookup path_lookup_;
  AccessPolicy policy_;
};

}  // namespace storylog
