#pragma once

#include "core/fields.h"
#include "core/identifiers.h"
#include "rpc/message.h"

namespace storylog {

// From a merger that has replaced segments by lost extents. No other change of the catalog alters the answer to a read,
// and a read that needs no file would not notice this one.
struct RefreshCatalogRecordRequest {
  static constexpr MethodId kMethod = 320;
  using Reply = EmptyReply;

  StoryId story;
  bool precedes_loss = false;  // The sender is about to make that change. Release 0.5.0 ignores it.

  STORYLOG_FIELDS((1, story), (2, precedes_loss))
};

}  // namespace storylog
