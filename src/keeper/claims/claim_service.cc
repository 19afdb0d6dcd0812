#include "keeper/claims/claim_service.h"

#include <algorithm>

#include "core/names.h"
#include "keeper/rejections.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxRememberedReplyCount = 262144;
constexpr size_t kMaxAttemptCount = 8;  // Of one waiting call.
constexpr size_t kMaxWaitingListingCount = 8192;
constexpr Duration kListingTimeout = 2s;
constexpr Duration kStoreMaintenanceInterval = 1s;
constexpr Duration kEmptyStoreLifetime = 1min;

size_t estimate_call_bytes(const ChangeClaimRequest& request) {
  const size_t filter_count = request.unchanged_kinds.size() + request.unchanged_run_ids.size();
  return 2 * kKiB + (request.payload ? request.payload->size() : 0) + filter_count * kMaxNameBytes;
}

Result<void> validate_request(const ChangeClaimRequest& request, Timestamp now) {
  if (request.nonce.empty() || request.nonce.size() > kMaxClaimNonceBytes || !is_valid_utf8(request.nonce))
    return make_error(ErrorCode::kInvalidArgument, "nonce must be text of 1 to {} bytes", kMaxClaimNonceBytes);
  if (request.deadline > now + kMaxClaimDeadlineLead) {
    return make_error(ErrorCode::kInvalidArgument, "deadline={} is more than {} after the keeper's time, {}",
                      request.deadline, kMaxClaimDeadlineLead, now);
  }
  return validate_claim_change(request);
}

}  // namespace

ClaimService::~ClaimService() { leader_.partition.keeper.claims.table_bytes -= table_bytes_; }

template <typename Reply>
ClaimService::Story* ClaimService::require_story(ShardId shard, const Responder<Reply>& responder) {
  const ShardRecord* record = leader_.proposer.find_shard(shard);
  if (record != nullptr && record->has_ended()) {
    leader_.proposer.reply_after_commit(responder, Reply{make_ended_rejection(*record)});
    return nullptr;
  }
  if (record == nullptr || leader_.partition.state.find_open_shard(shard) == nullptr) {
    send_rejection(responder, make_not_open_rejection(shard));
    return nullptr;
  }
  if (is_registry_path(record->story.path) || !record->shard.hash_range.contains(0)) {
    responder.send_error(make_error(ErrorCode::kInvalidArgument, "shard={} does not decide claims", shard));
    return nullptr;
  }
  if (!is_id_owner(record->shard)) {
    send_rejection(responder, make_unavailable_rejection("the shards of a release before 0.3.0 are not joined yet"));
    return nullptr;
  }
  return &open_story(shard);
}

ClaimService::Story& ClaimService::open_story(ShardId shard) {
  KeeperContext& keeper = leader_.partition.keeper;
  keeper.claims.coordinator_probe.continue_probing(/*is_leader=*/true);
  Story& story = stories_[shard];
  if (!story.store)
    story.store = std::make_unique<ClaimStore>(leader_, lease_clock_, shard, [this, shard] { resume_story(shard); });
  story.request_time = keeper.node.runtime.get_monotonic_time();
  return story;
}

void ClaimService::load_table(ShardId shard) {
  const ShardRecord* record = leader_.proposer.find_shard(shard);
  if (record == nullptr || !record->is_open()) return;
  if (!record->claims) return full_loads_.request_read_only_load(shard);
  std::ignore = open_story(shard).store->require_table(/*is_change=*/false);
}

