#include "keeper/claims/claim_service.h"

#include <algorithm>

#include "core/names.h"
#include "keeper/rejections.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxAttemptCount = 8;  // Of one waiting call.
constexpr Duration kBackgroundRenewalTimeout = 1s;
constexpr Duration kListingTimeout = 2s;
constexpr size_t kMaxSmallListingCount = 128;  // Of the examined entries.
constexpr Duration kListingRetryDelay = 2s;    // About the time in which a full queue of large listings is served.
constexpr Duration kStoreMaintenanceInterval = 1s;
constexpr Duration kEmptyStoreLifetime = 1min;

// Estimates of the time on the event loop, including the encoding of the reply.
constexpr Duration kStepCost = 2us;
constexpr Duration kReplyCost = 15us;
constexpr Duration kListedRecordCost = 600ns;
constexpr Duration kScannedEntryCost = 100ns;
constexpr Duration kPayloadByteCost = 4ns;

size_t estimate_call_bytes(const ChangeClaimRequest& request) {
  size_t size_bytes = 2 * kKiB + request.pool.size() + (request.payload ? request.payload->size() : 0) +
                      (request.event_payload ? request.event_payload->size() : 0);
  for (const auto* names : {&request.unchanged_kinds, &request.unchanged_run_ids}) {
    for (const std::string& name : *names) size_bytes += sizeof(std::string) + name.size();
  }
  return size_bytes;
}

size_t estimate_listing_bytes(const ListClaimsRequest& request) {
  size_t size_bytes = 2 * kKiB + request.start_after.size();
  for (const std::string& claim_id : request.claim_ids) size_bytes += sizeof(std::string) + claim_id.size();
  return size_bytes;
}

Result<void> validate_request(const ChangeClaimRequest& request) {
  if (request.nonce.empty() || request.nonce.size() > kMaxClaimNonceBytes || !is_valid_utf8(request.nonce))
    return make_error(ErrorCode::kInvalidArgument, "nonce must be text of 1 to {} bytes", kMaxClaimNonceBytes);
  return validate_claim_change(request);
}

Rejection make_listing_rejection(const std::string& chronicle) {
  return make_overload_rejection(fmt::format("chronicle {:?} has too many waiting listings of claims", chronicle),
                                 kListingRetryDelay);
}

bool has_valid_deadline(const ChangeClaimRequest& request, Timestamp now) {
  return request.deadline >= now && request.deadline <= now + kMaxClaimDeadlineLead;
}

// A keep-alive or a fenced writer reports no renewal's outcome to its user, so one may apply at any time.
bool is_background_renewal(const ChangeClaimRequest& request) {
  return is_repeatable_call(request) && (request.keeps_alive || request.requests_bound);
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
  if (!story.store) {
    story.store = std::make_unique<ClaimStore>(leader_, lease_clock_, shard, [this, shard] { resume_story(shard); });
    story.chronicle = get_chronicle_name(leader_.proposer.find_shard(shard)->story.path);
  }
  story.request_time = keeper.node.runtime.get_monotonic_time();
  return story;
}

void ClaimService::load_table(ShardId shard) {
  const ShardRecord* record = leader_.proposer.find_shard(shard);
  if (record == nullptr || !record->is_open()) return;
  if (!record->claims) return full_loads_.request_read_only_load(shard);
  open_story(shard).store->request_table();
}

