#include "http/token_monitor.h"

#include "schema/protocol/time_messages.h"

namespace storylog::http {
namespace {

constexpr Duration kCheckInterval = 500ms;

}  // namespace

TokenMonitor::TokenMonitor(Call& call, std::function<void(const Error&)> on_refused)
    : call_(call), on_refused_(std::move(on_refused)) {
  if (!call.client->get_token().empty())
    timer_.emplace(call.get_session().get_runtime(), kCheckInterval, [this] { check_token(); });
}

void TokenMonitor::check_token() {
  if (!on_refused_ || is_checking_ || !call_.response.has_started()) return;
  if (!std::exchange(has_new_output_, false) && call_.response.get_queued_bytes() == 0) return;
  is_checking_ = true;
  const auto on_reply = [this](const Result<GetTimeReply>& reply) {
    is_checking_ = false;
    if (!reply && reply.error().code == ErrorCode::kUnauthenticated && on_refused_)
      std::exchange(on_refused_, {})(reply.error());
  };
  call_.get_session().call_coordinator(GetTimeRequest{}, kDefaultTimeout, scope_.bind(on_reply));
}

}  // namespace storylog::http
