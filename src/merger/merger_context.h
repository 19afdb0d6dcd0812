#pragma once

#include "client/session.h"
#include "merger/merger_options.h"
#include "metadata/node_context.h"

namespace storylog {

constexpr Duration kMergerCallTimeout = 5s;

// What all components of a merger share. They live as long as the role, so their callbacks may capture `this`.
struct MergerContext : NodeContext {
  MergerOptions options;
  Session& session;

  MonotonicTime get_monotonic_time() const { return runtime.get_monotonic_time(); }
  RpcClient& get_rpc_client() const { return session.get_rpc_client(); }
};

}  // namespace storylog