void ClaimService::handle_request(ChangeClaimRequest request, Responder<ChangeClaimReply> responder) {
  if (PartitionRoute route = leader_.partition.log.get_route(); request.epoch != route.epoch) {
    std::string message = fmt::format("the request names epoch={} instead of {}", request.epoch, route.epoch);
    return send_rejection(responder, make_wrong_keeper_rejection(std::move(message), std::move(route)));
  }
  const Timestamp now = leader_.partition.log.advance_clock();
  if (const Result<void> valid = validate_request(request, now); !valid) return responder.send_error(valid.error());
  const ShardId shard = request.shard;
  CallKey key(shard, request.nonce);
  if (const auto reply = replies_.find(key); reply != replies_.end())
    return leader_.proposer.reply_after_commit(std::move(responder), reply->second);
  if (const auto waiting = waiting_calls_.find(key); waiting != waiting_calls_.end()) {
    auto& responders = waiting->second->responders;
    // The caller no longer waits for its oldest attempt.
    if (responders.size() == kMaxAttemptCount) responders.erase(responders.begin());
    return responders.push_back(std::move(responder));
  }
  Story* story = require_story(shard, responder);
  if (story == nullptr) return;
  if (std::optional<Rejection> rejection = admit_call(request, *story))
    return responder.send_reply({.rejection = std::move(rejection), .time = now});

  const std::string claim_id = request.claim_id;
  const Duration timeout = request.deadline - now;
  waiting_bytes_ += estimate_call_bytes(request);
  CallQueue& queue = story->queues[claim_id];
  const auto waiting = queue.emplace(queue.end());
  waiting->call = std::make_unique<ClaimCall>(leader_, *story->store, std::move(request),
                                              [this, shard, claim_id] { resume_queue(shard, claim_id); });
  waiting->responders.push_back(std::move(responder));
  waiting_calls_.emplace(key, &*waiting);
  if (queue.size() == 1) resume_queue(shard, claim_id);
  if (!waiting_calls_.contains(key)) return;
  waiting->deadline_timer = leader_.partition.keeper.node.runtime.create_timer();
  waiting->deadline_timer->start(timeout, [this, shard, claim_id, waiting] { expire_call(shard, claim_id, waiting); });
}

std::optional<Rejection> ClaimService::admit_call(const ChangeClaimRequest& request, const Story& story) {
  KeeperContext& keeper = leader_.partition.keeper;
  // The reply to an earlier attempt may have been forgotten.
  if (const Timestamp now = leader_.partition.log.advance_clock(); now > request.deadline)
    return make_unavailable_rejection(fmt::format("deadline={} has passed at {}", request.deadline, now));
  // Renewals keep half of each limit to themselves.
  const size_t divisor = request.action == ClaimAction::kRenew ? 1 : 2;
  if (waiting_bytes_ >= keeper.options.append_queue_bytes / divisor ||
      replies_.size() >= kMaxRememberedReplyCount / divisor)
    return make_overload_rejection("the partition has too many claim calls");
  ChronicleLimiter* limiter = keeper.quotas.find_limiter(story.store->get_shard().record.story.path);
  if (limiter == nullptr || request.action == ClaimAction::kRenew) return std::nullopt;
  std::optional<Rejection> rejection = limiter->admit_events(1, keeper.node.runtime.get_monotonic_time());
  if (rejection) leader_.load_meter.count_throttled_events(request.shard, 1);
  return rejection;
}

ClaimService::Story* ClaimService::find_open_story(ShardId shard) {
  const auto story = stories_.find(shard);
  return story != stories_.end() && story->second.store->is_open() ? &story->second : nullptr;
}

void ClaimService::resume_story(ShardId shard) {
  Story* story = find_open_story(shard);
  if (story == nullptr) return;
  for (auto queue = story->queues.begin(); queue != story->queues.end();)
    resume_queue(shard, std::string((queue++)->first));
  for (auto listing = story->listings.begin(); listing != story->listings.end();) try_finish_listing(*story, listing++);
}

void ClaimService::resume_queue(ShardId shard, const std::string& claim_id) {
  Story* story = find_open_story(shard);
  if (story == nullptr) return;
  const auto queue = story->queues.find(claim_id);
  for (CallQueue& calls = queue->second; !calls.empty();) {
    std::optional<ChangeClaimReply> reply = calls.front().call->advance_call();
    if (!reply) return;
    finish_call(calls, calls.begin(), std::move(*reply));
  }
  story->queues.erase(queue);
}

void ClaimService::expire_call(ShardId shard, const std::string& claim_id, CallQueue::iterator waiting) {
  Story* story = find_open_story(shard);
  if (story == nullptr) return;
  const auto queue = story->queues.find(claim_id);
  finish_call(queue->second, waiting, waiting->call->make_timeout_reply(queue->second.front().call->get_wait_cause()));
  resume_queue(shard, queue->first);
}