void ClaimService::handle_request(ChangeClaimRequest request, Responder<ChangeClaimReply> responder) {
  if (PartitionRoute route = leader_.partition.log.get_route(); request.epoch != route.epoch) {
    std::string message = fmt::format("the request names epoch={} instead of {}", request.epoch, route.epoch);
    return send_rejection(responder, make_wrong_keeper_rejection(std::move(message), std::move(route)));
  }
  if (const Result<void> valid = validate_request(request); !valid) return responder.send_error(valid.error());
  if (try_join_call(request, responder)) return;
  Story* story = require_story(request.shard, responder);
  if (story == nullptr) return;
  const Timestamp now = leader_.partition.log.advance_clock();
  if (is_background_renewal(request) && !has_valid_deadline(request, now))
    request.deadline = now + kBackgroundRenewalTimeout;
  if (std::optional<ChangeClaimReply> refusal = admit_call(request, *story)) {
    if (request.action == ClaimAction::kRenew) story->store->handle_delayed_renewal(request);
    return refusal->rejection ? responder.send_reply(*refusal)
                              : leader_.proposer.reply_after_commit(std::move(responder), std::move(*refusal));
  }

  const CallKey key(request.shard, request.nonce);
  const Duration timeout = request.deadline - now;
  get_usage(request).add_amount(story->chronicle, estimate_call_bytes(request));
  CallList& calls = story->queues[request.claim_id].get_calls(request);
  const bool can_advance = calls.empty() || request.action == ClaimAction::kRenew;
  const auto waiting = calls.emplace(calls.end());
  waiting->call =
      std::make_unique<ClaimCall>(leader_, *story->store, std::move(request), [this, key] { schedule_call(key); });
  waiting->responders.push_back(std::move(responder));
  waiting_calls_.emplace(key, waiting);
  if (can_advance) schedule_call(key);
  if (!waiting_calls_.contains(key)) return;
  waiting->deadline_timer = leader_.partition.keeper.node.runtime.create_timer();
  waiting->deadline_timer->start(timeout, [this, key] { expire_call(CallKey(key)); });
}

bool ClaimService::try_join_call(const ChangeClaimRequest& request, const Responder<ChangeClaimReply>& responder) {
  if (const auto waiting = waiting_calls_.find({request.shard, request.nonce}); waiting != waiting_calls_.end()) {
    auto& responders = waiting->second->responders;
    // The caller no longer waits for its oldest attempt.
    if (responders.size() == kMaxAttemptCount) responders.erase(responders.begin());
    responders.push_back(responder);
    return true;
  }
  const ShardRecord* record = leader_.proposer.find_shard(request.shard);
  if (record == nullptr) return false;
  const std::string chronicle(get_chronicle_name(record->story.path));
  if (const ChangeClaimReply* reply = answered_calls_.find_reply(chronicle, request)) {
    leader_.proposer.reply_after_commit(responder, *reply);
    return true;
  }
  if (!answered_calls_.has_nonce(chronicle, request)) return false;
  const Error error =
      make_error(ErrorCode::kOutcomeUnknown, "the reply to an earlier attempt was lost, so claim {:?} may have changed",
                 request.claim_id);
  leader_.proposer.reply_after_commit(responder,
                                      ChangeClaimReply{.error = error, .time = leader_.partition.log.advance_clock()});
  return true;
}

std::optional<ChangeClaimReply> ClaimService::admit_call(const ChangeClaimRequest& request, const Story& story) {
  KeeperContext& keeper = leader_.partition.keeper;
  const Timestamp now = leader_.partition.log.advance_clock();
  const auto make_refusal = [&](Rejection rejection) {
    return ChangeClaimReply{.rejection = std::move(rejection), .time = now};
  };
  if (!has_valid_deadline(request, now)) {
    std::string message = fmt::format("deadline={} is not within {} after the keeper's time, {}", request.deadline,
                                      kMaxClaimDeadlineLead, now);
    // Unlike a rejection, a reply states that no attempt has applied in this epoch.
    if (request.deadline < now && (is_repeatable_call(request) || answered_calls_.may_have_removed(request.deadline)))
      return make_refusal(make_unavailable_rejection(std::move(message)));
    return ChangeClaimReply{.error = Error{ErrorCode::kUnavailable, std::move(message)}, .time = now};
  }
  if (get_usage(request).exceeds_share(story.chronicle)) {
    return make_refusal(make_overload_rejection(
        fmt::format("chronicle {:?} has too many waiting claim calls in the partition", story.chronicle)));
  }
  if (!is_repeatable_call(request) && answered_calls_.exceeds_share(story.chronicle)) {
    return make_refusal(make_back_pressure_rejection(
        fmt::format("chronicle {:?} has used its share of the {} claim calls that a partition remembers until their "
                    "timeouts end; use shorter timeouts",
                    story.chronicle, keeper.options.claim_nonce_count)));
  }
  ChronicleLimiter* limiter = keeper.quotas.find_limiter(story.store->get_shard().record.story.path);
  if (limiter == nullptr || request.action == ClaimAction::kRenew) return std::nullopt;
  std::optional<Rejection> rejection = limiter->admit_events(1, keeper.node.runtime.get_monotonic_time());
  if (!rejection) return std::nullopt;
  leader_.load_meter.count_throttled_events(request.shard, 1);
  return make_refusal(std::move(*rejection));
}

