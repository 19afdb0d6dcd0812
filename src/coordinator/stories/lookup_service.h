#pragma once

#include <string>

#include "coordinator/stories/creation_barrier.h"
#include "coordinator/stories/story_driver.h"
#include "runtime/request_coalescer.h"
#include "schema/id_messages.h"

namespace storylog {

// Tells clients, keepers and mergers where stories and partitions are. Positive answers come from the caches, which
// CacheConfirmer keeps recent; a story is reported as missing or deleted only on the evidence of the store.
class LookupService {
 public:
  // Registers the handlers.
  LookupService(CoordinatorContext& context, StoryDriver& driver);

 private:
  // Yields nullopt for a story whose data may be discarded.
  using StoryCallback = Callback<std::optional<StoryRecord>>;

  // Registers a handler that runs after a confirmation of the cache that is recent enough for the request.
  template <typename Request>
  void register_confirmed_handler(void (LookupService::*handler)(const Request&,
                                                                 const Responder<typename Request::Reply>&));
  void resolve_story(const ResolveStoryRequest& request, const Responder<ResolveStoryReply>& responder);
  // Sends kNotFound, or kDataLoss if a recovery may have lost the story. Requires that the story is absent from etcd.
  void report_missing_story(const ResolveStoryRequest& request, const Responder<ResolveStoryReply>& responder);
  void resolve_uncached_story(const ResolveStoryRequest& request, const Responder<ResolveStoryReply>& responder);
  Callback<StoryRecord> make_resolve_sender(const ResolveStoryRequest& request,
                                            const Responder<ResolveStoryReply>& responder);
  void create_story(const ResolveStoryRequest& request, const Responder<ResolveStoryReply>& responder);
  void create_delegated_story(const DelegateCreationRequest& request,
                              const Responder<DelegateCreationReply>& responder);
  Result<ResolveStoryReply> make_resolve_reply(const ResolveStoryRequest& request, const StoryRecord& record);
  void get_story(const GetStoryRequest& request, const Responder<GetStoryReply>& responder);
  void get_story_statuses(const GetStoryStatusesRequest& request, const Responder<GetStoryStatusesReply>& responder);
  void list_story_records(const ListStoryRecordsRequest& request, const Responder<ListStoryRecordsReply>& responder);
  // The yielded `expired_through` is as of the last confirmation.
  // `callback` may run inside the call.
  void find_story(StoryId story, bool bypasses_cache, const StoryCallback& callback);
  Result<PartitionRoute> get_route(PartitionId partition) const;
  void relay_id_lookup(const ReadIdsRequest& request, const Responder<IdSearchResult>& responder);
  ListMergersReply list_mergers();

  CoordinatorContext& context_;
  size_t relayed_count_ = 0;
  StoryDriver& driver_;
  CreationBarrier creation_barrier_;
  RequestCoalescer<std::string, ResolveStoryReply> creations_;  // By path.
  size_t pending_path_read_count_ = 0;
};

}  // namespace storylog
