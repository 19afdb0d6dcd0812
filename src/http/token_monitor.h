#pragma once

#include <functional>
#include <optional>

#include "http/route.h"
#include "runtime/periodic_timer.h"

namespace storylog::http {

// Notices that the token of a running response has expired or been revoked. The response's reader does not while it
// returns what it has already fetched. An idle response causes no request.
class TokenMonitor {
 public:
  // `on_refused` runs at most once, from the event loop, and only while the call lasts.
  TokenMonitor(Call& call, std::function<void(const Error&)> on_refused);

  // Call it whenever the response gets more content.
  void record_output() { has_new_output_ = true; }
  void stop_checks() { on_refused_ = {}; }

 private:
  void check_token();

  Call& call_;
  std::function<void(const Error&)> on_refused_;
  std::optional<PeriodicTimer> timer_;  // Absent in a cluster without tokens.
  bool has_new_output_ = false;
  bool is_checking_ = false;
  CallbackScope scope_;
};

}  // namespace storylog::http