void ClaimService::finish_call(CallQueue& queue, CallQueue::iterator waiting, ChangeClaimReply reply) {
  const ChangeClaimRequest& request = waiting->call->get_request();
  for (const auto& responder : waiting->responders) leader_.proposer.reply_after_commit(responder, reply);
  CallKey key(request.shard, request.nonce);
  waiting_calls_.erase(key);
  waiting_bytes_ -= estimate_call_bytes(request);
  replies_by_deadline_.emplace(request.deadline, replies_.emplace(std::move(key), std::move(reply)).first);
  queue.erase(waiting);
}

void ClaimService::handle_request(ListClaimsRequest request, Responder<ListClaimsReply> responder) {
  if (request.claim_ids.size() > kMaxListedClaimCount || request.states.size() > 16) {
    return responder.send_error(make_error(ErrorCode::kInvalidArgument, "request has {} ids and {} states; too many",
                                           request.claim_ids.size(), request.states.size()));
  }
  Story* story = require_story(request.shard, responder);
  if (story == nullptr) return;
  if (story->listings.size() >= kMaxWaitingListingCount)
    return send_rejection(responder, make_overload_rejection("too many listings wait for the story's claims"));
  const auto listing = story->listings.emplace(story->listings.end());
  listing->request = std::move(request);
  listing->responder = std::move(responder);
  listing->deadline = story->request_time + kListingTimeout;
  try_finish_listing(*story, listing);
}

bool ClaimService::try_finish_listing(Story& story, std::list<WaitingListing>::iterator listing) {
  using Check = WaitingListing::Check;
  ClaimStore& store = *story.store;
  if (const Result<void> loaded = store.require_table(/*is_change=*/false); !loaded) {
    const bool is_lost = loaded.error().code == ErrorCode::kDataLoss;
    if (!is_lost && leader_.partition.keeper.node.runtime.get_monotonic_time() < listing->deadline) return false;
    is_lost ? listing->responder.send_error(loaded.error())
            : send_rejection(listing->responder, make_unavailable_rejection(loaded.error().message));
    story.listings.erase(listing);
    return true;
  }
  if (listing->cutoff == Check::kUnchecked && !store.get_table().get_entries().empty() &&
      store.may_have_expired(store.get_table().get_min_retention_start())) {
    listing->cutoff = Check::kRequested;
    store.refresh_cutoff(listing->scope.bind([this, &story, listing](auto /*retention*/) {
      listing->cutoff = Check::kChecked;
      try_finish_listing(story, listing);
    }));
  }
  const ClaimTime time = store.read_clocks();
  if (listing->lease_clock == Check::kUnchecked && store.get_table().has_unconfirmed_expiry(time)) {
    listing->lease_clock = Check::kRequested;
    leader_.partition.keeper.claims.coordinator_probe.confirm_availability(listing->scope.bind([this, &story, listing] {
      listing->lease_clock = Check::kChecked;
      if (story.store->is_open()) try_finish_listing(story, listing);
    }));
  }
  if (listing->cutoff == Check::kRequested || listing->lease_clock == Check::kRequested) return false;
  ListClaimsReply reply = store.get_table().list_claims(listing->request, time);
  reply.complete_through = std::max(time.partition_clock + 1ns, store.get_shard().record.min_stamp);
  reply.has_unleased_claims = store.get_summary().has_unleased_claims;
  reply.expired_through = store.get_summary().expired_through;
  Timestamp oldest_update = Timestamp::max();
  for (const ReportedClaim& claim : reply.claims) oldest_update = std::min(oldest_update, claim.record.updated_at);
  reply.lost_through = store.get_lost_through(oldest_update);
  leader_.proposer.reply_after_commit(listing->responder, std::move(reply));
  story.listings.erase(listing);
  return true;
}

void ClaimService::handle_shard_end() {
  if (!stories_.empty())
    leader_.partition.keeper.node.runtime.post_task(scope_.bind([this] { remove_ended_stories(); }));
}

void ClaimService::remove_ended_stories() {
  for (auto next = stories_.begin(); next != stories_.end();) {
    const auto story = next++;
    if (story->second.store->is_open()) continue;
    const ShardRecord* record = leader_.proposer.find_shard(story->first);
    const bool has_ended = record != nullptr && record->has_ended();
    reject_story(story->second, has_ended ? make_ended_rejection(*record) : make_not_open_rejection(story->first),
                 /*waits_for_commit=*/true);
    stories_.erase(story);
  }
}

