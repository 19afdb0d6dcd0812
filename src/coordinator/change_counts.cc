#include "coordinator/change_counts.h"

#include "core/names.h"
#include "metadata/keys.h"
#include "metadata/retired_stories.h"
#include "schema/coordinator_messages.h"
#include "schema/protocol/admin_messages.h"
#include "schema/quota_messages.h"

namespace storylog {
namespace {

template <typename Record>
void send_change_count(MetadataStore& metadata, const Result<void>& valid, const std::string& key,
                       const Responder<GetChangeCountReply>& responder) {
  if (!valid) return responder.send_error(valid.error());
  read_record<Record>(metadata, key, [responder](const Result<StoredRecord<Record>>& stored) {
    if (!stored) return responder.send_error(stored.error());
    responder.send_reply({stored->record ? stored->record->change_count : 0});
  });
}

void send_story_change_count(MetadataStore& metadata, const std::string& path,
                             const Responder<GetChangeCountReply>& responder) {
  if (auto valid = validate_story_path(path); !valid) return responder.send_error(valid.error());
  const auto send_count = [responder](const Result<std::optional<StoryRecord>>& record) {
    if (!record) return responder.send_error(record.error());
    responder.send_reply({*record ? (*record)->change_count : 0});
  };
  read_record<StoryRecord>(
      metadata, make_story_key(path), [=, &metadata](const Result<StoredRecord<StoryRecord>>& stored) {
        if (!stored) return responder.send_error(stored.error());
        stored->record ? send_count(stored->record) : read_retired_record(metadata, path, send_count);
      });
}

}  // namespace

void register_change_count_handler(const NodeContext& node) {
  node.server.register_handler<GetChangeCountRequest>(
      [&metadata = node.metadata](const GetChangeCountRequest& request,
                                  const Responder<GetChangeCountReply>& responder) {
        const std::string& name = request.name;
        switch (request.target) {
          case ChangeTarget::kStory:
            return send_story_change_count(metadata, name, responder);
          case ChangeTarget::kQuota:
            return send_change_count<QuotaRecord>(metadata, validate_name("chronicle name", name), make_quota_key(name),
                                                  responder);
          case ChangeTarget::kNode:
            return send_change_count<NodeStateRecord>(metadata, validate_name("node name", name),
                                                      make_node_state_key(name), responder);
        }
        responder.send_error(
            make_error(ErrorCode::kInvalidArgument, "target={} is unknown", static_cast<int>(request.target)));
      });
}

}  // namespace storylog
