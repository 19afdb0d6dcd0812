#include "simulator/simulated_metadata.h"

#include <set>

#include "core/logging.h"
#include "metadata/watch_verifier.h"
#include "runtime/callback_scope.h"

namespace storylog {
namespace {

bool is_within_limits(const Transaction& transaction) {
  std::set<std::string_view> written_keys;
  size_t size_bytes = 0;
  for (const Transaction::Condition& condition : transaction.conditions) size_bytes += condition.key.size();
  for (const Transaction::Write& write : transaction.writes) {
    if (!written_keys.insert(write.key).second) return false;
    size_bytes += write.key.size() + (write.value ? write.value->size() : 0);
  }
  return size_bytes <= Transaction::kMaxSizeBytes &&
         std::max(transaction.conditions.size(), transaction.writes.size()) <= Transaction::kMaxOperationCount;
}

Error make_unavailable_error() { return {ErrorCode::kUnavailable, "the simulated metadata store did not answer"}; }

}  // namespace

class SimulatedMetadata::Watch final : public MetadataWatch {
 public:
  Watch(SimulatedMetadata& store, const SimulatedLoop& loop, std::string prefix, Revision revision,
        Callback<std::vector<KeyChange>> callback)
      : store_(store), loop_(loop), prefix_(std::move(prefix)), revision_(revision), callback_(std::move(callback)) {
    store_.watches_.push_back(this);
    schedule_delivery();
  }
  ~Watch() override { std::erase(store_.watches_, this); }

  void schedule_delivery(Duration extra_delay = {}) {
    if (std::exchange(is_delivery_scheduled_, true)) return;
    store_.scheduler_.schedule_task(store_.draw_latency() + extra_delay, scope_.bind([this] { deliver_changes(); }),
                                    &loop_);
  }

  void break_connection() {
    is_broken_ = true;
    schedule_delivery();
  }

  void drop_unsent_changes() { revision_ = store_.get_revision(); }

  // Stands for the next of EtcdWatch's periodic probes, which matter only after a compaction.
  void schedule_probe() {
    store_.scheduler_.schedule_task(store_.scheduler_.get_random().draw_duration({0s, 2s}),
                                    scope_.bind([this] { is_checking_ ? schedule_probe() : start_check(); }), &loop_);
  }

 private:
  bool is_stalled() const {
    return store_.faults_.is_stalled || !store_.network_.is_reachable(kMachineName, loop_.machine_name) ||
           store_.suspended_machines_.contains(loop_.machine_name);
  }

  void end_watch(const Error& error) {
    scope_.cancel_callbacks();
    std::erase(store_.watches_, this);
    std::exchange(callback_, {})(error);
  }

  void report_compaction() { end_watch({ErrorCode::kExpired, "the revision of the simulated watch is compacted"}); }

  void start_check() {
    is_checking_ = true;
    schedule_check_result(verifier_.start_check(), store_.draw_latency() + store_.draw_latency());
  }

  void schedule_check_result(Revision revision, Duration delay) {
    const auto finish_check = [this, revision] {
      if (is_broken_ || is_stalled()) return schedule_check_result(revision, 20ms);
      if (revision < store_.compacted_revision_) return report_compaction();
      is_checking_ = false;
      report_changes(verifier_.finish_check(store_.get_revision()));
    };
    store_.scheduler_.schedule_task(delay, scope_.bind(finish_check), &loop_);
  }

  void report_changes(std::vector<KeyChange> changes) {
    if (verifier_.needs_check() && !is_checking_) start_check();
    const auto callback = callback_;  // The callback may destroy the watch.
    if (!changes.empty()) callback(std::move(changes));
  }

  void deliver_changes() {
    if (is_broken_) return end_watch({ErrorCode::kUnavailable, "the simulated watch was disconnected"});
    if (revision_ < store_.compacted_revision_) return report_compaction();
    is_delivery_scheduled_ = false;
    if (is_stalled()) return schedule_delivery(20ms);
    std::vector<KeyChange> changes;
    for (; revision_ < store_.get_revision(); ++revision_.value) {
      for (const KeyChange& change : store_.history_[revision_.value]) {
        if (change.key.starts_with(prefix_)) changes.push_back(change);
      }
    }
    for (const KeyChange& change : changes)
      store_.get_key_traffic(prefix_).sent_bytes += change.value.value_or("").size();
    report_changes(verifier_.add_changes(std::move(changes)));
  }

