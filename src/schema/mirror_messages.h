// Requests about the mirrors of the metadata on the nodes' disks and in the archive.
#pragma once

#include <map>
#include <string>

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

struct GetArchiveMirrorStateReply {
  bool is_loading = false;  // The mirror of this merger, or of a live one that precedes it, is listing etcd.

  STORYLOG_FIELDS((1, is_loading))
};

// Asks a merger that does not report is_metadata_mirrored whether a standby should wait for it.
struct GetArchiveMirrorStateRequest {
  static constexpr MethodId kMethod = 260;
  using Reply = GetArchiveMirrorStateReply;
};

struct ReadMirroredCatalogReply {
  Revision revision;
  std::map<std::string, std::string> values;  // The story's catalog keys, as etcd had them at `revision`.

  STORYLOG_FIELDS((1, revision), (2, values))
};

// Reads a catalog record from this node's mirror, which works while etcd is down.
struct ReadMirroredCatalogRequest {
  static constexpr MethodId kMethod = 87;
  using Reply = ReadMirroredCatalogReply;

  uint64_t metadata_generation = 0;
  StoryId story;
  // The mirror must have this registration of the sender, which has forgotten the losses that were pending before it.
  // Release 0.5.0 sends none.
  std::string node_name;
  IncarnationId incarnation;

  STORYLOG_FIELDS((1, metadata_generation), (2, story), (3, node_name), (4, incarnation))
};

// A coordinator replies once every change through `revision` would survive the loss of etcd; see MirroredStore.
struct ProtectRevisionRequest {
  static constexpr MethodId kMethod = 111;
  using Reply = EmptyReply;

  Revision revision;

  STORYLOG_FIELDS((1, revision))
};

}  // namespace storylog
