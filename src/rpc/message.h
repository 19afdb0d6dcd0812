// A request type is a serializable struct with `static constexpr MethodId kMethod` and, unless it is a notification,
// a member type `Reply`. Bulk data travels beside the struct as an attachment, which is not re-encoded.
#pragma once

#include <cstdint>

#include "core/bytes.h"
#include "core/units.h"

namespace storylog {

// Ranges: 1-19 every node, 20-39 replication, 40-79 keeper, 80-119 coordinator, 120-159 merger.
using MethodId = uint16_t;

// Limit of a serialized struct plus its attachment.
constexpr size_t kMaxMessageBytes = 32 * kMiB;

struct EmptyReply {};

struct EncodedMessage {
  SharedBytes body;
  SharedBytes attachment;
};

}  // namespace storylog