  SimulatedMetadata& store_;
  const SimulatedLoop& loop_;
  std::string prefix_;
  Revision revision_;
  Callback<std::vector<KeyChange>> callback_;
  WatchVerifier verifier_{revision_};
  bool is_checking_ = false;
  bool is_delivery_scheduled_ = false;
  bool is_broken_ = false;
  CallbackScope scope_;
};

class SimulatedMetadata::Client final : public GuardedStore {
 public:
  Client(SimulatedMetadata& store, const SimulatedLoop& loop)
      : store_(store), scheduler_(store.scheduler_), random_(scheduler_.get_random()), loop_(loop) {}

  void get_key(const std::string& key, Callback<std::optional<KeyValue>> callback) override {
    ++store_.get_key_traffic(key).read_count;
    send_read(std::move(callback), [this, key] {
      std::optional<KeyValue> entry = store_.get_key(key);
      if (entry) store_.get_key_traffic(key).sent_bytes += entry->value.size();
      return entry;
    });
  }

  void get_keys(const std::vector<std::string>& keys, Callback<KeyLookups> callback) override {
    STORYLOG_CHECK(keys.size() <= Transaction::kMaxOperationCount, "key_count={}", keys.size());
    ++store_.get_key_traffic(keys.at(0)).read_count;
    send_read(std::move(callback), [this, keys] {
      KeyLookups entries;
      for (const std::string& key : keys) {
        const std::optional<KeyValue>& entry = entries.emplace_back(store_.get_key(key));
        if (entry) store_.get_key_traffic(key).sent_bytes += entry->value.size();
      }
      return entries;
    });
  }

  void list_keys(const std::string& prefix, Callback<KeyListing> callback) override {
    ++store_.get_key_traffic(prefix).read_count;
    send_read(std::move(callback), [this, prefix] {
      KeyListing listing = store_.list_keys(prefix);
      for (const KeyValue& entry : listing.entries) store_.get_key_traffic(prefix).sent_bytes += entry.value.size();
      return listing;
    });
  }

  void commit_transaction(Transaction transaction, Callback<std::optional<Revision>> callback) override {
    count_transaction(transaction);
    Request request = [this, transaction = std::move(transaction), callback = std::move(callback)](bool has_arrived) {
      if (has_arrived && is_guard_violated()) return report_violation(callback);
      send_reply(callback, execute_transaction(transaction, has_arrived));
    };
    if (store_.faults_.transaction_delay == 0s) return send_request(std::move(request));
    scheduler_.schedule_task(store_.faults_.transaction_delay, [this, request] { send_request(request); });
  }

  std::unique_ptr<MetadataWatch> watch_keys(const std::string& prefix, Revision revision,
                                            Callback<std::vector<KeyChange>> callback) override {
    auto watch = std::make_unique<Watch>(store_, loop_, prefix, revision, std::move(callback));
    if (is_guard_violated()) watch->break_connection();
    return watch;
  }

  void set_guard(MetadataGuard guard) override { guard_ = std::move(guard); }
  KnownRevisions get_known_revisions() const override { return {}; }

  void get_unguarded_key(const std::string& key, Callback<std::optional<KeyValue>> callback) override {
    send_request([this, key, callback = std::move(callback)](bool has_arrived) {
      send_reply(callback,
                 has_arrived ? Result<std::optional<KeyValue>>(store_.get_key(key)) : make_unavailable_error());
    });
  }

 private:
  using Request = std::function<void(bool has_arrived)>;

  bool is_guard_violated() {
    if (!guard_) return false;
    const std::string value = store_.get_key(guard_->cluster_key).value_or(KeyValue{}).value;
    if (value != guard_->cluster_value && loop_.is_alive && guard_->adopt_cluster_value(value))
      guard_->cluster_value = value;
    return value != guard_->cluster_value || store_.get_key(guard_->rollback_key);
  }

  template <typename T>
  void report_violation(const Callback<T>& callback) {
    const Callback<T> on_reply = [this, callback](const Result<T>& result) {
      guard_->on_violation(result.error());
      callback(result);
    };
    send_reply<T>(on_reply, Error{ErrorCode::kUnavailable, "refusing the simulated metadata store"});
  }

  void count_transaction(const Transaction& transaction) {
    if (transaction.writes.empty()) return;
    MetadataTraffic& traffic = store_.get_key_traffic(transaction.writes.back().key);
    ++traffic.transaction_count;
    traffic.written_key_count += transaction.writes.size();
    for (const Transaction::Write& write : transaction.writes) traffic.written_bytes += write.value.value_or("").size();
  }

  template <typename T, typename Read>
  void send_read(Callback<T> callback, Read read) {
    send_request([this, callback = std::move(callback), read = std::move(read)](bool has_arrived) {
      if (has_arrived && is_guard_violated()) return report_violation(callback);
      send_reply(callback, has_arrived ? Result<T>(read()) : Result<T>(make_unavailable_error()));
    });
  }

