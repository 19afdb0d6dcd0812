#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered_map.hpp>

#include <array>
#include <list>
#include <memory>

#include "keeper/append/checked_append.h"
#include "keeper/append/dictionary_provider.h"
#include "keeper/append/id_registrar.h"
#include "keeper/append/load_meter.h"
#include "keeper/ids/id_lookup.h"
#include "keeper/partition_context.h"
#include "runtime/callback_scope.h"
#include "runtime/periodic_timer.h"

namespace storylog::keeper {

// The append path of a partition's leader. Exists from start_leading to stop_leading.
//
// A request that must wait, for the clock or its id check, is held together with everything that the same writer
// sends to the same shard after it. Other writers are not delayed.
class Appender final : public AppendSink {
 public:
  Appender(PartitionContext& partition, Proposer& proposer, LoadMeter& load_meter);

  void submit_append(AppendCall call);
  const DictionaryProvider& get_dictionaries() const { return dictionaries_; }
  // Required after each entry that ends a shard. Does not call the log.
  void handle_shard_end();
  // Rejects all queued and held requests. Required before destruction.
  void reject_waiting_appends(const Rejection& rejection);

  PartitionId get_partition() const override { return partition_.id; }
  size_t get_backlog_bytes() const override { return proposer_.get_backlog_bytes(); }
  void process_append(AppendCall call) override;

 private:
  using StreamKey = std::pair<ShardId, WriterId>;
  using SequenceMap = boost::unordered_flat_map<StreamKey, uint64_t>;

  enum class HoldState : uint8_t {
    kLookingUpIds,
    kRegisteringIds,
    kCheckingExpiry,
    kChecked,  // Waits for the stream's earlier appends, or for the clock.
    kRejected,
  };

  struct HeldAppend {
    explicit HeldAppend(CheckedAppend checked_append) : append(std::move(checked_append)) {}

    StreamKey get_stream_key() const { return {append.get_call().request.shard, append.get_call().request.writer}; }

    CheckedAppend append;
    HoldState state = HoldState::kChecked;
    std::unique_ptr<IdLookup> lookup;      // With kLookingUpIds.
    std::unique_ptr<Rejection> rejection;  // With kRejected.
    CallbackScope scope;
  };

  struct HeldStream {
    std::list<HeldAppend> appends;
    std::unique_ptr<Timer> clock_timer;
    size_t* chronicle_cost = nullptr;  // In `chronicle_held_costs_`.
  };

  // These reject the call if they return null or false.
  const StoredShard* require_open_shard(const AppendCall& call);
  static bool require_sequence(const AppendCall& call, uint64_t last_sequence);
  bool require_event_count(const AppendCall& call, const StoredShard& shard);
  bool require_rate_quota(const CheckedAppend& append, const StoredShard& shard);
  bool require_id_horizon(const CheckedAppend& append, const StoredShard& shard, Timestamp partition_clock) const;

  // Refuses the new events if the story may store no more.
  void check_storage(const CheckedAppend& append, const StoredShard& shard, EventRefusals& refusals) const;
  void throttle_append(const AppendCall& call, const StoredShard& shard, Rejection rejection);
  // See AppendReply::max_event_count.
  uint64_t get_max_event_count(const StoredShard& shard) const;
  uint64_t get_last_sequence(const StreamKey& key) const;
  void hold_append(CheckedAppend append, const StoredShard& shard, IdStep step);

  // The duplicate check of a held append: id lookups, the registration, then the expiry of its originals, which
  // may start it again.
  std::optional<Timestamp> find_expirable_original(const CheckedAppend& append, const StoredShard& shard) const;
  void start_step(HeldAppend& held, const StoredShard& shard, IdStep step);
  void finish_lookup(HeldAppend& held, const Result<IdStep>& step);
  void finish_registration(HeldAppend& held, const Rejection* rejection);
  void finish_expiry_check(HeldAppend& held, const Result<ExpiryStatus>& status);
  // Rejects the events whose originals are not known.
  void fail_id_check(HeldAppend& held, Rejection rejection);
  void reject_held_append(HeldAppend& held, Rejection rejection);

  // Answers the stream's appends in order, until one must wait.
  void resume_stream(StreamKey key);
  // Returns whether the stream's first append was answered.
  bool try_finish_first_append(HeldStream& stream);
  // Answers the request and returns zero, or returns the time until the clock permits its stamps.
  Duration try_finish_append(const CheckedAppend& append, const StoredShard& shard, Timestamp partition_clock);
  void store_events(const CheckedAppend& append, const StoredShard& shard, Timestamp partition_clock,
                    const EventRefusals& refusals);

  PartitionContext& partition_;
  Proposer& proposer_;
  LoadMeter& load_meter_;
  IdRegistrar registrar_{partition_};
  DictionaryProvider dictionaries_{partition_};
  boost::unordered_map<StreamKey, HeldStream> held_streams_;
  size_t held_cost_ = 0;
  std::array<size_t, 1024> chronicle_held_costs_{};  // By the hash of the chronicle's name.
  // The last processed request of each stream, in two generations. Removing a stream causes at most a retry.
  SequenceMap recent_sequences_;
  SequenceMap older_sequences_;
  PeriodicTimer sequence_expiry_timer_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
