#pragma once

#include <memory>
#include <optional>

#include "metadata/mirror/metadata_mirror.h"
#include "rpc/rpc_server.h"

namespace storylog {

// Returns the destination of the mirror in a node's data directory.
std::unique_ptr<ObjectStore> open_local_mirror(Runtime& runtime, const std::string& data_directory);

// The mirror on a node's own disk. Any node serves WaitForMirrorRequest, and the first request starts its mirror.
class LocalMirror {
 public:
  // The references must outlive the mirror.
  LocalMirror(Runtime& runtime, RpcServer& server, MetadataStore& store, const std::string& data_directory,
              IncarnationId incarnation, ValueObserver on_value = {});

  // Idempotent. The mirror then runs until the node stops.
  void start_mirror();

  void report_problems(Problems& problems) const {
    if (mirror_) mirror_->report_problems(problems);
  }

 private:
  Runtime& runtime_;
  MetadataStore& store_;
  const ValueObserver on_value_;
  const std::unique_ptr<ObjectStore> destination_;
  std::optional<MetadataMirror> mirror_;
};

}  // namespace storylog