void ClaimService::handle_shed_request(const ChangeClaimRequest& request) {
  Story* story = request.action == ClaimAction::kRenew ? find_open_story(request.shard) : nullptr;
  if (story != nullptr) story->store->handle_delayed_renewal(request);
}

ChronicleUsage& ClaimService::get_usage(const ChangeClaimRequest& request) {
  return request.action == ClaimAction::kRenew ? renewal_bytes_ : call_bytes_;
}

ClaimService::Story* ClaimService::find_open_story(ShardId shard) {
  const auto story = stories_.find(shard);
  return story != stories_.end() && story->second.store->is_open() ? &story->second : nullptr;
}

void ClaimService::add_runnable_calls(const ClaimQueue& queue, std::vector<CallKey>& keys) {
  const auto add_call = [&](const WaitingCall& waiting) {
    if (!waiting.is_scheduled) keys.emplace_back(waiting.call->get_request().shard, waiting.call->get_request().nonce);
  };
  std::ranges::for_each(queue.renewals, add_call);
  if (!queue.other_calls.empty()) add_call(queue.other_calls.front());
}

void ClaimService::resume_story(ShardId shard) {
  Story* story = find_open_story(shard);
  if (story == nullptr) return;
  std::vector<CallKey> keys;
  for (const auto& [claim_id, queue] : story->queues) add_runnable_calls(queue, keys);
  // A take may revoke any member of its pool.
  std::stable_partition(keys.begin(), keys.end(), [this](const CallKey& key) {
    return waiting_calls_.at(key)->call->get_request().action == ClaimAction::kRenew;
  });
  for (const CallKey& key : keys) schedule_call(key);
  for (auto listing = story->listings.begin(); listing != story->listings.end();) schedule_listing(*story, listing++);
}

void ClaimService::schedule_call(const CallKey& key) {
  const auto waiting = waiting_calls_.find(key);
  if (waiting == waiting_calls_.end() || std::exchange(waiting->second->is_scheduled, true)) return;
  leader_.partition.keeper.claims.call_scheduler.submit_job(
      stories_.at(key.first).chronicle,
      /*is_urgent=*/waiting->second->call->get_request().action == ClaimAction::kRenew,
      [this, key, observer = scope_.create_observer()] { return observer.expired() ? kStepCost : advance_call(key); });
}

Duration ClaimService::advance_call(const CallKey& key) {
  const auto entry = waiting_calls_.find(key);
  Story* story = find_open_story(key.first);
  // A job can outlast its call, and a repeatable call with the same nonce can follow.
  if (entry == waiting_calls_.end() || story == nullptr || !std::exchange(entry->second->is_scheduled, false))
    return kStepCost;
  const CallList::iterator waiting = entry->second;
  const ChangeClaimRequest& request = waiting->call->get_request();
  const ClaimTable& table = story->store->get_table();
  const uint64_t scanned_count = table.get_scanned_count();
  std::optional<ChangeClaimReply> reply = waiting->call->advance_call();
  // A discarded table has a lower count.
  Duration cost = kStepCost + kScannedEntryCost * (std::max(table.get_scanned_count(), scanned_count) - scanned_count);
  if (reply) {
    cost += kReplyCost + kPayloadByteCost * (request.payload ? request.payload->size() : 0);
    finish_call(*story, waiting, std::move(*reply));
  } else if (request.action == ClaimAction::kRenew) {
    story->store->handle_delayed_renewal(request);
  }
  return cost;
}

