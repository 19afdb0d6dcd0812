#include "access/audit_log.h"

#include <iterator>
#include <optional>
#include <string>

#include "core/logging.h"
#include "schema/clock_messages.h"
#include "schema/protocol/access_messages.h"
#include "schema/protocol/admin_messages.h"
#include "schema/protocol/chronicle_messages.h"
#include "schema/protocol/version_messages.h"
#include "tls/token_secret.h"

namespace storylog {
namespace {

// Absent if the request changes nothing.
using ChangeText = std::optional<std::string>;

// The request is not validated yet, so the text may be long, and have any characters.
std::string quote_text(std::string_view text) {
  constexpr size_t kMaxTextBytes = 512;
  return fmt::format("{:?}", text.substr(0, kMaxTextBytes));
}

template <typename T>
std::string format_setting(std::string_view name, const std::optional<T>& value) {
  return value ? fmt::format(" {}={}", name, *value) : "";
}

ChangeText describe_change(const CreateStoryRequest& request) {
  return fmt::format("create_story path={}{}{}{}", quote_text(request.path),
                     format_setting("acceptance_window", request.settings.acceptance_window),
                     format_setting("expected_rate", request.settings.expected_events_per_second),
                     format_setting("retention", request.settings.retention));
}

ChangeText describe_change(const DeleteStoryRequest& request) {
  return fmt::format("delete_story path={}", quote_text(request.path));
}

ChangeText describe_change(const ReshardStoryRequest& request) {
  return fmt::format("reshard_story path={}{}", quote_text(request.path),
                     format_setting("shard_count", request.shard_count));
}

ChangeText describe_change(const SetRetentionRequest& request) {
  return fmt::format("set_retention path={} retention={}", quote_text(request.path), request.retention);
}

ChangeText describe_change(const AcceptStoryLossRequest& request) {
  return fmt::format("accept_story_loss path={} object_key_count={}", quote_text(request.path),
                     request.object_keys.size());
}

ChangeText describe_change(const SetQuotaRequest& request) {
  return fmt::format("set_quota chronicle={}{}{}{}", quote_text(request.chronicle),
                     format_setting("events_per_second", request.settings.events_per_second),
                     format_setting("stored_bytes", request.settings.stored_bytes),
                     format_setting("story_count", request.settings.story_count));
}

std::string_view get_change_name(NodeChange change) {
  switch (change) {
    case NodeChange::kDrain:
      return "drain_node";
    case NodeChange::kCancelDrain:
      return "cancel_drain";
    case NodeChange::kRemove:
      return "remove_node";
    case NodeChange::kRemoveLost:
      return "remove_lost_node";
    case NodeChange::kReadmit:
      return "readmit_node";
  }
  return "change_node";
}

ChangeText describe_change(const ChangeNodeRequest& request) {
  if (request.change_count == UINT64_MAX) return std::nullopt;  // A poll, whose count is never current.
  return fmt::format("{} name={}", get_change_name(request.change), quote_text(request.name));
}

ChangeText describe_change(const ReopenPartitionRequest& request) {
  if (request.is_poll) return std::nullopt;
  return fmt::format("reopen_partition partition={}", request.partition);
}

ChangeText describe_change(const UpgradeRequest& request) {
  return request.finalizes ? ChangeText("finalize_upgrade") : std::nullopt;
}

ChangeText describe_change(const AcceptClockJumpRequest& /*request*/) { return "accept_clock_jump"; }

ChangeText describe_change(const CreateTokenRequest& request) {
  constexpr size_t kMaxRightsBytes = 4096;
  std::string rights;
  for (const Grant& grant : request.grants) {
    if (rights.size() > kMaxRightsBytes) {
      rights += ",...";
      break;
    }
    fmt::format_to(std::back_inserter(rights), "{}{}:{}", rights.empty() ? "" : ",", get_right_name(grant.right),
                   grant.chronicle ? quote_text(*grant.chronicle) : "cluster");
  }
  return fmt::format("create_token id={} name={} rights={}{}",
                     is_token_digest(request.digest) ? get_token_id(request.digest) : "malformed",
                     quote_text(request.name), rights, format_setting("lifetime", request.lifetime));
}

// A malformed id may be the secret itself.
ChangeText describe_change(const RevokeTokenRequest& request) {
  return fmt::format("revoke_token id={}", is_token_id(request.id) ? request.id : "malformed");
}

template <typename Request>
void log_request(const std::string& tokenless_caller, std::string_view body, ReplyChannel& channel) {
  const Result<Request> request = deserialize<Request>(body);
  const ChangeText change = request ? describe_change(*request) : std::nullopt;
  if (!change) return;
  const TokenRights* rights = channel.get_rights();
  const std::string line = fmt::format("{} by {}", *change, rights != nullptr ? rights->get_label() : tokenless_caller);
  STORYLOG_LOG(kInfo, "audit: {}", line);
  channel.set_error_observer([line](const Error& error) {
    STORYLOG_LOG(kInfo, "audit: {} returned {}: {}", line, get_error_name(error.code), quote_text(error.message));
  });
}

template <typename... Requests>
void observe_requests(RpcServer& server, const std::string& tokenless_caller) {
  (server.set_request_observer(Requests::kMethod, std::bind_front(log_request<Requests>, tokenless_caller)), ...);
}

}  // namespace

void log_administrative_changes(RpcServer& server, bool is_access_controlled) {
  observe_requests<CreateStoryRequest, DeleteStoryRequest, ReshardStoryRequest, SetRetentionRequest,
                   AcceptStoryLossRequest, SetQuotaRequest, ChangeNodeRequest, ReopenPartitionRequest, UpgradeRequest,
                   AcceptClockJumpRequest, CreateTokenRequest, RevokeTokenRequest>(
      server, is_access_controlled ? "a node certificate" : "an unauthenticated client");
}

}  // namespace storylog
