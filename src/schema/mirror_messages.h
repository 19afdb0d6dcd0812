// Requests about the mirrors of the metadata on the nodes' disks.
#pragma once

#include "core/fields.h"
#include "core/identifiers.h"
#include "rpc/message.h"

namespace storylog {

// Replies once this node's own mirror has every change through `revision`.
struct WaitForMirrorRequest {
  static constexpr MethodId kMethod = 110;
  using Reply = EmptyReply;

  Revision revision;          // Of a write of one of the cluster's keys.
  bool is_urgent = false;     // Otherwise the reply waits for the next periodic write.
  IncarnationId incarnation;  // A node with another one refuses, because it may run on another machine.

  STORYLOG_FIELDS((1, revision), (2, is_urgent), (3, incarnation))
};

// A coordinator replies once every change through `revision` would survive the loss of etcd; see MirroredStore.
struct ProtectRevisionRequest {
  static constexpr MethodId kMethod = 111;
  using Reply = EmptyReply;

  Revision revision;

  STORYLOG_FIELDS((1, revision))
};

}  // namespace storylog
