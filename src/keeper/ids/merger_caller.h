#pragma once

#include <map>
#include <memory>
#include <set>
#include <utility>
#include <variant>
#include <vector>

#include "client/session.h"
#include "metadata/id_holders.h"
#include "runtime/request_coalescer.h"

namespace storylog::keeper {

// Knows the live mergers, and sends a slice's requests to one that is likely to have its id files.
class MergerCaller {
 public:
  template <typename Request>
  using ReplyHandler = std::function<void(Result<typename Request::Reply>, SharedBytes)>;
  using Ranking = std::shared_ptr<const std::vector<NodeEndpoint>>;

  explicit MergerCaller(Session& session) : session_(session) {}

  // Returns the result of rank_id_holders, which is empty until a coordinator has listed the mergers.
  Ranking get_ranking(IdSlice slice);
  // Returns whether the result of the preceding get_ranking lacks a holder, because that is not listed as live.
  bool has_absent_holder(IdSlice slice) const { return slices_with_absent_holder_.contains(slice); }
  // Asks a coordinator for the mergers. `callback` may be empty.
  void refresh_mergers(Callback<void> callback);
  void refresh_outdated_mergers() {
    if (get_time() >= next_refresh_time_) refresh_mergers({});
  }
  // Makes call_merger avoid the merger for a while.
  void mark_failed(const std::string& merger_name);
  // Returns whether the live mergers do not answer this keeper, so that a coordinator must relay its lookups.
  bool needs_relay() const { return needs_relay_; }

  // Returns the first merger that has not failed recently: `preferred_name`, then the others by rank.
  std::optional<NodeEndpoint> select_merger(IdSlice slice, const std::string& preferred_name);
  // Makes one attempt, at the result of select_merger.
  template <typename Request>
  void call_merger(IdSlice slice, Request request, ReplyHandler<Request> callback,
                   const std::string& preferred_name = {}) {
    const auto send_request = [=, this, request = std::move(request), callback = std::move(callback)] {
      const std::optional<NodeEndpoint> merger = select_merger(slice, preferred_name);
      if (!merger) return callback(Error{ErrorCode::kUnavailable, "no merger is known to be live"}, {});
      if constexpr (std::is_same_v<Request, ReadIdsRequest>) {
        const auto on_relayed = [callback](Result<IdSearchResult> result) { callback(std::move(result), {}); };
        if (needs_relay_) return session_.call_coordinator(request, kIdRequestTimeout, scope_.bind(on_relayed));
      }
      const auto on_reply = [this, name = merger->name, callback](Result<typename Request::Reply> reply,
                                                                  SharedBytes attachment) {
        if (!reply) mark_failed(name);
        callback(std::move(reply), std::move(attachment));
      };
      session_.get_rpc_client().call(merger->address, request, kIdRequestTimeout, scope_.bind(on_reply));
    };
    if (!get_ranking(slice)->empty()) return send_request();
    refresh_mergers([send_request](const Result<void>& /*refreshed*/) { send_request(); });
  }

 private:
  MonotonicTime get_time() const { return session_.get_runtime().get_monotonic_time(); }
  // Sets `needs_relay_`, and repeats while that is true.
  void probe_mergers();

  Session& session_;
  std::vector<NodeStatus> mergers_;
  // Caches for `mergers_`.
  std::map<IdSlice, Ranking> rankings_;
  std::set<IdSlice> slices_with_absent_holder_;
  NodeHealth health_;
  bool is_probing_ = false;
  bool needs_relay_ = false;
  size_t minority_listing_count_ = 0;  // Consecutive ones in which most mergers are absent.
  MonotonicTime next_refresh_time_;
  RequestCoalescer<std::monostate, void> refreshes_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
