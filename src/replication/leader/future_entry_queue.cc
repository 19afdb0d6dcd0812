#include "replication/leader/future_entry_queue.h"

namespace storylog {
namespace {

// Bounds the stall that a logged entry can cause. Only a leader without an acknowledgement for this long needs a probe.
constexpr Duration kMaxClockLead = 5s;
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kProbeTimeout = 2s;

}  // namespace

bool FutureEntryQueue::is_confirmed(const LogEntry& entry) const {
  return entry.clock - kMaxClockLead <= follower_time_;
}

bool FutureEntryQueue::try_add_entry(const LogEntry& entry) {
  if (entries_.empty() && is_confirmed(entry)) return false;
  entries_.push_back(entry);
  size_bytes_ += entry.content.payload.size();
  if (entries_.size() == 1) probe_followers();
  return true;
}

void FutureEntryQueue::probe_followers() {
  if (entries_.empty()) return;
  probe_timer_->start(kProbeInterval, [this] { probe_followers(); });
  for (size_t index = 1; index < epoch_.members.size(); ++index) {
    const EpochMember& member = epoch_.members[index];
    const auto on_reply = [this, name = member.node.name](const Result<ProbeReply>& reply) {
      if (!reply || reply->node_name != name) return;
      record_follower_time(reply->status.cluster_time);
      release_entries();
    };
    state_.context.call_keeper(member.node, ProbeRequest{state_.key.get_version()}, kProbeTimeout,
                               scope_.bind(on_reply));
  }
}

void FutureEntryQueue::release_entries() {
  while (!entries_.empty() && is_confirmed(entries_.front())) {
    const LogEntry entry = std::move(entries_.front());
    entries_.pop_front();
    size_bytes_ -= entry.content.payload.size();
    append_entry_(entry);
  }
}

}  // namespace storylog