void ClaimService::expire_call(const CallKey& key) {
  Story* story = find_open_story(key.first);
  if (story == nullptr) return;
  const CallList::iterator waiting = waiting_calls_.at(key);
  const ChangeClaimRequest& request = waiting->call->get_request();
  const bool is_renewal = request.action == ClaimAction::kRenew;
  if (is_renewal) story->store->handle_delayed_renewal(request);
  const WaitingCall& blocking = is_renewal ? *waiting : story->queues.at(request.claim_id).other_calls.front();
  finish_call(*story, waiting, waiting->call->make_timeout_reply(blocking.call->get_wait_cause()));
}

void ClaimService::finish_call(Story& story, CallList::iterator waiting, ChangeClaimReply reply) {
  const ChangeClaimRequest& request = waiting->call->get_request();
  for (const auto& responder : waiting->responders) leader_.proposer.reply_after_commit(responder, reply);
  waiting_calls_.erase({request.shard, request.nonce});
  get_usage(request).remove_amount(story.chronicle, estimate_call_bytes(request));
  if (request.action != ClaimAction::kRenew && !waiting->call->has_stored_event()) {
    const std::string& path = leader_.proposer.find_shard(request.shard)->story.path;
    if (ChronicleLimiter* limiter = leader_.partition.keeper.quotas.find_limiter(path)) limiter->refund_event();
  }
  answered_calls_.add_call(story.chronicle, request, std::move(reply));
  const auto queue = story.queues.find(request.claim_id);
  const bool is_renewal = request.action == ClaimAction::kRenew;
  queue->second.get_calls(request).erase(waiting);
  std::vector<CallKey> keys;
  if (!is_renewal) add_runnable_calls(queue->second, keys);
  if (queue->second.renewals.empty() && queue->second.other_calls.empty()) story.queues.erase(queue);
  for (const CallKey& key : keys) schedule_call(key);
}

void ClaimService::handle_request(ListClaimsRequest request, Responder<ListClaimsReply> responder) {
  if (request.claim_ids.size() > kMaxListedClaimCount || request.states.size() > 16) {
    return responder.send_error(make_error(ErrorCode::kInvalidArgument, "request has {} ids and {} states; too many",
                                           request.claim_ids.size(), request.states.size()));
  }
  Story* story = require_story(request.shard, responder);
  if (story == nullptr) return;
  const size_t size_bytes = estimate_listing_bytes(request);
  const bool is_large = request.claim_ids.size() > kMaxSmallListingCount;
  ChronicleUsage& usage = is_large ? listing_bytes_ : call_bytes_;
  if (usage.exceeds_share(story->chronicle)) return send_rejection(responder, make_listing_rejection(story->chronicle));
  usage.add_amount(story->chronicle, size_bytes);
  const auto listing = story->listings.emplace(story->listings.end());
  listing->request = std::move(request);
  listing->responder = std::move(responder);
  listing->deadline = story->request_time + kListingTimeout;
  listing->size_bytes = size_bytes;
  listing->is_large = is_large;
  schedule_listing(*story, listing);
}

void ClaimService::schedule_listing(Story& story, ListingIterator listing) {
  if (std::exchange(listing->is_scheduled, true)) return;
  ClaimContext& context = leader_.partition.keeper.claims;
  (listing->is_large ? context.listing_scheduler : context.call_scheduler)
      .submit_job(story.chronicle, /*is_urgent=*/false,
                  [this, &story, listing, observer = listing->scope.create_observer()] {
                    return observer.expired() || !story.store->is_open() ? kStepCost : advance_listing(story, listing);
                  });
}