  // A request that was sent is executed even if its process pauses or ends.
  void send_request(Request request, Duration waited = {}) {
    const Duration delay =
        store_.draw_latency() + store_.machine_delays_[loop_.machine_name] + (waited > Duration::zero() ? 20ms : 0ms);
    scheduler_.schedule_task(delay, [this, request = std::move(request), waited = waited + delay]() mutable {
      if (!store_.faults_.is_stalled && store_.network_.is_reachable(loop_.machine_name, kMachineName)) {
        return request(!random_.draw_bool(store_.faults_.error_probability));
      }
      if (waited >= store_.faults_.request_timeout || !loop_.is_alive) return request(false);
      send_request(std::move(request), waited);
    });
  }

  template <typename T>
  void send_reply(const Callback<T>& callback, Result<T> result) {
    Duration delay = store_.draw_latency() + store_.machine_delays_[loop_.machine_name];
    if (result && !store_.network_.is_reachable(kMachineName, loop_.machine_name)) {
      result = make_unavailable_error();
      delay = store_.faults_.request_timeout;
    }
    scheduler_.schedule_task(
        delay, [callback, result = std::move(result)]() mutable { callback(std::move(result)); }, &loop_);
  }

  Result<std::optional<Revision>> execute_transaction(const Transaction& transaction, bool has_arrived) {
    if (!is_within_limits(transaction)) {
      return Error{ErrorCode::kInvalidArgument, "the transaction exceeds a limit or writes a key twice"};
    }
    if (!has_arrived) {
      if (random_.draw_bool(store_.faults_.late_commit_probability)) {
        scheduler_.schedule_task(random_.draw_duration(store_.faults_.late_commit_delay), [this, transaction] {
          if (!is_guard_violated()) store_.commit_transaction(transaction);
        });
      }
      return make_unavailable_error();
    }
    const std::optional<Revision> revision = store_.commit_transaction(transaction);
    if (!random_.draw_bool(store_.faults_.lost_reply_probability)) return revision;
    if (random_.draw_bool()) return make_unavailable_error();
    return store_.commit_transaction(transaction);  // The reply to a repeated request.
  }

  SimulatedMetadata& store_;
  Scheduler& scheduler_;
  SeededRandom& random_;
  const SimulatedLoop& loop_;
  std::optional<MetadataGuard> guard_;
};

void SimulatedMetadata::destroy_content() {
  entries_.clear();
  history_.resize(1);
  compacted_revision_ = {};
  break_watches();
}

void SimulatedMetadata::break_watches() {
  for (Watch* watch : watches_) watch->break_connection();
}

void SimulatedMetadata::compact_history() {
  compacted_revision_ = get_revision();
  for (Watch* watch : watches_) watch->schedule_probe();
}

void SimulatedMetadata::drop_unsent_changes() {
  for (Watch* watch : watches_) watch->drop_unsent_changes();
}

std::optional<KeyValue> SimulatedMetadata::get_key(const std::string& key) const {
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second);
}

KeyListing SimulatedMetadata::list_keys(const std::string& prefix) const {
  KeyListing listing{.revision = get_revision()};
  for (auto entry = entries_.lower_bound(prefix); entry != entries_.end() && entry->first.starts_with(prefix);
       ++entry) {
    listing.entries.push_back(entry->second);
  }
  return listing;
}

std::optional<Revision> SimulatedMetadata::commit_transaction(const Transaction& transaction) {
  for (const Transaction::Condition& condition : transaction.conditions) {
    if (get_key(condition.key).value_or(KeyValue{}).revision != condition.revision) return std::nullopt;
  }
  const Revision revision{get_revision().value + 1};
  std::vector<KeyChange> changes;
  for (const Transaction::Write& write : transaction.writes) {
    if (write.value) entries_[write.key] = {write.key, *write.value, revision};
    if (write.value || entries_.erase(write.key) > 0) changes.push_back({write.key, write.value, revision});
  }
  if (changes.empty()) return get_revision();
  history_.push_back(std::move(changes));
  for (Watch* watch : watches_) watch->schedule_delivery();
  return revision;
}

Revision SimulatedMetadata::put_key(const std::string& key, const std::string& value) {
  return commit_transaction({.writes = {{key, value}}}).value();
}

std::unique_ptr<GuardedStore> SimulatedMetadata::create_client(const SimulatedLoop& loop) {
  return std::make_unique<Client>(*this, loop);
}

}  // namespace storylog