void ClaimService::reject_story(Story& story, const Rejection& rejection, bool waits_for_commit) {
  const auto reject_request = [&]<typename Reply>(const Responder<Reply>& responder) {
    waits_for_commit ? leader_.proposer.reply_after_commit(responder, Reply{rejection})
                     : send_rejection(responder, rejection);
  };
  for (const auto& [claim_id, queue] : std::exchange(story.queues, {})) {
    for (const WaitingCall& waiting : queue) {
      const ChangeClaimRequest& request = waiting.call->get_request();
      waiting_calls_.erase({request.shard, request.nonce});
      waiting_bytes_ -= estimate_call_bytes(request);
      std::ranges::for_each(waiting.responders, reject_request);
    }
  }
  for (const WaitingListing& listing : std::exchange(story.listings, {})) reject_request(listing.responder);
}

void ClaimService::reject_waiting_requests(const Rejection& rejection) {
  for (auto& [shard, story] : stories_) reject_story(story, rejection, /*waits_for_commit=*/false);
}

void ClaimService::handle_loss_change(ShardId shard) {
  if (Story* story = find_open_story(shard)) story->store->handle_loss_change();
  full_loads_.reset_delay();
}

void ClaimService::advance_background_load() {
  if (const Story* story = background_shard_ ? find_open_story(*background_shard_) : nullptr) {
    if (story->store->is_loading()) return;
    if (!story->store->is_requested()) stories_.erase(*background_shard_);
  }
  const MonotonicTime now = leader_.partition.keeper.node.runtime.get_monotonic_time();
  background_shard_ = full_loads_.take_shard(leader_.partition.state, now);
  const ShardRecord* record = background_shard_ ? leader_.proposer.find_shard(*background_shard_) : nullptr;
  if (record == nullptr || !record->is_open() || record->claims) return;
  ClaimStore& store = *open_story(*background_shard_).store;
  store.start_needed_load(/*is_change=*/true);
  if (full_loads_.needs_read_only_load(*background_shard_)) store.start_read_only_load();
  if (store.is_loading()) full_loads_.record_load();
}

void ClaimService::run_maintenance() {
  if (leader_.partition.state.has_open_claims()) {
    lease_clock_.advance_clock();
    // A failover loses the time that is confirmed but not logged.
    leader_.partition.keeper.claims.coordinator_probe.wait_for_reply(
        scope_.bind([this] { lease_clock_.advance_clock(); }));
  }
  const Timestamp clock = leader_.partition.state.get_clock();
  for (auto reply = replies_by_deadline_.begin(); reply != replies_by_deadline_.end() && reply->first < clock;) {
    replies_.erase(reply->second);
    reply = replies_by_deadline_.erase(reply);
  }
  remove_ended_stories();
  advance_background_load();
  for (const auto& [shard, story] : stories_) {
    if (!story.is_idle()) resume_story(shard);
  }
  const MonotonicTime now = leader_.partition.keeper.node.runtime.get_monotonic_time();
  if (now < next_store_maintenance_time_) return;
  next_store_maintenance_time_ = now + kStoreMaintenanceInterval;
  for (const auto& [shard, story] : stories_) story.store->run_maintenance();
  evict_tables();
}

void ClaimService::evict_tables() {
  KeeperContext& keeper = leader_.partition.keeper;
  std::multimap<MonotonicTime, ShardId> idle_shards;
  keeper.claims.table_bytes -= std::exchange(table_bytes_, 0);
  for (const auto& [shard, story] : stories_) {
    table_bytes_ += story.store->get_memory_bytes();
    if (story.is_idle() && !story.store->is_loading()) idle_shards.emplace(story.request_time, shard);
  }
  const MonotonicTime now = keeper.node.runtime.get_monotonic_time();
  for (const auto& [request_time, shard] : idle_shards) {
    ClaimStore& store = *stories_.at(shard).store;
    const bool is_unused = now - request_time > kEmptyStoreLifetime && store.get_table().get_entries().empty();
    if (!is_unused && keeper.claims.table_bytes + table_bytes_ <= keeper.options.claim_table_bytes) continue;
    table_bytes_ -= store.get_memory_bytes();
    stories_.erase(shard);
  }
  keeper.claims.table_bytes += table_bytes_;
}

}  // namespace storylog::keeper