Duration ClaimService::advance_listing(Story& story, ListingIterator listing) {
  listing->is_scheduled = false;
  ClaimStore& store = *story.store;
  const MonotonicTime now = leader_.partition.keeper.node.runtime.get_monotonic_time();
  if (const Result<void> loaded = store.require_table(/*is_change=*/false); !loaded) {
    const bool is_lost = loaded.error().code == ErrorCode::kDataLoss;
    if (!is_lost && now < listing->deadline) return kStepCost;
    is_lost ? listing->responder.send_error(loaded.error())
            : send_rejection(listing->responder, make_unavailable_rejection(loaded.error().message));
    remove_listing(story, listing);
    return kReplyCost;
  }
  const ClaimTable& table = store.get_table();
  if (!listing->is_large &&
      table.count_candidates(listing->request, store.read_clocks(), kMaxSmallListingCount) > kMaxSmallListingCount) {
    call_bytes_.remove_amount(story.chronicle, listing->size_bytes);
    // Its cost is in its reply, so it is charged like a request with that many ids.
    listing->size_bytes += sizeof(std::string) * std::min(table.get_entries().size(), kMaxListedClaimCount);
    const bool is_refused = listing_bytes_.exceeds_share(story.chronicle);
    listing_bytes_.add_amount(story.chronicle, listing->size_bytes);
    listing->is_large = true;
    if (is_refused) send_rejection(listing->responder, make_listing_rejection(story.chronicle));
    is_refused ? remove_listing(story, listing) : schedule_listing(story, listing);
    return kReplyCost;
  }
  if (!check_listing(story, listing)) return kStepCost;
  // The next maintenance resumes it.
  if (listing->is_large && *uncommitted_record_count_ > 2 * kMaxListedClaimCount) return kStepCost;

  const uint64_t scanned_count = table.get_scanned_count();
  const ClaimTime time = store.read_clocks();
  ListClaimsReply reply = table.list_claims(listing->request, time);
  reply.complete_through = std::max(time.partition_clock + 1ns, store.get_shard().record.min_stamp);
  reply.has_unleased_claims = store.get_summary().has_unleased_claims;
  reply.expired_through = store.get_summary().expired_through;
  Timestamp oldest_update = Timestamp::max();
  for (const ReportedClaim& claim : reply.claims) oldest_update = std::min(oldest_update, claim.record.updated_at);
  reply.lost_through = store.get_lost_through(oldest_update);
  reply.has_evicted_claims = store.get_summary().has_evicted_claims;
  const std::vector<ClaimState>& states = listing->request.states;
  const bool is_old_client = listing->responder.get_permitted_version() < kClaimEvictionVersion;
  // A client that ignores the field must not report a list without the evicted claims as complete.
  if (reply.has_evicted_claims && is_old_client && listing->request.claim_ids.empty() &&
      (states.empty() || std::ranges::count(states, ClaimState::kFree) > 0))
    reply.lost_through = std::max(reply.lost_through, reply.expired_through + 1ns);
  // It also takes an evicted claim whose first take had no lease for a held one.
  if (reply.has_evicted_claims && reply.has_unleased_claims && is_old_client &&
      (listing->request.claim_ids.empty() ? states.empty() : reply.claims.size() < listing->request.claim_ids.size()))
    reply.lost_through = std::max(reply.lost_through, reply.complete_through);
  const size_t record_count = reply.claims.size();
  if (listing->is_large) {
    *uncommitted_record_count_ += record_count;
    leader_.proposer.wait_to_reply([count = uncommitted_record_count_, record_count](bool) { *count -= record_count; },
                                   EntryTiming::kImmediate);
  }
  leader_.proposer.reply_after_commit(listing->responder, std::move(reply));
  remove_listing(story, listing);
  return kReplyCost + kListedRecordCost * record_count +
         kScannedEntryCost * (table.get_scanned_count() - scanned_count);
}

bool ClaimService::check_listing(Story& story, ListingIterator listing) {
  using Check = WaitingListing::Check;
  ClaimStore& store = *story.store;
  const auto make_callback = [&](Check& check) {
    check = Check::kRequested;
    return listing->scope.bind([this, &story, listing, &check](auto&&... /*result*/) {
      check = Check::kChecked;
      schedule_listing(story, listing);
    });
  };
  if (listing->cutoff == Check::kUnchecked && !store.get_table().get_entries().empty() &&
      store.may_have_expired(store.get_table().get_min_retention_start()))
    store.refresh_cutoff(make_callback(listing->cutoff));
  if (listing->lease_clock == Check::kUnchecked && store.get_table().has_unconfirmed_expiry(store.read_clocks()))
    leader_.partition.keeper.claims.coordinator_probe.confirm_availability(make_callback(listing->lease_clock));
  return listing->cutoff != Check::kRequested && listing->lease_clock != Check::kRequested;
}

