#include "coordinator/stories/cache_exchange.h"

#include <algorithm>

#include "metadata/keys.h"

namespace storylog {
namespace {

constexpr Duration kPeerTimeout = 1s;
constexpr size_t kMaxPageRecordCount = 500;
constexpr size_t kMaxExaminedRecordCount = 50'000;
constexpr size_t kMaxSortedChangeCount =
    8 * kMaxPageRecordCount;  // For more, one scan costs less than a sort per page.

void add_changed_entries(std::vector<const StoryCache::KeyedEntry*> entries, const std::string& start_key,
                         ListStoryChangesReply& reply) {
  std::erase_if(entries, [&](const auto* entry) { return entry->first < start_key; });
  std::ranges::sort(entries, {}, &StoryCache::KeyedEntry::first);
  if (entries.size() > kMaxPageRecordCount) {
    reply.next_key = entries[kMaxPageRecordCount]->first;
    entries.resize(kMaxPageRecordCount);
  }
  for (const auto* entry : entries) reply.versions.push_back({entry->second.record, entry->second.revision});
}

}  // namespace

void CacheExchange::start_listing(const Address& peer) {
  std::optional<MonotonicTime>& start_time = peers_[peer].pending_start_time;
  if (start_time) return;
  start_time = node_.runtime.get_monotonic_time();
  request_page(peer, {node_.metadata_generation, get_revision()}, std::nullopt);
}

bool CacheExchange::has_listed_since(const Address& peer, MonotonicTime time) const {
  const auto entry = peers_.find(peer);
  return entry != peers_.end() && entry->second.finished_start_time >= time;
}

void CacheExchange::request_page(const Address& peer, const ListStoryChangesRequest& request,
                                 std::optional<ListingResult> result) {
  const MonotonicTime send_time = node_.runtime.get_monotonic_time();
  const auto on_reply = [=, this](const Result<ListStoryChangesReply>& reply) mutable {
    if (!reply) return finish_listing(peer, {});
    for (const StoryVersion& version : reply->versions) stories_.observe_story(version.record, version.revision);
    if (reply->unchanged) remove_retired_stories(request, *reply);
    if (!result) {
      result = {reply->revision};
      if (reply->confirmation_age) result->confirmation = {send_time - *reply->confirmation_age, reply->running_time};
    }
    if (!reply->next_key) return finish_listing(peer, *result);
    request_page(peer, {request.metadata_generation, request.known_revision, *reply->next_key}, result);
  };
  session_.get_rpc_client().call(peer, request, kPeerTimeout, scope_.bind(on_reply));
}

void CacheExchange::remove_retired_stories(const ListStoryChangesRequest& request, const ListStoryChangesReply& reply) {
  std::vector<StoryId> listed_stories = reply.unchanged->stories;
  for (const StoryVersion& version : reply.versions) listed_stories.push_back(version.record.story.id);
  std::ranges::sort(listed_stories);
  std::vector<std::string> retired_keys;
  const auto& entries = stories_.get_records().get_entries();
  for (auto entry = entries.lower_bound(request.start_key); entry != entries.end(); ++entry) {
    if (reply.next_key && entry->first >= *reply.next_key) break;
    if (!std::ranges::binary_search(listed_stories, entry->second.record.story.id))
      retired_keys.push_back(entry->first);
  }
  for (const std::string& key : retired_keys) stories_.observe_retirement(key, reply.revision);
}

void CacheExchange::finish_listing(const Address& peer, const ListingResult& result) {
  Peer& state = peers_.at(peer);
  state.finished_start_time = std::exchange(state.pending_start_time, std::nullopt).value();
  peer_revision_ = std::max(peer_revision_, result.revision);
  on_listing_(peer, result.confirmation);
}

ListStoryChangesReply CacheExchange::make_changes_reply(const ListStoryChangesRequest& request,
                                                        MonotonicTime arrival_time,
                                                        const Confirmation& confirmation) const {
  ListStoryChangesReply reply{.revision = get_revision(), .running_time = confirmation.running_time};
  if (confirmation.start_time != MonotonicTime::min())
    reply.confirmation_age = std::max<Duration>(arrival_time - confirmation.start_time, 0s);
  if (reply.revision <= request.known_revision) return reply;
  if (stories_.has_retirement_after(request.known_revision)) {
    reply.unchanged.emplace();
  } else if (auto changed = stories_.list_changed_entries(request.known_revision, kMaxSortedChangeCount)) {
    add_changed_entries(std::move(*changed), request.start_key, reply);
    return reply;
  }
  const auto& entries = stories_.get_records().get_entries();
  size_t examined_count = 0;
  for (auto entry = entries.lower_bound(request.start_key); entry != entries.end(); ++entry) {
    if (reply.versions.size() == kMaxPageRecordCount || examined_count++ == kMaxExaminedRecordCount) {
      reply.next_key = entry->first;
      break;
    }
    const auto& [record, revision] = entry->second;
    if (revision > request.known_revision) {
      reply.versions.push_back({record, revision});
    } else if (reply.unchanged) {
      reply.unchanged->stories.push_back(record.story.id);
    }
  }
  return reply;
}

void CacheExchange::announce_story(const std::string& path, const Task& on_done) {
  const StoredRecord<StoryRecord> stored = stories_.get_records().get_stored_record(make_story_key(path));
  if (!stored.record) return on_done();
  const AnnounceStoryRequest request{node_.metadata_generation, {*stored.record, stored.revision}};
  const auto pending_count = std::make_shared<size_t>(1);
  const auto finish_call = [=] {
    if (--*pending_count == 0) on_done();
  };
  for (const NodeStatus& peer : cluster_.get_coordinators()) {
    if (peer.node.name == node_.self.name) continue;
    if (peer.is_live) ++*pending_count;
    session_.get_rpc_client().call(peer.node.address, request, kPeerTimeout,
                                   [finish_call, is_awaited = peer.is_live](const Result<EmptyReply>& /*reply*/) {
                                     if (is_awaited) finish_call();
                                   });
  }
  finish_call();
}

void CacheExchange::accept_announcement(const AnnounceStoryRequest& request, const Responder<EmptyReply>& responder) {
  if (auto valid = check_generation(request.metadata_generation); !valid) return responder.send_error(valid.error());
  stories_.observe_story(request.version.record, request.version.revision);
  responder.send_reply({});
}

// A coordinator that is cut off from etcd does not notice a recovery, after which revisions start over.
Result<void> CacheExchange::check_generation(uint64_t metadata_generation) const {
  if (metadata_generation == node_.metadata_generation) return {};
  return make_error(ErrorCode::kUnavailable, "metadata_generation={} differs from this coordinator's, which is {}",
                    metadata_generation, node_.metadata_generation);
}

}  // namespace storylog
