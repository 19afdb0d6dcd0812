#include "coordinator/stories/lookup_service.h"

#include <algorithm>
#include <functional>
#include <memory>

#include "coordinator/stories/story_layout.h"
#include "coordinator/stories/story_record.h"
#include "core/coverage.h"
#include "core/names.h"
#include "metadata/deleted_path.h"
#include "metadata/id_holders.h"
#include "metadata/keys.h"
#include "metadata/partition_route.h"
#include "metadata/unknown_time.h"
#include "runtime/post_result.h"
#include "schema/protocol/route_messages.h"

namespace storylog {
namespace {

constexpr size_t kMaxCreationWaiterCount = 32'768;
constexpr size_t kMaxPathReadCount = 256;
// A busy etcd member can delay a watch by seconds. The lookup of a new story then reads its record instead.
constexpr Duration kLaggingCacheTimeout = 50ms;

StoryStatus make_story_status(StoryId story, const std::optional<StoryRecord>& record,
                              const RunningTime& running_time) {
  if (!record) return {.story = story, .is_deleted = true};
  return {.story = story,
          .expired_through = record->expired_through,
          .retention = record->retention,
          .legacy_end = running_time.legacy_end};
}

Error make_overload_error() {
  return make_error(ErrorCode::kOverloaded, "the coordinator has {} pending story lookups", kMaxPathReadCount);
}

bool has_retention(const StoryRecord* record) { return record != nullptr && record->retention; }

// Each overload returns the cached record whose `expired_through` the reply shows to a reader, or null.
const StoryRecord* find_read_story(const StoryCache& stories, const ResolveStoryRequest& request) {
  return request.creates_if_missing ? nullptr : stories.find_story(request.path);
}

const StoryRecord* find_read_story(const StoryCache& stories, const GetStoryRequest& request) {
  return stories.find_story(request.story);
}

// Each overload returns whether the caller uses an `expired_through` that advances with time.
template <typename Request>
bool reports_expiry(const StoryCache& stories, const Request& request) {
  return has_retention(find_read_story(stories, request));
}

bool reports_expiry(const StoryCache& stories, const GetStoryStatusesRequest& request) {
  return std::ranges::any_of(request.stories, [&](StoryId story) { return has_retention(stories.find_story(story)); });
}

}  // namespace

template <typename Request>
void LookupService::register_confirmed_handler(
    void (LookupService::*handler)(const Request&, const Responder<typename Request::Reply>&)) {
  context_.node.server.register_handler<Request>([this, handler](const Request& request,
                                                                 const Responder<typename Request::Reply>& responder) {
    using Freshness = CacheConfirmer::Freshness;
    const Freshness freshness = reports_expiry(context_.stories, request) ? Freshness::kCurrent : Freshness::kRecent;
    context_.confirmer.wait_for_confirmation(freshness, [=, this] { (this->*handler)(request, responder); });
  });
}

LookupService::LookupService(CoordinatorContext& context, StoryDriver& driver)
    : context_(context),
      driver_(driver),
      creation_barrier_(context.node.runtime, context.node.metadata, context.stories.get_records(),
                        kLaggingCacheTimeout) {
  RpcServer& server = context.node.server;
  context.confirmer.start_confirmations();
  register_confirmed_handler(&LookupService::resolve_story);
  server.register_handler<DelegateCreationRequest>(std::bind_front(&LookupService::create_delegated_story, this));
  register_confirmed_handler(&LookupService::get_story);
  register_confirmed_handler(&LookupService::get_story_statuses);
  server.register_handler<ListStoryRecordsRequest>(std::bind_front(&LookupService::list_story_records, this));
  server.register_handler<GetRouteRequest>(
      [this](const GetRouteRequest& request, const Responder<PartitionRoute>& responder) {
        responder.send_result(get_route(request.partition));
      });
  server.register_handler<ListMergersRequest>([this](ListMergersRequest, const Responder<ListMergersReply>& responder) {
    responder.send_reply(list_mergers());
  });
  server.register_handler<ReadIdsRequest>(std::bind_front(&LookupService::relay_id_lookup, this));
}

void LookupService::resolve_story(const ResolveStoryRequest& request, const Responder<ResolveStoryReply>& responder) {
  if (auto valid = validate_resolved_path(request.path); !valid) return responder.send_error(valid.error());
  const StoryRecord* cached = context_.stories.find_story(request.path);
  const bool is_expected = cached != nullptr && cached->story.id == request.expected_story;
  if (cached != nullptr &&
      (is_expected ? cached->state != StoryState::kCreating : !request.expected_story && is_active(*cached))) {
    return responder.send_result(make_resolve_reply(request, *cached));
  }
  if (request.creates_if_missing && !request.expected_story) return create_story(request, responder);
  if (cached == nullptr) return resolve_uncached_story(request, responder);
  if (cached->state == StoryState::kCreating && (is_expected || !request.expected_story)) {
    return driver_.delegate_or_create_story({request.path}, make_resolve_sender(request, responder));
  }
  driver_.read_story(request.path, StoryDriver::Wait::kUntilCreated, make_resolve_sender(request, responder));
}

void LookupService::report_missing_story(const ResolveStoryRequest& request,
                                         const Responder<ResolveStoryReply>& responder) {
  if (!request.reports_lost_story || context_.node.unknown_ranges.empty())
    return responder.send_error(make_missing_story_error(request.path, nullptr));
  if (pending_path_read_count_ >= kMaxPathReadCount) return responder.send_error(make_overload_error());
  ++pending_path_read_count_;
  const auto on_read = [=, this](const Result<StoredRecord<UnknownTimeRecord>>& stored) {
    --pending_path_read_count_;
    if (!stored) return responder.send_error(stored.error());
    if (!stored->record || stored->record->allows_claims(get_chronicle_name(request.path)))
      return responder.send_error(make_missing_story_error(request.path, nullptr));
    responder.send_error(make_error(ErrorCode::kDataLoss, "a recovery may have lost story {:?}", request.path));
  };
  read_record<UnknownTimeRecord>(context_.node.metadata, kUnknownTimeKey, on_read);
}

void LookupService::resolve_uncached_story(const ResolveStoryRequest& request,
                                           const Responder<ResolveStoryReply>& responder) {
  creation_barrier_.wait_for_creations([=, this](const Result<bool>& is_cache_current) {
    if (!is_cache_current) return responder.send_error(is_cache_current.error());
    if (context_.stories.find_story(request.path) != nullptr) return resolve_story(request, responder);
    if (*is_cache_current && !context_.stories.may_be_retired(request.path))
      return report_missing_story(request, responder);
    driver_.read_story(request.path, StoryDriver::Wait::kUntilCreated, [=, this](const Result<StoryRecord>& record) {
      const bool is_missing = !record && record.error().code == ErrorCode::kNotFound;
      is_missing ? report_missing_story(request, responder) : make_resolve_sender(request, responder)(record);
    });
  });
}

Callback<StoryRecord> LookupService::make_resolve_sender(const ResolveStoryRequest& request,
                                                         const Responder<ResolveStoryReply>& responder) {
  return [this, request, responder](const Result<StoryRecord>& record) {
    responder.send_result(record ? make_resolve_reply(request, *record) : record.error());
  };
}

// Thousands of writers ask for a new campaign's story at once, and share one creation.
void LookupService::create_story(const ResolveStoryRequest& request, const Responder<ResolveStoryReply>& responder) {
  const std::string& path = request.path;
  const auto pending = creations_.get_requests().find(path);
  if (pending != creations_.get_requests().end() && pending->second.callbacks.size() >= kMaxCreationWaiterCount) {
    return responder.send_error(make_error(ErrorCode::kOverloaded, "{} requests wait for the creation of story {:?}",
                                           kMaxCreationWaiterCount, path));
  }
  const auto create = [this, path,
                       supplies_timestamps = request.supplies_timestamps](const Callback<ResolveStoryReply>& callback) {
    driver_.delegate_or_create_story({path, supplies_timestamps}, [=, this](const Result<StoryRecord>& record) {
      callback(record ? make_resolve_reply({path, true}, *record) : record.error());
    });
  };
  creations_.join_request(path, create, std::bind_front(&Responder<ResolveStoryReply>::send_result, responder));
}

void LookupService::create_delegated_story(const DelegateCreationRequest& request,
                                           const Responder<DelegateCreationReply>& responder) {
  if (auto valid = validate_resolved_path(request.path); !valid) return responder.send_error(valid.error());
  // A retired story is not cached, and no cache adopts a record without a revision.
  const auto send_cached_record = [this, responder, key = make_story_key(request.path)](const StoryRecord& record) {
    const StoredRecord<StoryRecord> stored = context_.stories.get_records().get_stored_record(key);
    responder.send_reply({stored.record.value_or(record), stored.revision});
  };
  const StoryRecord* cached = context_.stories.find_story(request.path);
  if (!request.settings && cached != nullptr && cached->state != StoryState::kCreating)
    return send_cached_record(*cached);
  driver_.create_story_locally(request, [=](const Result<StoryRecord>& record) {
    record ? send_cached_record(*record) : responder.send_error(record.error());
  });
}

Result<ResolveStoryReply> LookupService::make_resolve_reply(const ResolveStoryRequest& request,
                                                            const StoryRecord& record) {
  if (!is_active(record) || (request.expected_story && request.expected_story != record.story.id)) {
    if (request.creates_if_missing && !request.expected_story) return make_missing_story_error(request.path, &record);
    Error error = make_error(ErrorCode::kExpired, "story {:?} was deleted", request.path);
    if (request.expected_story) return error;
    for (const TimeRange& range : list_ranges_after_deletion(record, context_.node.unknown_ranges))
      error.lost_ranges.push_back({request.path, range.start, range.end});
    return error;
  }
  ResolveStoryReply reply{.layout = make_story_layout(context_, record),
                          .cluster_time = context_.node.clock.get_time()};
  for (const NodeStatus& coordinator : context_.cluster.get_coordinators()) {
    if (coordinator.is_live) reply.coordinators.push_back(coordinator.node.address);
  }
  return reply;
}

void LookupService::find_story(StoryId story, bool bypasses_cache, const StoryCallback& callback) {
  const auto report_record = [=, this](Result<StoryRecord> record) {
    if (!record) return callback(record.error());
    record->expired_through = context_.confirmer.get_expired_through(*record);
    // The tombstone may wait for a supplied timestamp. Handoffs finish first, because a merger ends the story's shards.
    const bool is_deleted =
        record->story.id != story || (record->state >= StoryState::kDeleting && record->handoffs.empty());
    callback(is_deleted ? std::nullopt : std::optional(*record));
  };
  const auto read_story = [=, this](const std::string& path) {
    driver_.read_story(path, StoryDriver::Wait::kUntilCreated, report_record);
  };
  const StoryRecord* cached = context_.stories.find_story(story);
  if (cached != nullptr && cached->state != StoryState::kCreating) {
    return bypasses_cache ? read_story(cached->story.path) : report_record(*cached);
  }
  if (!bypasses_cache && context_.stories.has_observed_retirement(story)) return callback(std::optional<StoryRecord>());
  if (pending_path_read_count_ >= kMaxPathReadCount)
    return post_result(context_.node.runtime, callback, make_overload_error());
  if (!bypasses_cache) STORYLOG_COVER("coordinator.story_id_cache_miss");
  ++pending_path_read_count_;
  const auto on_checked = [=, this](const Result<bool>& is_retired) {
    --pending_path_read_count_;
    if (is_retired && *is_retired) return callback(std::optional<StoryRecord>());
    callback(is_retired ? make_error(ErrorCode::kNotFound, "no story has the id {}", story) : is_retired.error());
  };
  const auto on_read = [=, this](const Result<StoredRecord<StoryPathRecord>>& stored) {
    if (stored && !stored->record) return check_story_retired(context_.node.metadata, story, on_checked);
    --pending_path_read_count_;
    stored ? read_story(stored->record->path) : report_record(stored.error());
  };
  read_record<StoryPathRecord>(context_.node.metadata, make_story_path_key(story), on_read);
}

void LookupService::get_story(const GetStoryRequest& request, const Responder<GetStoryReply>& responder) {
  find_story(request.story, false, [=, this](const Result<std::optional<StoryRecord>>& record) {
    if (!record) return responder.send_error(record.error());
    GetStoryReply reply{.status = make_story_status(request.story, *record, context_.confirmer.get_running_time()),
                        .is_unconfirmed = !context_.confirmer.is_confirmed()};
    if (*record && (*record)->state < StoryState::kDeleting) reply.layout = make_story_layout(context_, **record);
    responder.send_reply(reply);
  });
}

void LookupService::get_story_statuses(const GetStoryStatusesRequest& request,
                                       const Responder<GetStoryStatusesReply>& responder) {
  if (request.stories.size() > GetStoryStatusesRequest::kMaxStoryCount) {
    return responder.send_error(make_error(ErrorCode::kInvalidArgument, "the request names {} stories; the limit is {}",
                                           request.stories.size(), GetStoryStatusesRequest::kMaxStoryCount));
  }
  if (request.stories.empty()) return responder.send_reply({});
  const auto reply = std::make_shared<GetStoryStatusesReply>();
  reply->is_confirmed = request.bypasses_cache || context_.confirmer.is_confirmed();
  const auto pending_count = std::make_shared<size_t>(request.stories.size());
  for (const StoryId story : request.stories) {
    find_story(story, request.bypasses_cache, [=, this](const Result<std::optional<StoryRecord>>& record) {
      if (record) reply->statuses.push_back(make_story_status(story, *record, context_.confirmer.get_running_time()));
      if (--*pending_count > 0) return;
      responder.send_reply(*reply);
    });
  }
}

void LookupService::list_story_records(const ListStoryRecordsRequest& request,
                                       const Responder<ListStoryRecordsReply>& responder) {
  const std::string_view chronicle = get_chronicle_name(request.path);
  if (auto valid = validate_name("chronicle name", chronicle); !valid) return responder.send_error(valid.error());
  if (pending_path_read_count_ >= kMaxPathReadCount) return responder.send_error(make_overload_error());
  ++pending_path_read_count_;
  const auto send_reply = [this, request, responder](Result<std::vector<StoryRecord>> records) {
    --pending_path_read_count_;
    if (!records) return responder.send_error(records.error());
    ListStoryRecordsReply reply{.unknown_ranges = context_.node.unknown_ranges};
    uint64_t size_bytes = 0;
    for (StoryRecord& record : *records) {
      // The registry's record stands for the retired stories.
      const bool is_registry = is_registry_path(record.story.path);
      if (is_registry ? get_retired_through(record) == Timestamp() : record.story.path <= request.start_after) continue;
      reply.has_more = request.page_bytes > 0 && size_bytes > request.page_bytes;
      if (reply.has_more) break;
      record.shards.clear();
      record.handoffs.clear();
      if (!is_registry) size_bytes += serialize(record).size();
      reply.records.push_back(std::move(record));
    }
    responder.send_reply(reply);
  };
  list_records<StoryRecord>(context_.node.metadata, make_story_key(chronicle) + "/", send_reply);
}

Result<PartitionRoute> LookupService::get_route(PartitionId partition) const {
  const auto& partitions = context_.cluster.get_view().partitions;
  const auto entry = partitions.find(partition);
  if (entry == partitions.end()) return make_error(ErrorCode::kUnavailable, "partition {} is not known yet", partition);
  return make_partition_route(entry->second, context_.node.runtime.get_cluster_id());
}

// For a keeper that reaches no merger.
void LookupService::relay_id_lookup(const ReadIdsRequest& request, const Responder<IdSearchResult>& responder) {
  constexpr size_t kMaxRelayedCount = 256;
  if (relayed_count_ >= kMaxRelayedCount)
    return responder.send_error(make_error(ErrorCode::kOverloaded, "{} id lookups are being relayed", relayed_count_));
  const std::vector<NodeEndpoint> holders = rank_id_holders(request.search.slice, context_.cluster.get_mergers());
  if (holders.empty()) return responder.send_error({ErrorCode::kUnavailable, "no merger is known to be live"});
  ++relayed_count_;
  context_.session.get_rpc_client().call(holders.front().address, request, kIdRequestTimeout,
                                         [this, responder](const Result<IdSearchResult>& result) {
                                           --relayed_count_;
                                           responder.send_result(result);
                                         });
}

ListMergersReply LookupService::list_mergers() {
  ListMergersReply reply{.mergers = context_.cluster.get_announced_mergers()};
  reply.failure_domain = context_.cluster.get_merger_failure_domain();
  for (const auto& [id, partition] : context_.cluster.get_view().partitions) reply.partitions.push_back(id);
  return reply;
}

}  // namespace storylog
