#include "storylog/admin.h"

#include "client/admin_operations.h"
#include "client/counted_change.h"
#include "client/loss_operations.h"
#include "client/threaded/client_thread.h"
#include "schema/quota_messages.h"
#include "schema/token_messages.h"
#include "schema/upgrade_messages.h"
#include "tls/token_secret.h"

namespace storylog {
namespace {

template <typename Request>
Result<typename Request::Reply> call_coordinator(ClientThread& thread, Request request, Duration timeout) {
  using Reply = typename Request::Reply;
  return thread.run_operation<Reply>(
      [request = std::move(request), timeout](Session& session, Callback<Reply> callback) {
        if constexpr (requires { request.change_count; }) {
          send_counted_change(session, request, timeout, std::move(callback));
        } else {
          session.call_coordinator(request, timeout, std::move(callback));
        }
      });
}

// Runs a function of admin_operations.h.
template <typename Value, typename Parameter>
Result<Value> run_operation(ClientThread& thread, void (*operation)(Session&, Parameter, Duration, Callback<Value>),
                            std::decay_t<Parameter> argument, Duration timeout) {
  return thread.run_operation<Value>([=, argument = std::move(argument)](Session& session, Callback<Value> callback) {
    operation(session, argument, timeout, std::move(callback));
  });
}

}  // namespace

Admin::Admin(const Client& client, Duration timeout) : thread_(client.get_thread()), timeout_(timeout) {}

Result<StorySummary> Admin::create_story(std::string path, const StorySettings& settings) const {
  return call_coordinator(*thread_, CreateStoryRequest{std::move(path), settings}, timeout_);
}

Result<StoryDescription> Admin::describe_story(std::string path) const {
  return run_operation(*thread_, storylog::describe_story, std::move(path), timeout_);
}

Result<StorySummary> Admin::reshard_story(std::string path, std::optional<uint32_t> shard_count) const {
  return call_coordinator(*thread_, ReshardStoryRequest{std::move(path), shard_count}, timeout_);
}

Result<StorySummary> Admin::set_retention(std::string path, Duration retention) const {
  return call_coordinator(*thread_, SetRetentionRequest{std::move(path), retention}, timeout_);
}

Result<void> Admin::delete_story(std::string path) const {
  return run_operation(*thread_, storylog::delete_story, std::move(path), timeout_);
}

Result<uint64_t> Admin::delete_chronicle(const std::string& chronicle) const {
  uint64_t story_count = 0;
  std::optional<Error> timeout_error;
  for (std::optional<std::string> page_token = ""; page_token;) {
    const Result<Page<StorySummary>> page = list_stories(chronicle, *page_token);
    if (!page) return page.error();
    DeletionList list{.is_detached = timeout_error.has_value()};
    for (const StorySummary& story : page->items) list.paths.push_back(story.path);
    if (auto deleted = run_operation(*thread_, delete_stories, list, timeout_); !deleted) {
      if (timeout_error || deleted.error().code != ErrorCode::kUnavailable) return deleted.error();
      timeout_error = deleted.error();
    }
    story_count += list.paths.size();
    page_token = page->next_token;
  }
  if (timeout_error) return *timeout_error;
  if (story_count == 0) return make_error(ErrorCode::kNotFound, "chronicle {:?} has no stories", chronicle);
  return story_count;
}

Result<ChronicleDescription> Admin::describe_chronicle(std::string chronicle) const {
  return call_coordinator(*thread_, DescribeChronicleRequest{std::move(chronicle)}, timeout_);
}

Result<ChronicleDescription> Admin::set_quota(std::string chronicle, const QuotaSettings& settings) const {
  return call_coordinator(*thread_, SetQuotaRequest{std::move(chronicle), settings}, timeout_);
}

Result<Page<StorySummary>> Admin::list_stories(std::optional<std::string> chronicle, std::string page_token) const {
  return call_coordinator(*thread_, ListStoriesRequest{std::move(chronicle), std::move(page_token)}, timeout_);
}

Result<Page<ChronicleSummary>> Admin::list_chronicles(std::string page_token) const {
  return call_coordinator(*thread_, ListChroniclesRequest{std::move(page_token)}, timeout_);
}

Result<ClusterStatus> Admin::get_status(Duration wait) const {
  return thread_->run_operation<ClusterStatus>(
      [wait, timeout = timeout_](Session& session, Callback<ClusterStatus> callback) {
        const auto scope = std::make_shared<CallbackScope>();
        fetch_cluster_status(
            session, *scope, wait, timeout,
            [scope, callback = std::move(callback)](Result<ClusterStatus> status) { callback(std::move(status)); });
      });
}

Result<std::vector<NodeDescription>> Admin::list_nodes() const {
  Result<ListNodesReply> reply = call_coordinator(*thread_, ListNodesRequest{}, timeout_);
  if (!reply) return reply.error();
  return std::move(reply->nodes);
}

Result<UpgradeStatus> Admin::get_upgrade_status() const {
  return call_coordinator(*thread_, UpgradeRequest{}, timeout_);
}

Result<UpgradeStatus> Admin::finalize_upgrade() const {
  return call_coordinator(*thread_, UpgradeRequest{.finalizes = true}, timeout_);
}

Result<void> Admin::drain_node(std::string name) const {
  return run_operation(*thread_, change_node, {std::move(name), NodeChange::kDrain}, timeout_);
}

Result<void> Admin::cancel_drain(std::string name) const {
  return run_operation(*thread_, change_node, {std::move(name), NodeChange::kCancelDrain}, timeout_);
}

Result<void> Admin::remove_node(std::string name) const {
  return run_operation(*thread_, change_node, {std::move(name), NodeChange::kRemove}, timeout_);
}

Result<void> Admin::remove_lost_node(std::string name) const {
  return run_operation(*thread_, change_node, {std::move(name), NodeChange::kRemoveLost}, timeout_);
}

Result<void> Admin::readmit_node(std::string name) const {
  return run_operation(*thread_, change_node, {std::move(name), NodeChange::kReadmit}, timeout_);
}

Result<std::vector<uint64_t>> Admin::reopen_partition(uint64_t partition) const {
  return run_operation(*thread_, storylog::reopen_partition, {partition}, timeout_);
}

Result<void> Admin::accept_story_loss(std::string path, std::vector<std::string> object_keys) const {
  return thread_->run_operation<void>([path = std::move(path), object_keys = std::move(object_keys),
                                       timeout = timeout_](Session& session, Callback<void> callback) {
    storylog::accept_story_loss(session, path, timeout, std::move(callback), object_keys);
  });
}

Result<CreatedToken> Admin::create_token(std::string name, std::vector<Grant> grants,
                                         std::optional<Duration> lifetime) const {
  std::string token = generate_token();
  Result<TokenDescription> description = call_coordinator(
      *thread_, CreateTokenRequest{compute_token_digest(token), std::move(name), std::move(grants), lifetime},
      timeout_);
  if (!description) return description.error();
  return CreatedToken{std::move(token), std::move(*description)};
}

Result<std::vector<TokenDescription>> Admin::list_tokens() const {
  Result<ListTokensReply> reply = call_coordinator(*thread_, ListTokensRequest{}, timeout_);
  if (!reply) return reply.error();
  return std::move(reply->tokens);
}

Result<TokenDescription> Admin::revoke_token(std::string id) const {
  return call_coordinator(*thread_, RevokeTokenRequest{std::move(id)}, timeout_);
}

}  // namespace storylog
