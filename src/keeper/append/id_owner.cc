#include "keeper/append/id_owner.h"

#include <numeric>

#include "core/coverage.h"
#include "keeper/rejections.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxWaitingCallCount = 8192;
// With one retry in 1,000 ids, deferring would cost most bulk writers a second commit in each round trip. A request
// with this many ids for each that needs a lookup therefore waits a short time for the lookups.
constexpr size_t kMinIdsPerAwaitedLookup = 64;
constexpr Duration kMaxDeferralDelay = 20ms;

Result<void> validate_request(const RegisterIdsRequest& request) {
  const uint64_t id_count = request.id_counts.empty()
                                ? request.fingerprints.size() / sizeof(IdFingerprint)
                                : std::accumulate(request.id_counts.begin(), request.id_counts.end(), uint64_t{0});
  if (id_count * sizeof(IdFingerprint) == request.fingerprints.size() && id_count <= 2 * kMaxAppendEventCount)
    return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "request has {} bytes for {} fingerprints; the limit is {} fingerprints",
                    request.fingerprints.size(), id_count, 2 * kMaxAppendEventCount);
}

bool should_wait_for_lookups(const RegisterIdsRequest& request, const IdCheck& check) {
  if (request.id_counts.empty()) return true;
  const size_t id_count = check.get_ids().size();
  const size_t lookup_count = id_count - std::ranges::count(check.get_ids(), IdStep::kDone, &CheckedId::step);
  return !request.waits_for_tick && lookup_count * kMinIdsPerAwaitedLookup <= id_count;
}

// Requires that the check of `id` has just read the id table.
void add_new_id(RegisteredIds& new_ids, const CheckedId& id) {
  // Many entries of one id would slow its lookups.
  if (new_ids.fingerprints.empty() || new_ids.fingerprints.back() != id.fingerprint)
    new_ids.fingerprints.push_back(id.fingerprint);
  if (id.registered_range.end == Timestamp()) return;
  TimeRange& range = new_ids.registration.range;
  range.start = std::min(range.start, id.registered_range.start);
  range.end = std::max(range.end, id.registered_range.end + 1ns);
}

void raise_lost_through(Proposer& proposer, ShardId shard, Timestamp lost_through, Timestamp last_loss_at) {
  const ShardRecord& proposed_record = *proposer.find_shard(shard);
  if (lost_through <= proposed_record.lost_through && last_loss_at <= proposed_record.last_loss_at) return;
  ShardRecord record = proposed_record;
  record.lost_through = std::max(record.lost_through, lost_through);
  record.last_loss_at = std::max(record.last_loss_at, last_loss_at);
  record.highest_timestamp = std::max(record.highest_timestamp, lost_through - 1ns);  // So a watermark trims it.
  proposer.update_shard(std::move(record));
  proposer.request_entry();
}

}  // namespace

void IdOwner::register_ids(RegisterIdsRequest request, Responder<RegisterIdsReply> responder) {
  if (auto valid = validate_request(request); !valid) return responder.send_error(valid.error());
  Call call{std::move(request), std::move(responder)};
  const StoredShard* owner = require_open_owner(call);
  if (owner == nullptr) return;
  const auto fingerprints = load_array<IdFingerprint>(call.request.fingerprints);
  partition_.keeper.tick_selector.count_registration(fingerprints.size());
  call.check.reserve_ids(fingerprints.size());
  for (const IdFingerprint fingerprint : fingerprints) call.check.add_id(*owner, fingerprint, std::nullopt);
  const IdStep step = call.check.start_check(*owner, {.expired_through = call.request.expired_through,
                                                      .storing_shard = call.request.shard.id,
                                                      .storing_trim_point = call.request.trim_point});
  if (step == IdStep::kDone || !should_wait_for_lookups(call.request, call.check)) return finish_call(call, *owner);
  start_lookup(std::move(call), *owner, step);
}

const StoredShard* IdOwner::require_open_owner(const Call& call) {
  const ShardId shard = call.request.owner.id;
  const ShardRecord* record = proposer_.find_shard(shard);
  // A writer named the shard, so it may be any.
  if (record == nullptr || record->story.id != call.request.story || !is_id_owner(record->shard)) {
    call.responder.send_error(make_error(ErrorCode::kNotFound, "partition={} has no id owner shard={} of story={}",
                                         partition_.id, shard, call.request.story));
    return nullptr;
  }
  if (record->has_ended()) {
    proposer_.reply_after_commit(call.responder, RegisterIdsReply{make_ended_rejection(*record)});
    return nullptr;
  }
  const StoredShard* owner = partition_.state.find_open_shard(shard);
  if (owner == nullptr) send_rejection(call.responder, make_not_open_rejection(shard));
  return owner;
}

void IdOwner::start_lookup(Call call, const StoredShard& owner, IdStep step) {
  if (waiting_calls_.size() >= kMaxWaitingCallCount) {
    return call.responder.send_reply(
        {.append_rejection = make_overload_rejection("too many registrations wait for id lookups")});
  }
  const auto waiting = waiting_calls_.insert(waiting_calls_.end(), std::move(call));
  const auto end_lookup = [this, waiting](const Result<IdStep>& done) {
    if (const StoredShard* current_owner = require_open_owner(*waiting)) {
      if (!done) waiting->check.continue_check(*current_owner);
      const bool is_rejected = !done && waiting->request.id_counts.empty();
      finish_call(*waiting, *current_owner,
                  is_rejected ? std::optional(make_unavailable_rejection(done.error().message)) : std::nullopt);
    }
    waiting_calls_.erase(waiting);
  };
  waiting->lookup = std::make_unique<IdLookup>(partition_, owner, waiting->check, step, end_lookup);
  if (!waiting->request.id_counts.empty()) waiting->lookup->set_timeout(kMaxDeferralDelay);
}

