#pragma once

#include <map>
#include <string>

#include "coordinator/coordinator_context.h"
#include "runtime/request_coalescer.h"
#include "runtime/silence_timeout.h"
#include "schema/clock_messages.h"
#include "schema/creation_messages.h"

namespace storylog {

// Leaves the creation of a chronicle's stories to one coordinator, its creator. A new story's writers and readers ask
// all coordinators at once, which would otherwise repeat each other's steps and make each other's batches fail.
//
// A bounded number of a chronicle's requests are in flight, and the others wait here. So a burst does not overload the
// creator, and the next creator repeats little work if the first one was only slow.
//
// Any coordinator may create any story.
class CreationDelegator {
 public:
  explicit CreationDelegator(CoordinatorContext& context) : context_(context) {}

  // Returns whether the creator of the story is another coordinator.
  bool should_delegate(std::string_view path) { return find_creator(path).name != context_.node.self.name; }
  // Runs `on_finished` once the creator's record is in the story cache, or with the error of the delegation.
  void delegate_creation(const DelegateCreationRequest& request, Callback<void> on_finished);
  // After any other error of a delegation, the caller creates the story itself.
  static bool is_refusal(const Error& error) {
    return error.code == ErrorCode::kQuotaExceeded || error.code == ErrorCode::kOverloaded;
  }

 private:
  struct Delegation {
    DelegateCreationRequest request;
    Callback<void> callback;
  };
  struct Creator {
    std::map<uint64_t, Delegation> pending_delegations;  // By request number.
    bool is_probing = false;
    SilenceTimeout probe_timeout{150ms};
    MonotonicTime reply_time;  // Of the last successful delegation.
    MonotonicTime excluded_until;
  };

  const NodeRecord& find_creator(std::string_view path);
  void send_request(const DelegateCreationRequest& request, const Callback<void>& callback);
  void handle_reply(Creator& creator, uint64_t request_number, MonotonicTime send_time,
                    const Result<DelegateCreationReply>& reply);
  // Probes the creator at `address` for as long as it has pending requests.
  void schedule_probe(const Address& address);

  CoordinatorContext& context_;
  std::map<std::string, RequestCoalescer<std::string, void>> queues_;  // By chronicle or registry, then by path.
  std::map<Address, Creator> creators_;
  uint64_t last_request_number_ = 0;
  CallbackScope scope_;
};

}  // namespace storylog
