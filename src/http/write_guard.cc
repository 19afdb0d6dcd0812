#include "http/write_guard.h"

#include "core/names.h"
#include "schema/token_messages.h"

namespace storylog::http {
namespace {

class WriteGuard final : public RequestHandler {
 public:
  WriteGuard(Call& call, Duration timeout, std::function<std::unique_ptr<RequestHandler>()> create_handler)
      : call_(call), create_handler_(std::move(create_handler)) {
    call.connection.set_body_paused(true);
    call.get_session().call_coordinator(CheckWriteRightRequest{call.source}, timeout,
                                        call.scope.bind(std::bind_front(&WriteGuard::handle_reply, this)));
  }

  void handle_body(std::string_view bytes) override {
    handler_ ? handler_->handle_body(bytes) : void(received_bytes_ += bytes);
  }
  void finish_body() override { handler_ ? handler_->finish_body() : void(is_body_finished_ = true); }
  Error describe_body_error(const Error& cause) const override {
    return handler_ ? handler_->describe_body_error(cause) : cause;
  }

 private:
  void handle_reply(const Result<EmptyReply>& reply) {
    const bool is_accepted = reply || (call_.source.empty() && reply.error().code == ErrorCode::kPermissionDenied);
    if (!is_accepted) return call_.response.send_error(reply.error());
    call_.client->record_write_right(get_chronicle_name(call_.source));
    call_.connection.set_body_paused(false);
    handler_ = create_handler_();
    handler_->handle_body(std::exchange(received_bytes_, {}));
    if (is_body_finished_ && !call_.response.has_started()) handler_->finish_body();
  }

  Call& call_;
  std::function<std::unique_ptr<RequestHandler>()> create_handler_;
  std::string received_bytes_;  // They arrived before the pause took effect.
  bool is_body_finished_ = false;
  std::unique_ptr<RequestHandler> handler_;
};

}  // namespace

std::unique_ptr<RequestHandler> require_write_right(Call& call, Duration timeout,
                                                    std::function<std::unique_ptr<RequestHandler>()> create_handler) {
  if (call.client->has_verified_write_right(get_chronicle_name(call.source))) return create_handler();
  return std::make_unique<WriteGuard>(call, timeout, std::move(create_handler));
}

}  // namespace storylog::http