std::optional<Rejection> IdOwner::check_new_ids(const Call& call, const StoredShard& owner) const {
  // A new registration hides the one that revealed another shard's loss, so the owner must commit that loss first.
  if (call.check.may_miss_lost_events(owner) || call.check.get_lost_through(owner) > owner.record.lost_through ||
      call.check.get_last_loss_at(owner) > owner.record.last_loss_at)
    return make_unpublished_loss_rejection();
  if (const std::string* cause = partition_.back_pressure.find_cause(owner.record.story.path))
    return make_back_pressure_rejection(*cause);
  const Timestamp max_bound = owner.record.get_window_end(partition_.log.advance_clock()) + kMaxBoundLead;
  if (call.request.range.end <= max_bound) return std::nullopt;
  return make_unavailable_rejection(
      fmt::format("the bound {} is above the id owner's limit {}", call.request.range.end, max_bound));
}

void IdOwner::finish_call(const Call& call, const StoredShard& owner, std::optional<Rejection> rejection) {
  const std::span<const CheckedId> ids = call.check.get_ids();
  const std::vector<uint32_t>& id_counts = call.request.id_counts;
  raise_lost_through(proposer_, owner.record.shard.id, call.check.get_lost_through(owner),
                     call.check.get_last_loss_at(owner));
  if (!rejection) rejection = check_new_ids(call, owner);
  owner.ids->load_surviving_ids(partition_.keeper.session, owner.record, partition_.log.advance_clock());
  const auto is_decided = [&](const CheckedId& id) { return id.original || (id.step == IdStep::kDone && !rejection); };
  RegisterIdsReply reply{.expired_through = call.check.get_min_id_horizon(owner),
                         .lost_through = call.check.get_lost_through(owner)};
  RegisteredIds new_ids{{call.request.shard, call.request.range}};
  new_ids.fingerprints.reserve(ids.size());
  for (uint32_t append_index = 0, end_index = 0; end_index < ids.size(); ++append_index) {
    const uint32_t first_index = end_index;
    end_index += id_counts.empty() ? ids.size() : id_counts[append_index];
    const std::span<const CheckedId> append_ids = ids.subspan(first_index, end_index - first_index);
    const bool is_append_decided = std::ranges::all_of(append_ids, is_decided);
    if (!is_append_decided && id_counts.empty()) {
      reply.append_rejection = rejection.value();
    } else if (!is_append_decided) {
      // A resolution may take long, and an append that has only duplicates must not share the rejection of new ids.
      const IdStep step = std::ranges::max_element(append_ids, {}, &CheckedId::step)->step;
      const bool is_separate = step == IdStep::kResolve || (step == IdStep::kSearch && rejection);
      reply.deferred_appends.emplace_hint(reply.deferred_appends.end(), append_index,
                                          is_separate ? Deferral::kSeparately : Deferral::kTogether);
      continue;
    }
    for (uint32_t index = first_index; index < end_index; ++index) {
      if (ids[index].original) {
        reply.originals.emplace_hint(reply.originals.end(), index, *ids[index].original);
      } else if (is_append_decided) {
        add_new_id(new_ids, ids[index]);
      }
    }
  }
  // A reply that decides nothing needs no commit.
  if (new_ids.fingerprints.empty() && reply.originals.empty()) return call.responder.send_reply(reply);
  if (!new_ids.fingerprints.empty()) {
    STORYLOG_COVER("ids.registered");
    proposer_.add_registration(owner, new_ids);
    proposer_.raise_id_times(owner, Timestamp(), reply.expired_through);
  }
  const EntryTiming timing = call.request.waits_for_tick ? EntryTiming::kSharedTick : EntryTiming::kImmediate;
  proposer_.reply_after_commit(call.responder, std::move(reply), timing);
}

void IdOwner::handle_shard_end() {
  std::erase_if(waiting_calls_, [this](const Call& call) {
    const ShardRecord& record = partition_.state.find_shard(call.request.owner.id)->record;
    if (record.has_ended()) send_rejection(call.responder, make_ended_rejection(record));
    return record.has_ended();
  });
}

void IdOwner::reject_waiting_requests(const Rejection& rejection) {
  for (const Call& call : std::exchange(waiting_calls_, {})) send_rejection(call.responder, rejection);
}

ResolveIdsReply resolve_ids(const PartitionState& state, const ResolveIdsRequest& request) {
  const StoredShard* shard = state.find_shard(request.shard.id);
  if (shard == nullptr || shard->record.state == ShardState::kImporting) return {};
  const StoryIds& ids = *shard->ids;
  ResolveIdsReply reply{
      .passed_bound = shard->record.has_ended() ? Timestamp::max() : shard->record.get_window_end(state.get_clock()),
      .trim_point = ids.get_trim_point(),
      .awaited_lost_through =
          has_publication_wait_ended(shard->record, state.get_clock()) ? Timestamp() : shard->record.lost_through,
      .lost_through = shard->record.lost_through,
      .last_loss_at = shard->record.last_loss_at};
  uint32_t index = 0;
  for (const IdFingerprint fingerprint : load_array<IdFingerprint>(request.fingerprints)) {
    if (const IdRecord* original = ids.get_table().find_entries(fingerprint, ids.get_committed_end_sequence()).event)
      reply.originals.emplace_hint(reply.originals.end(), index, *original);
    ++index;
  }
  return reply;
}

}  // namespace storylog::keeper
