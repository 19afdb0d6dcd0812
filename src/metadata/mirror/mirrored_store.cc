#include "metadata/mirror/mirrored_store.h"

#include <deque>

#include "metadata/mirror/key_classes.h"
#include "metadata/placement.h"
#include "schema/mirror_messages.h"

namespace storylog {
namespace {

// Bounds the mirrors that keepers and mergers start when all of them are slow.
constexpr size_t kMaxCandidateCountPerGroup = 3;
constexpr Duration kHedgeDelay = 50ms;
constexpr Duration kPeerTimeout = 750ms;
constexpr Duration kMaxTimeout = 5s;
constexpr Duration kMaxLoadDuration = 5min;
// Listing this many keys again costs about as much as waiting for one more round.
constexpr size_t kKeysPerRetry = 10'000;

bool is_exempt(std::string_view key) {
  return classify_key(key) == KeyClass::kTransient || key == kPartitionPrefix || key == kNodePrefix;
}

}  // namespace

struct MirroredStore::Round {
  WaitForMirrorRequest request;
  Callback<std::vector<IncarnationId>> callback;  // Empty once it has run.
  int64_t candidate_offset = 0;
  FailureDomain domain = FailureDomain::kMachine;
  std::set<DiskId> asked_mirrors;
  std::set<DiskId> pending_mirrors;
  std::unique_ptr<Timer> hedge_timer;
  std::vector<MachineId> copies;
  std::vector<IncarnationId> holders;  // Of `copies`.
  bool has_coordinator_copy = false;
  bool needs_two_domains = false;
  bool has_slow_mirror = false;  // A request may have reached a mirror that is still loading.
  std::string last_error;
};

// Holds changes back until they are protected, and keeps their order.
class MirroredStore::Watch final : public MetadataWatch {
 public:
  Watch(MirroredStore& store, const std::string& prefix, Revision revision, Callback<std::vector<KeyChange>> callback)
      : store_(store),
        callback_(std::move(callback)),
        source_(store.store_.watch_keys(prefix, revision, std::bind_front(&Watch::handle_changes, this))) {}

 private:
  void handle_changes(Result<std::vector<KeyChange>> changes) {
    if (!changes) return end_watch(changes.error());
    const Revision revision = changes->back().revision;
    std::ranges::move(*changes, std::back_inserter(changes_));
    if (store_.is_protected(revision)) return deliver_changes();
    store_.protect_revision(revision, true, scope_.bind([this](const Result<std::vector<IncarnationId>>& result) {
      result ? deliver_changes() : end_watch(result.error());
    }));
  }

  void deliver_changes() {
    std::vector<KeyChange> changes;
    for (; !changes_.empty() && store_.is_protected(changes_.front().revision); changes_.pop_front()) {
      changes.push_back(std::move(changes_.front()));
    }
    const auto callback = callback_;  // It may destroy the watch.
    if (!changes.empty()) callback(std::move(changes));
  }

  void end_watch(const Error& error) {
    const auto callback = callback_;
    scope_.cancel_callbacks();
    const std::unique_ptr<MetadataWatch> source = std::move(source_);
    callback(error);
  }

