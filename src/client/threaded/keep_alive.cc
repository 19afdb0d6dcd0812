#include "client/threaded/keep_alive.h"

#include <atomic>
#include <limits>
#include <map>
#include <tuple>

#include "client/claims/lease_renewer.h"
#include "client/threaded/client_thread.h"
#include "storylog/client.h"

namespace storylog {
namespace {

// The first result counts. Thread-safe.
class RenewalOutcome {
 public:
  void set_result(Result<void> result) {
    if (!has_result_.exchange(true)) completion_.set_value(std::move(result));
  }
  Completion<Result<void>>& get_completion() { return completion_; }

 private:
  std::atomic<bool> has_result_ = false;
  Completion<Result<void>> completion_;
};

// By the story's path, the claim's id and the generation.
using RenewerMap = std::multimap<std::tuple<std::string, std::string, uint64_t>, LeaseRenewer*>;

// The renewers share the map, because a closing loop may destroy this object before them.
struct RenewerRegistry {
  explicit RenewerRegistry(Session& /*session*/) {}
  std::shared_ptr<RenewerMap> renewers = std::make_shared<RenewerMap>();
};

std::shared_ptr<RenewerMap> get_renewers(client::ClientLoop& loop) {
  // allocate_object_id never returns it, and spool_buffer.cc uses 0.
  constexpr uint64_t kRegistryObjectId = std::numeric_limits<uint64_t>::max();
  return loop.get_or_create_object<RenewerRegistry>(kRegistryObjectId).renewers;
}

// Lives on the client's loop, which destroys it when the client is closed.
class ObservedRenewer {
 public:
  ObservedRenewer(Session& session, const std::string& story_path, const ClaimHolder& holder,
                  std::shared_ptr<RenewalOutcome> outcome, std::shared_ptr<RenewerMap> renewers, Duration start_delay)
      : outcome_(std::move(outcome)),
        renewer_(
            session, story_path, holder, [this](Result<void> result) { outcome_->set_result(std::move(result)); },
            start_delay),
        renewers_(std::move(renewers)),
        entry_(renewers_->emplace(std::tuple(story_path, holder.operation_id, holder.generation), &renewer_)) {}
  ~ObservedRenewer() {
    renewers_->erase(entry_);
    outcome_->set_result({});
  }

 private:
  const std::shared_ptr<RenewalOutcome> outcome_;
  LeaseRenewer renewer_;
  const std::shared_ptr<RenewerMap> renewers_;
  const RenewerMap::iterator entry_;
};

}  // namespace

void client::restart_renewals(ClientLoop& loop, const std::string& story_path, const ClaimHolder& holder) {
  const auto [first, last] = get_renewers(loop)->equal_range({story_path, holder.operation_id, holder.generation});
  for (auto entry = first; entry != last; ++entry) entry->second->restart_renewals();
}

class KeepAliveState {
 public:
  KeepAliveState(std::shared_ptr<ClientThread> thread, std::string story_path, ClaimHolder holder)
      : thread_(std::move(thread)), object_id_(thread_->get_loop()->allocate_object_id()) {
    client::ClientLoop& loop = *thread_->get_loop();
    const Result<void> posted =
        loop.post_task([&loop, id = object_id_, story_path = std::move(story_path), holder = std::move(holder),
                        outcome = outcome_, call_time = std::chrono::steady_clock::now()] {
          loop.get_or_create_object<ObservedRenewer>(id, story_path, holder, outcome, get_renewers(loop),
                                                     std::chrono::steady_clock::now() - call_time);
        });
    if (!posted) outcome_->set_result(posted);
  }
  ~KeepAliveState() { stop_renewals(); }

  void stop_renewals() {
    if (!thread_->get_loop()->check_process()) return;
    thread_->get_loop()->release_object(object_id_);
    outcome_->set_result({});
  }

  Result<void> wait_for_end() {
    if (get_completion().is_ready()) return get_completion().get_value();
    if (auto allowed = thread_->check_can_block(); !allowed) return allowed;
    return thread_->wait_for_value(get_completion());
  }

  Completion<Result<void>>& get_completion() { return outcome_->get_completion(); }

 private:
  const std::shared_ptr<ClientThread> thread_;
  const uint64_t object_id_;
  const std::shared_ptr<RenewalOutcome> outcome_ = std::make_shared<RenewalOutcome>();
};

KeepAlive::KeepAlive(std::shared_ptr<KeepAliveState> state) : state_(std::move(state)) {}

void KeepAlive::stop() const { state_->stop_renewals(); }

Result<void> KeepAlive::wait() const { return state_->wait_for_end(); }

void KeepAlive::notify_when_ended(std::function<void(Result<void>)> callback) const {
  state_->get_completion().add_observer(std::move(callback));
}

KeepAlive Story::keep_alive(ClaimHolder holder, std::function<void(const Error&)> on_lost) const {
  KeepAlive renewals(std::make_shared<KeepAliveState>(thread_, paths_.front(), std::move(holder)));
  renewals.notify_when_ended([on_lost = std::move(on_lost)](const Result<void>& result) {
    if (!result && on_lost) on_lost(result.error());
  });
  return renewals;
}

}  // namespace storylog
