#include "keeper/story_state_service.h"

#include <algorithm>

#include "client/session.h"
#include "core/coverage.h"
#include "metadata/keys.h"
#include "metadata/records.h"
#include "metadata/retention.h"
#include "metadata/retired_stories.h"
#include "schema/protocol/route_messages.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxPendingCount = 4096;
// The coordinators may be overloaded, so they are asked only if the metadata store has not answered by then.
constexpr Duration kCoordinatorDelay = 100ms;
constexpr Duration kCoordinatorTimeout = 1s;
// From the arrival of a request that has only an unconfirmed reply. The client is then told to keep waiting, before
// its call times out.
constexpr Duration kUnconfirmedReplyTimeout = 1700ms;
constexpr Duration kStoreFailureLifetime = 5s;

Error make_not_found_error(const GetStoryStateRequest& request) {
  return make_error(ErrorCode::kNotFound, "no story {:?} has had the id {}", request.path, request.story);
}

size_t add_key(std::vector<std::string>& keys, std::string key) {
  const auto index = static_cast<size_t>(std::ranges::find(keys, key) - keys.begin());
  if (index == keys.size()) keys.push_back(std::move(key));
  return index;
}

template <typename Record>
Result<Record> decode_or_default(const std::optional<KeyValue>& entry) {
  return entry ? decode_record<Record>(entry->key, entry->value) : Record();
}

// The three entries are of one revision, as apply_retention requires. Returns kUnavailable if only a coordinator can
// answer.
Result<GetStoryStateReply> make_state_reply(const GetStoryStateRequest& request,
                                            const std::optional<KeyValue>& time_entry,
                                            const std::optional<KeyValue>& story_entry,
                                            const std::optional<KeyValue>& path_entry) {
  const Result<StoryRecord> record = decode_or_default<StoryRecord>(story_entry);
  if (!record) return record.error();
  if (!story_entry || record->story.id != request.story) {
    const Result<StoryPathRecord> path = decode_or_default<StoryPathRecord>(path_entry);
    if (!path) return path.error();
    if (path->path != request.path) return make_not_found_error(request);
    return GetStoryStateReply{.is_deleted = true};
  }
  if (record->state >= StoryState::kDeleting) return GetStoryStateReply{.is_deleted = true};
  const Result<RunningTime> running_time = decode_or_default<RunningTime>(time_entry);
  if (!running_time) return running_time.error();
  const Timestamp expired_through = apply_retention(*record, *running_time);
  // A recovery could lose the new retention, until a later running time shows that the mirrors have it.
  if (expired_through > record->expired_through && running_time->end <= record->retention_changed_at)
    return make_error(ErrorCode::kUnavailable, "the retention of story {:?} may not be mirrored yet", request.path);
  return GetStoryStateReply{.expired_through = expired_through, .retention = record->retention};
}

}  // namespace

StoryStateService::StoryStateService(RpcServer& server, MetadataStore& metadata, Session& session)
    : metadata_(metadata), session_(session) {
  server.register_handler<GetStoryStateRequest>(std::bind_front(&StoryStateService::handle_request, this));
}

void StoryStateService::handle_request(GetStoryStateRequest request, Responder<GetStoryStateReply> responder) {
  if (auto valid = validate_resolved_path(request.path); !valid) return responder.send_error(valid.error());
  if (pending_count_ >= kMaxPendingCount)
    return responder.send_error(
        make_error(ErrorCode::kOverloaded, "the keeper has {} pending lookups", pending_count_));
  ++pending_count_;
  const auto lookup =
      std::make_shared<Lookup>(Lookup{std::move(request), std::move(responder), session_.get_runtime().create_timer(),
                                      session_.get_runtime().get_monotonic_time()});
  lookup->timer->start(kCoordinatorDelay,
                       scope_.bind([this, owner = std::weak_ptr(lookup)] { ask_coordinator(owner.lock()); }));
  while (!queue_.empty() && queue_.front()->is_answered) queue_.pop_front();
  queue_.push_back(lookup);
  if (!is_reading_) start_store_read();
}