  MirroredStore& store_;
  const Callback<std::vector<KeyChange>> callback_;
  std::deque<KeyChange> changes_;
  std::unique_ptr<MetadataWatch> source_;
  CallbackScope scope_;
};

MirroredStore::MirroredStore(Runtime& runtime, RpcServer& server, MetadataStore& store, NodeRecord self)
    : runtime_(runtime),
      store_(store),
      self_(std::move(self)),
      nodes_(runtime, store, kNodePrefix, [this](const NodeRecord*, const NodeRecord*) { failure_domain_.reset(); }),
      client_(runtime) {
  server.register_handler<ProtectRevisionRequest>(
      [this](const ProtectRevisionRequest& request, const Responder<EmptyReply>& responder) {
        if (is_protected(request.revision)) return responder.send_reply({});
        protect_revision(request.revision, false, [responder](const Result<std::vector<IncarnationId>>& result) {
          result ? responder.send_reply({}) : responder.send_error(result.error());
        });
      });
}

// Even a mirror that is still loading has revision zero.
void MirroredStore::confirm_mirrors(const Callback<std::vector<IncarnationId>>& callback) {
  protect_revision(std::max(protected_revision_, Revision{1}), true, callback);
}

void MirroredStore::protect_revision(Revision revision, bool is_urgent,
                                     const Callback<std::vector<IncarnationId>>& callback) {
  if (nodes_.is_loaded()) {
    return request_copies(
        std::make_shared<Round>(Round{{revision, is_urgent}, callback, candidate_offset_, get_failure_domain()}));
  }
  // This read takes about as long as the pending listing of the nodes, and fails if that does.
  store_.get_key(kClusterKey, [=, this](const Result<std::optional<KeyValue>>& entry) {
    entry ? protect_revision(revision, is_urgent, callback) : callback(entry.error());
  });
}

FailureDomain MirroredStore::get_failure_domain() {
  if (failure_domain_) return *failure_domain_;
  NodeRecordList nodes;
  for (const auto& [key, entry] : nodes_.get_entries()) nodes.push_back(&entry.record);
  return failure_domain_.emplace(select_failure_domain(nodes));
}

std::vector<std::reference_wrapper<const NodeRecord>> MirroredStore::list_other_nodes(NodeRole role) const {
  std::vector<std::reference_wrapper<const NodeRecord>> nodes;
  for (const auto& [key, entry] : nodes_.get_entries()) {
    if (entry.record.role == role && entry.record.name != self_.name) nodes.emplace_back(entry.record);
  }
  if (!nodes.empty()) std::rotate(nodes.begin(), nodes.begin() + candidate_offset_ % std::ssize(nodes), nodes.end());
  return nodes;
}

// Returns all coordinators, then some mergers, then some keepers. A role's first candidates are in distinct failure
// domains. The others may share those, so that one dead node does not exclude the only other domain.
std::vector<const NodeRecord*> MirroredStore::list_mirror_candidates(FailureDomain domain) const {
  std::vector<const NodeRecord*> candidates = {&self_};
  for (const NodeRole role : {NodeRole::kCoordinator, NodeRole::kMerger, NodeRole::kKeeper}) {
    std::vector<const NodeRecord*> first_nodes;
    std::vector<const NodeRecord*> colocated_nodes;
    for (const NodeRecord& node : list_other_nodes(role)) {
      if (role == NodeRole::kCoordinator) {
        candidates.push_back(&node);
      } else if (first_nodes.size() < kMaxCandidateCountPerGroup && !share_failure_domain(domain, node, self_)) {
        const auto is_shared = [&](const NodeRecord* other) { return share_failure_domain(domain, node, *other); };
        auto& selected = std::ranges::any_of(first_nodes, is_shared) ? colocated_nodes : first_nodes;
        if (selected.size() < kMaxCandidateCountPerGroup) selected.push_back(&node);
      }
    }
    candidates.insert(candidates.end(), first_nodes.begin(), first_nodes.end());
    candidates.insert(candidates.end(), colocated_nodes.begin(), colocated_nodes.end());
  }
  return candidates;
}

// Asks every coordinator, and further candidates until those that have not failed span two failure domains.
void MirroredStore::request_copies(const std::shared_ptr<Round>& round) {
  std::vector<MachineId> expected_copies;
  for (const NodeRecord* node : list_mirror_candidates(round->domain)) {
    if (node->role != NodeRole::kCoordinator && has_two_failure_domains(round->domain, expected_copies)) return;
    const bool has_failed = failed_mirrors_.contains(node->disk);
    if (!has_failed || may_be_loading(*node)) expected_copies.push_back(get_machine_id(*node));
    round->needs_two_domains |= !share_failure_domain(round->domain, *node, self_);
    if (!round->asked_mirrors.insert(node->disk).second) continue;
    round->pending_mirrors.insert(node->disk);
    round->request.incarnation = node->incarnation;
    // Only a timeout that leads to a further candidate needs to be short.
    client_.call(node->address, round->request, node == &self_ || has_failed ? kMaxTimeout : kPeerTimeout,
                 std::bind_front(&MirroredStore::handle_copy, this, round, *node));
  }
}

void MirroredStore::handle_copy(const std::shared_ptr<Round>& round, const NodeRecord& node,
                                const Result<EmptyReply>& reply) {
  round->pending_mirrors.erase(node.disk);
  const bool is_slow = !reply && reply.error().code != ErrorCode::kUnavailable;
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (is_slow) {
    slow_mirrors_.insert(node.disk);
  } else if (const bool was_slow = slow_mirrors_.erase(node.disk) > 0; node.disk == self_.disk && !load_deadline_) {
    load_deadline_ = was_slow ? now + std::min<Duration>(now - start_time_, kMaxLoadDuration) : now;
  }
  if (reply) {
    failed_mirrors_.erase(node.disk);
    round->copies.push_back(get_machine_id(node));
    round->holders.push_back(node.incarnation);
    round->has_coordinator_copy |= node.role == NodeRole::kCoordinator;
  } else {
    failed_mirrors_.insert(node.disk);
    round->has_slow_mirror |= is_slow;
    round->last_error = fmt::format("{}: {}", node.name, reply.error().message);
  }
  if (!round->callback) return;
  if (round->has_coordinator_copy &&
      (!round->needs_two_domains || has_two_failure_domains(round->domain, round->copies))) {
    protected_revision_ = std::max(protected_revision_, round->request.revision);
    return std::exchange(round->callback, nullptr)(round->holders);
  }
  if (!reply || node.disk == self_.disk) request_copies(round);
  if (reply && node.disk == self_.disk && round->asked_mirrors.size() == 2) schedule_hedge(round);
  if (!round->pending_mirrors.empty()) return;
  // All candidates are down, and removing them is itself a change that needs a mirror.
  if (!round->has_slow_mirror) candidate_offset_ = round->candidate_offset + int64_t{kMaxCandidateCountPerGroup};
  std::exchange(round->callback, nullptr)(make_error(
      ErrorCode::kUnavailable, "metadata revision={} is not saved by a coordinator and a second {}: {}",
      round->request.revision, round->domain == FailureDomain::kZone ? "zone" : "machine", round->last_error));
}

// After a common start, all coordinators' mirrors take about as long as this node's. A further candidate would only
// start the same listing, delay theirs, and keep a copy of the metadata in its memory from then on. Until this node's
// mirror has answered, a coordinator that refuses may only have started a little later.
bool MirroredStore::may_be_loading(const NodeRecord& node) const {
  return node.role == NodeRole::kCoordinator && (slow_mirrors_.contains(node.disk) || !load_deadline_) &&
         runtime_.get_monotonic_time() <
             std::max(listing_deadline_, load_deadline_.value_or(start_time_ + kMaxLoadDuration));
}

// This node has its copy, so the only other mirror that was asked should follow soon.
void MirroredStore::schedule_hedge(const std::shared_ptr<Round>& round) {
  round->hedge_timer = runtime_.create_timer();
  round->hedge_timer->start(kHedgeDelay, [this, weak_round = std::weak_ptr(round)] {
    const std::shared_ptr<Round> late_round(weak_round);
    if (!late_round->callback) return;
    failed_mirrors_.insert(late_round->pending_mirrors.begin(), late_round->pending_mirrors.end());
    request_copies(late_round);
  });
}

template <typename T>
void MirroredStore::deliver_when_protected(Revision revision, Result<T> result, const Callback<T>& callback,
                                           size_t retry_count) {
  if (is_protected(revision)) return callback(std::move(result));
  // Callbacks are copied, and a listing can be large.
  protect_revision(revision, true,
                   [=, this, held = std::make_shared<Result<T>>(std::move(result))](const auto& protection) {
                     if (protection) return callback(std::move(*held));
                     if (retry_count == 0 || slow_mirrors_.empty()) return callback(protection.error());
                     deliver_when_protected(revision, std::move(*held), callback, retry_count - 1);
                   });
}

void MirroredStore::get_key(const std::string& key, Callback<std::optional<KeyValue>> callback) {
  if (is_exempt(key)) return store_.get_key(key, std::move(callback));
  store_.get_key(key, [this, callback = std::move(callback)](Result<std::optional<KeyValue>> entry) {
    const Revision revision = entry && *entry ? (*entry)->revision : Revision();
    deliver_when_protected(revision, std::move(entry), callback);
  });
}

void MirroredStore::get_keys(const std::vector<std::string>& keys, Callback<KeyLookups> callback) {
  store_.get_keys(keys, [this, callback = std::move(callback)](Result<KeyLookups> entries) {
    if (!entries) return callback(entries.error());
    Revision revision;
    for (const std::optional<KeyValue>& entry : *entries) {
      if (entry && !is_exempt(entry->key)) revision = std::max(revision, entry->revision);
    }
    deliver_when_protected(revision, std::move(entries), callback);
  });
}

void MirroredStore::list_keys(const std::string& prefix, Callback<KeyListing> callback) {
  if (is_exempt(prefix)) return store_.list_keys(prefix, std::move(callback));
  store_.list_keys(prefix, [this, start_time = runtime_.get_monotonic_time(),
                            callback = std::move(callback)](Result<KeyListing> listing) {
    // The listing's own revision may be that of another cluster in the same etcd, which no mirror reaches.
    const bool has_entries = listing && !listing->entries.empty();
    const Revision revision =
        has_entries ? std::ranges::max_element(listing->entries, {}, &KeyValue::revision)->revision : Revision();
    const size_t retry_count = has_entries ? listing->entries.size() / kKeysPerRetry : 0;
    const MonotonicTime now = runtime_.get_monotonic_time();
    if (retry_count > 0)
      listing_deadline_ = std::max(listing_deadline_, now + std::min<Duration>(now - start_time, kMaxLoadDuration));
    deliver_when_protected(revision, std::move(listing), callback, retry_count);
  });
}

void MirroredStore::commit_transaction(Transaction transaction, Callback<std::optional<Revision>> callback) {
  if (std::ranges::all_of(transaction.writes, is_exempt, &Transaction::Write::key)) {
    return store_.commit_transaction(std::move(transaction), std::move(callback));
  }
  store_.commit_transaction(std::move(transaction),
                            [this, callback = std::move(callback)](const Result<std::optional<Revision>>& result) {
                              deliver_when_protected(result && *result ? **result : Revision(), result, callback);
                            });
}

std::unique_ptr<MetadataWatch> MirroredStore::watch_keys(const std::string& prefix, Revision revision,
                                                         Callback<std::vector<KeyChange>> callback) {
  if (is_exempt(prefix)) return store_.watch_keys(prefix, revision, std::move(callback));
  return std::make_unique<Watch>(*this, prefix, revision, std::move(callback));
}

}  // namespace storylog
