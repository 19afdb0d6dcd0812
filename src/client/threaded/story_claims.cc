#include "client/claims/claim_call.h"
#include "client/claims/claim_listing.h"
#include "client/threaded/claim_search.h"
#include "client/threaded/client_thread.h"
#include "client/threaded/keep_alive.h"
#include "storylog/client.h"

namespace storylog {
namespace {

void start_claim_call(client::ClientLoop& loop, const ClaimRequest& request, const ClaimCallback& callback) {
  client::install_exit_handler(client::AppendSource::kStory);
  const client::SignalDeferral deferral;
  const Result<void> posted = loop.post_task([&loop, request, callback] {
    const uint64_t id = loop.allocate_object_id();
    const auto write = loop.begin_write([&loop, id] { loop.get_object<ClaimCall>(id).cancel_claim(); });
    loop.get_or_create_object<ClaimCall>(
        id, request,
        [&loop, id, write, callback, path = request.story_path, holder = request.holder](ClaimResult result) {
          if (!result && result.error().code == ErrorCode::kLeaseLost) client::restart_renewals(loop, path, holder);
          callback(std::move(result));
          loop.release_object(id);
          loop.end_write(write);
        });
  });
  if (!posted) callback(AppendError{posted.error(), request.holder.operation_id});
}

void start_listing(ClientThread& thread, std::string path, std::optional<std::vector<std::string>> operation_ids,
                   ClaimListOptions options, ClaimListing::Mode mode, Callback<ClaimList> callback) {
  thread.start_operation<ClaimList>(
      [&loop = *thread.get_loop(), path = std::move(path), operation_ids = std::move(operation_ids),
       options = std::move(options), mode](Session&, const Callback<ClaimList>& on_result) {
        const uint64_t id = loop.allocate_object_id();
        const auto on_listed = [&loop, id, on_result](ClaimListResult result) {
          on_result(std::move(result));
          loop.release_object(id);
        };
        loop.get_or_create_object<ClaimListing>(id, path, operation_ids, options, on_listed, mode);
      },
      std::move(callback));
}

}  // namespace

ClaimResult Story::claim(std::string operation_id, std::string owner, ClaimOptions options) const {
  return thread_->wait_for_callback<Claim, AppendError>([&](const ClaimCallback& callback) {
    claim(std::move(operation_id), std::move(owner), std::move(options), callback);
  });
}

void Story::claim(std::string operation_id, std::string owner, ClaimOptions options,
                  const ClaimCallback& callback) const {
  start_claim_call(
      *thread_->get_loop(),
      {paths_.front(), {std::move(operation_id), std::move(owner)}, ClaimAction::kTake, std::move(options)}, callback);
}

ClaimResult Story::claim(std::string operation_id, std::string owner, Duration timeout) const {
  return claim(std::move(operation_id), std::move(owner), ClaimOptions{.timeout = timeout});
}

void Story::claim(std::string operation_id, std::string owner, Duration timeout, const ClaimCallback& callback) const {
  claim(std::move(operation_id), std::move(owner), ClaimOptions{.timeout = timeout}, callback);
}

ClaimResult Story::renew_claim(ClaimHolder holder, std::optional<Duration> lease) const {
  return update_claim(std::move(holder), {.action = ClaimAction::kRenew, .lease = lease});
}

ClaimResult Story::release_claim(ClaimHolder holder) const {
  return update_claim(std::move(holder), {.action = ClaimAction::kRelease});
}

ClaimResult Story::finish_claim(ClaimHolder holder, std::optional<std::string> result,
                                std::optional<std::string> kind) const {
  return update_claim(std::move(holder),
                      {.action = ClaimAction::kFinish, .result = std::move(result), .kind = std::move(kind)});
}

ClaimResult Story::update_claim(ClaimHolder holder, ClaimUpdate update) const {
  return thread_->wait_for_callback<Claim, AppendError>(
      [&](const ClaimCallback& callback) { update_claim(std::move(holder), std::move(update), callback); });
}

void Story::update_claim(ClaimHolder holder, ClaimUpdate update, const ClaimCallback& callback) const {
  if (update.action == ClaimAction::kTake) {
    return callback(
        AppendError{{ErrorCode::kInvalidArgument, "action is kTake; call claim instead"}, holder.operation_id});
  }
  start_claim_call(*thread_->get_loop(), make_update_request(paths_.front(), std::move(holder), std::move(update)),
                   callback);
}

ClaimListResult Story::list_claims(std::optional<std::vector<std::string>> operation_ids, Duration timeout) const {
  return list_claims(std::move(operation_ids), ClaimListOptions{.timeout = timeout});
}

void Story::list_claims(std::optional<std::vector<std::string>> operation_ids, Duration timeout,
                        std::function<void(ClaimListResult)> callback) const {
  list_claims(std::move(operation_ids), ClaimListOptions{.timeout = timeout}, std::move(callback));
}

ClaimListResult Story::list_claims(std::optional<std::vector<std::string>> operation_ids,
                                   ClaimListOptions options) const {
  return thread_->wait_for_callback<ClaimList>(
      [&](auto callback) { list_claims(std::move(operation_ids), std::move(options), std::move(callback)); });
}

void Story::list_claims(std::optional<std::vector<std::string>> operation_ids, ClaimListOptions options,
                        std::function<void(ClaimListResult)> callback) const {
  start_listing(*thread_, paths_.front(), std::move(operation_ids), std::move(options), ClaimListing::Mode::kWhole,
                std::move(callback));
}

void client::search_claims(const Client& client, std::string story_path, ClaimListOptions options,
                           std::function<void(ClaimListResult)> callback) {
  start_listing(*client.get_thread(), std::move(story_path), std::nullopt, std::move(options),
                ClaimListing::Mode::kTableOnly, std::move(callback));
}

ClaimListResult client::search_claims(const Client& client, std::string story_path, ClaimListOptions options) {
  return client.get_thread()->wait_for_callback<ClaimList>(
      [&](auto callback) { search_claims(client, std::move(story_path), std::move(options), std::move(callback)); });
}

}  // namespace storylog
