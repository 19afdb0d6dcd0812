#include "merger/read/chronicle_directory.h"

#include "core/hash.h"
#include "core/names.h"
#include "schema/protocol/lookup_messages.h"

namespace storylog {
namespace {

constexpr size_t kCachedStoryCount = 100'000;
constexpr size_t kMaxLookupCount = 16;
constexpr Duration kRetryDelay = 1s;

}  // namespace

ChronicleDirectory::ChronicleDirectory(const MergerContext& context) : context_(context), keys_(kCachedStoryCount) {}

ChronicleKey ChronicleDirectory::find_key(StoryId story, bool starts_lookup) {
  if (const ChronicleKey* key = keys_.find(story)) return *key;
  if (!starts_lookup || pending_lookups_.size() >= kMaxLookupCount || context_.get_monotonic_time() < retry_time_ ||
      !pending_lookups_.insert(story).second)
    return 0;
  const auto on_reply = [this, story](const Result<GetStoryReply>& reply) {
    pending_lookups_.erase(story);
    if (!reply) {
      retry_time_ = context_.get_monotonic_time() + kRetryDelay;
      return;
    }
    keys_.insert(story, reply->layout ? compute_hash64(get_chronicle_name(reply->layout->story.path)) : 0);
  };
  context_.session.call_coordinator(GetStoryRequest{story}, kMergerCallTimeout, on_reply);
  return 0;
}

}  // namespace storylog