void ClaimService::remove_listing(Story& story, ListingIterator listing) {
  (listing->is_large ? listing_bytes_ : call_bytes_).remove_amount(story.chronicle, listing->size_bytes);
  story.listings.erase(listing);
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
    for (const CallList* calls : {&queue.renewals, &queue.other_calls}) {
      for (const WaitingCall& waiting : *calls) {
        const ChangeClaimRequest& request = waiting.call->get_request();
        waiting_calls_.erase({request.shard, request.nonce});
        get_usage(request).remove_amount(story.chronicle, estimate_call_bytes(request));
        std::ranges::for_each(waiting.responders, reject_request);
      }
    }
  }
  while (!story.listings.empty()) {
    reject_request(story.listings.front().responder);
    remove_listing(story, story.listings.begin());
  }
}

void ClaimService::reject_waiting_requests(const Rejection& rejection) {
  for (auto& [shard, story] : stories_) reject_story(story, rejection, /*waits_for_commit=*/false);
}

void ClaimService::handle_loss_change(ShardId shard) {
  if (Story* story = find_open_story(shard)) story->store->handle_loss_change();
  loaded_loss_times_.erase(shard);
  full_loads_.reset_delay();
}

void ClaimService::advance_background_load() {
  if (const Story* story = background_shard_ ? find_open_story(*background_shard_) : nullptr) {
    if (story->store->is_loading()) return;
    if (story->is_idle() && !story->store->is_requested()) stories_.erase(*background_shard_);
  }
  const MonotonicTime now = leader_.partition.keeper.node.runtime.get_monotonic_time();
  background_shard_ = full_loads_.take_shard(leader_.partition.state, now);
  const ShardRecord* record = background_shard_ ? leader_.proposer.find_shard(*background_shard_) : nullptr;
  if (record == nullptr || !record->is_open() || record->claims) return;
  // The acceptance of a loss covers only the unreadable ranges that a load has found by then.
  const Timestamp loss_time = record->last_loss_at;
  const auto loaded = loaded_loss_times_.find(*background_shard_);
  const bool is_new_loss =
      loss_time > record->loss_accepted_at && (loaded == loaded_loss_times_.end() || loaded->second < loss_time);
  ClaimStore& store = *open_story(*background_shard_).store;
  store.start_needed_load(/*is_change=*/true);
  if (is_new_loss || full_loads_.needs_read_only_load(*background_shard_)) store.start_read_only_load();
  if (!store.is_loading()) return;
  full_loads_.record_load();
  if (is_new_loss) loaded_loss_times_[*background_shard_] = loss_time;
}

void ClaimService::run_maintenance() {
  if (leader_.partition.state.has_open_claims()) {
    lease_clock_.advance_clock();
    CoordinatorProbe& probe = leader_.partition.keeper.claims.coordinator_probe;
    probe.probe_through_peers(leader_.partition.log.get_route(), leader_.partition.keeper.node.self.name);
    // A failover loses the time that is confirmed but not logged.
    probe.wait_for_reply(scope_.bind([this] { lease_clock_.advance_clock(); }));
  }
  answered_calls_.remove_calls(leader_.partition.state.get_clock());
  remove_ended_stories();
  advance_background_load();
  for (const auto& [shard, story] : stories_) {
    if (!story.is_idle()) resume_story(shard);
  }
  const MonotonicTime now = leader_.partition.keeper.node.runtime.get_monotonic_time();
  if (now < next_store_maintenance_time_) return;
  next_store_maintenance_time_ = now + kStoreMaintenanceInterval;
  for (const auto& [shard, story] : stories_) {
    story.store->run_maintenance();
    // Each store may have logged its shard's record, and all of them need not fit into one entry.
    leader_.proposer.flush_large_entry();
  }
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
