#include "access/token_use_collector.h"

#include <algorithm>

#include "metadata/keys.h"
#include "metadata/records.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr Duration kRoundInterval = 10s;
constexpr Duration kNodeTimeout = 500ms;
constexpr Duration kSaveInterval = 10min;

bool is_save_due(Timestamp last_use_time, Timestamp saved_time, Timestamp now) {
  return last_use_time > saved_time && now >= saved_time + kSaveInterval;
}

}  // namespace

TokenUseCollector::TokenUseCollector(Runtime& runtime, MetadataStore& metadata, ClusterClock& clock)
    : runtime_(runtime),
      metadata_(metadata),
      clock_(clock),
      client_(runtime, false, 2 * kRoundInterval),
      round_timer_(runtime, kRoundInterval, [this] { start_round(); }) {}

void TokenUseCollector::collect_uses(Callback<void> callback) {
  const auto on_nodes = [this, callback = std::move(callback)](const Result<std::vector<NodeRecord>>& nodes) {
    if (!nodes) return callback(nodes.error());
    query_nodes(*nodes, scope_.bind([callback] { callback({}); }));
  };
  list_records<NodeRecord>(metadata_, std::string(kNodePrefix), scope_.bind(on_nodes));
}

void TokenUseCollector::apply_last_use(TokenDescription& token) const {
  if (const auto use = uses_.find(token.id); use != uses_.end())
    token.last_used_at = std::max(token.last_used_at.value_or(Timestamp()), use->second.last_use_time);
}

void TokenUseCollector::start_round() {
  if (!std::exchange(is_round_running_, true)) collect_uses([this](const Result<void>&) { save_uses(""); });
}

void TokenUseCollector::query_nodes(const std::vector<NodeRecord>& nodes, Task on_finished) {
  const auto query_node = [this, nodes](size_t index, const Task& on_done) {
    const auto on_reply = [this, address = nodes[index].address, on_done](const Result<ListTokenUsesReply>& reply) {
      if (!reply) return on_done();
      collected_times_[address] = reply->time;
      for (const auto& [id, time] : reply->last_use_times)
        uses_[id].last_use_time = std::max(uses_[id].last_use_time, time);
      on_done();
    };
    const Address& address = nodes[index].address;
    client_.call(address, ListTokenUsesRequest{collected_times_[address]}, kNodeTimeout, on_reply);
  };
  run_concurrent_loop(runtime_, nodes.size(), SIZE_MAX, query_node, std::move(on_finished));
}

void TokenUseCollector::save_uses(const std::string& previous_id) {
  const Timestamp now = clock_.get_time();
  const auto use = std::find_if(uses_.upper_bound(previous_id), uses_.end(), [now](const auto& entry) {
    return is_save_due(entry.second.last_use_time, entry.second.saved_time, now);
  });
  is_round_running_ = use != uses_.end();
  if (!is_round_running_) return;
  const auto set_last_use = [now, time = use->second.last_use_time](std::optional<TokenRecord>& record, Transaction&) {
    if (!record || !is_save_due(time, record->description.last_used_at.value_or(Timestamp()), now)) return false;
    record->description.last_used_at = time;
    return true;
  };
  const auto on_saved = [this, id = use->first](const Result<StoredRecord<TokenRecord>>& stored) {
    is_round_running_ = stored.has_value();
    if (!stored) return;
    if (stored->record) {
      uses_[id].saved_time = stored->record->description.last_used_at.value_or(Timestamp());
    } else {
      uses_.erase(id);
    }
    save_uses(id);
  };
  update_record<TokenRecord>(metadata_, scope_, make_token_key(use->first), set_last_use, on_saved);
}

}  // namespace storylog
