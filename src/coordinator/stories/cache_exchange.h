#pragma once

#include <functional>
#include <map>
#include <optional>

#include "client/session.h"
#include "coordinator/cluster/cluster_monitor.h"
#include "coordinator/stories/confirmation.h"
#include "coordinator/stories/story_cache.h"
#include "role/node_context.h"
#include "schema/story_cache_messages.h"

namespace storylog {

// Exchanges story records with the other coordinators.
//
// Invariant: another coordinator's confirmation is yielded only after the own cache has all records that it had, and
// none that it knew to be retired.
class CacheExchange {
 public:
  // Runs when a listing has ended. There is no confirmation if it has failed, or if the peer has none.
  using ListingHandler = std::function<void(const Address& peer, const std::optional<Confirmation>&)>;

  // The references must outlive this object.
  CacheExchange(const NodeContext& node, Session& session, ClusterMonitor& cluster, StoryCache& stories,
                ListingHandler on_listing)
      : node_(node), session_(session), cluster_(cluster), stories_(stories), on_listing_(std::move(on_listing)) {}

  // Lists the changed records of `peer`, unless such a listing is pending.
  void start_listing(const Address& peer);
  // Returns whether a listing from `peer` that began at or after `time` has ended.
  bool has_listed_since(const Address& peer, MonotonicTime time) const;
  // Returns one page for another coordinator, whose request arrived at `arrival_time`.
  ListStoryChangesReply make_changes_reply(const ListStoryChangesRequest& request, MonotonicTime arrival_time,
                                           const Confirmation& confirmation) const;

  // Sends the cached record of `path` to the other coordinators, whose watches may lag. Waits for the live ones.
  void announce_story(const std::string& path, const Task& on_done);
  void accept_announcement(const AnnounceStoryRequest& request, const Responder<EmptyReply>& responder);

  Result<void> check_generation(uint64_t metadata_generation) const;

 private:
  struct Peer {
    std::optional<MonotonicTime> pending_start_time;
    MonotonicTime finished_start_time = MonotonicTime::min();
  };
  // What the first page of a listing reports. It holds for the own cache once all pages have been applied.
  struct ListingResult {
    Revision revision;
    std::optional<Confirmation> confirmation;
  };

  Revision get_revision() const { return std::max(stories_.get_records().get_revision(), peer_revision_); }
  void request_page(const Address& peer, const ListStoryChangesRequest& request, std::optional<ListingResult> result);
  void remove_retired_stories(const ListStoryChangesRequest& request, const ListStoryChangesReply& reply);
  void finish_listing(const Address& peer, const ListingResult& result);

  const NodeContext& node_;
  Session& session_;
  ClusterMonitor& cluster_;
  StoryCache& stories_;
  const ListingHandler on_listing_;
  std::map<Address, Peer> peers_;
  Revision peer_revision_;  // Other coordinators have supplied every change through it.
  CallbackScope scope_;
};

}  // namespace storylog