void StoryStateService::start_store_read() {
  struct Reader {
    SharedLookup lookup;
    size_t story_key_index;
    size_t path_key_index;
  };
  std::vector<Reader> readers;
  std::vector<std::string> keys{kAppliedRunningTimeKey};
  for (; !queue_.empty() && keys.size() + 2 <= Transaction::kMaxOperationCount; queue_.pop_front()) {
    const SharedLookup& lookup = queue_.front();
    if (lookup->is_answered) continue;
    readers.push_back({lookup, add_key(keys, make_story_key(lookup->request.path)),
                       add_key(keys, make_story_path_key(lookup->request.story))});
  }
  is_reading_ = !readers.empty();
  if (!is_reading_) return;
  metadata_.get_keys(keys, scope_.bind([this, readers = std::move(readers)](const Result<KeyLookups>& entries) {
    store_down_until_ =
        entries ? MonotonicTime::min() : session_.get_runtime().get_monotonic_time() + kStoreFailureLifetime;
    for (const auto& [lookup, story_key_index, path_key_index] : readers) {
      const Result<GetStoryStateReply> reply =
          entries ? make_state_reply(lookup->request, entries->front(), entries->at(story_key_index),
                                     entries->at(path_key_index))
                  : entries.error();
      if (reply) {
        finish_lookup(*lookup, reply);
      } else if (reply.error().code == ErrorCode::kNotFound) {
        check_retirement(lookup);
      } else if (!entries || reply.error().code != ErrorCode::kUnavailable) {
        handle_store_failure(lookup);
      }
    }
    start_store_read();
  }));
}

void StoryStateService::check_retirement(const SharedLookup& lookup) {
  check_story_retired(metadata_, lookup->request.story, scope_.bind([this, lookup](const Result<bool>& is_retired) {
    if (is_retired && *is_retired) return finish_lookup(*lookup, GetStoryStateReply{.is_deleted = true});
    if (is_retired) return finish_lookup(*lookup, make_not_found_error(lookup->request));
    handle_store_failure(lookup);
  }));
}

void StoryStateService::handle_store_failure(const SharedLookup& lookup) {
  lookup->has_store_failed = true;
  if (lookup->unconfirmed_reply) return finish_lookup(*lookup, *lookup->unconfirmed_reply);
  if (!lookup->timer->is_pending()) return;
  lookup->timer->cancel();
  ask_coordinator(lookup);
}

void StoryStateService::ask_coordinator(const SharedLookup& lookup) {
  const auto on_reply = [this, lookup](const Result<GetStoryReply>& reply) {
    if (!reply) {
      const bool is_slow = is_retryable(reply.error().code) && session_.is_connected_to_coordinator();
      return finish_lookup(*lookup,
                           Error{is_slow ? ErrorCode::kOverloaded : reply.error().code, reply.error().message});
    }
    relay_reply(lookup, *reply);
  };
  session_.call_coordinator(GetStoryRequest{lookup->request.story}, kCoordinatorTimeout, scope_.bind(on_reply));
}

void StoryStateService::relay_reply(const SharedLookup& lookup, const GetStoryReply& reply) {
  if (lookup->is_answered) return;
  STORYLOG_COVER("keeper.story_state_from_coordinator");
  if (!reply.layout) return finish_lookup(*lookup, GetStoryStateReply{.is_deleted = true});
  // The caller's rights were checked for the path.
  if (reply.layout->story.path != lookup->request.path)
    return finish_lookup(*lookup, make_not_found_error(lookup->request));
  const GetStoryStateReply state{.expired_through = reply.layout->expired_through,
                                 .retention = reply.layout->retention};
  // While the store is down no coordinator is confirmed, and its cache is still newer than the client's.
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  const bool is_store_down = lookup->has_store_failed || now < store_down_until_;
  if (!reply.is_unconfirmed || is_store_down) return finish_lookup(*lookup, state);
  lookup->unconfirmed_reply = state;
  lookup->timer->start(std::max<Duration>(lookup->arrival_time + kUnconfirmedReplyTimeout - now, 0s),
                       scope_.bind([this, owner = std::weak_ptr(lookup)] {
                         finish_lookup(*owner.lock(), Error{ErrorCode::kOverloaded,
                                                            "etcd is slow, and the coordinator is cut off from it"});
                       }));
}

void StoryStateService::finish_lookup(Lookup& lookup, const Result<GetStoryStateReply>& reply) {
  if (std::exchange(lookup.is_answered, true)) return;
  --pending_count_;
  lookup.timer->cancel();
  lookup.responder.send_result(reply);
}

}  // namespace storylog::keeper
