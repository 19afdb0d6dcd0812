#include "storylog/client.h"

#include "client/threaded/client_thread.h"
#include "client/threaded/credentials.h"
#include "client/threaded/endpoint.h"
#include "client/threaded/open_client.h"

namespace storylog {

Client::Client(std::shared_ptr<ClientThread> thread) : thread_(std::move(thread)) {}

Story Client::story(std::string path) const { return {thread_, std::move(path)}; }

EventSource Client::chronicle(std::string name) const { return stories({std::move(name)}); }

EventSource Client::stories(std::vector<std::string> paths) const { return {thread_, std::move(paths)}; }

FlushResult Client::close(std::optional<Duration> timeout) const {
  client::ClientLoop& loop = *thread_->get_loop();
  if (!loop.check_process()) return {};  // The parent process sends the buffered events.
  const Result<void> closed = thread_->wait_for_notification([&](Task task) { begin_close(timeout, std::move(task)); });
  return closed ? loop.get_failure_log().take_all_failures() : WriterError{closed.error()};
}

void Client::begin_close(std::optional<Duration> timeout, std::function<void()> callback) const {
  client::ClientLoop& loop = *thread_->get_loop();
  if (!loop.check_process()) return callback();
  loop.begin_close(timeout);
  loop.get_close_completion().add_observer([callback = std::move(callback)](const Result<void>&) { callback(); });
}

Result<Client> connect(std::string_view endpoint, ClientOptions options) {
  const bool requires_reply = options.connect_timeout && client::select_spool_directory(std::nullopt).empty();
  return client::open_client(endpoint, std::move(options), requires_reply);
}

Result<Client> client::open_client(std::string_view endpoint, ClientOptions options, bool requires_reply) {
  // Long enough for a running cluster to refuse wrong credentials.
  constexpr Duration kOptionalReplyTimeout = 1s;
  Result<std::vector<Address>> coordinators = parse_endpoint(endpoint);
  if (!coordinators) return coordinators.error();
  const Result<NetworkDecorator> decorator = load_credentials(options.credentials);
  if (!decorator) return decorator.error();
  Duration timeout = options.connect_timeout.value_or(kDefaultTimeout);
  if (!requires_reply) timeout = std::min(timeout, kOptionalReplyTimeout);
  std::shared_ptr<ClientThread> thread;
  try {
    thread = std::make_shared<ClientThread>(std::move(*coordinators), *decorator, std::move(options));
  } catch (const std::system_error& error) {
    return Error{ErrorCode::kUnavailable, error.what()};
  }
  // Any cheap request that only coordinators serve would do.
  using Reply = ListMergersRequest::Reply;
  const Result<Reply> reply = thread->run_operation<Reply>([timeout](Session& session, Callback<Reply> callback) {
    session.call_coordinator(ListMergersRequest{}, timeout, std::move(callback));
  });
  if (!reply) {
    if (requires_reply || !is_retryable(reply.error().code)) return reply.error();
    print_notice(fmt::format("no coordinator at {} has replied yet: {}", endpoint, reply.error().message));
  }
  return Client(std::move(thread));
}

}  // namespace storylog
