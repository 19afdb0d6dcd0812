#include "clock/time_sampler.h"

#include <algorithm>

#include "metadata/machine.h"

namespace storylog {
namespace {

constexpr ptrdiff_t kMaxReferenceCount = 5;
constexpr ptrdiff_t kMaxPeerCount = 4;
constexpr ptrdiff_t kMinSourceCount = 2;  // To outvote the local clock.
constexpr uint64_t kReplacementFailureCount = 3;
constexpr Duration kSampleTimeout = 500ms;
constexpr Duration kMaxReplyAge = 2 * kSampleTimeout;

}  // namespace

TimeSampler::TimeSampler(Runtime& runtime, ClusterId cluster, TimeSourceAddress self)
    : runtime_(runtime), cluster_(cluster), self_(std::move(self)), client_(runtime) {}

void TimeSampler::offer_sources(const std::vector<TimeSourceAddress>& candidates) {
  for (const TimeSourceAddress& candidate : candidates) offer_source(candidate);
}

void TimeSampler::replace_random_peer(std::vector<TimeSourceAddress> nodes) {
  std::vector<Address> peers;
  std::vector<Address> candidates;
  for (const auto& [address, source] : sources_) {
    if (!source.is_reference) peers.push_back(address);
    if (source.last_reply) std::ranges::copy(source.last_reply->known_sources, std::back_inserter(nodes));
  }
  for (const TimeSourceAddress& node : nodes) {
    if (!node.is_reference && is_new_source(node.address)) candidates.push_back(node.address);
  }
  if (candidates.empty()) return;
  if (std::ssize(peers) >= kMaxPeerCount) sources_.erase(peers[runtime_.generate_random() % peers.size()]);
  offer_source({candidates[runtime_.generate_random() % candidates.size()]});
}

std::vector<TimeSourceAddress> TimeSampler::list_known_sources() const {
  std::vector<TimeSourceAddress> known_sources = {self_};
  for (const auto& [address, source] : sources_) {
    if (source.last_reply) known_sources.push_back({address, source.is_reference});
  }
  return known_sources;
}

std::vector<Address> TimeSampler::list_references() const {
  std::vector<Address> references;
  if (self_.is_reference) references.push_back(self_.address);
  for (const auto& [address, source] : sources_) {
    if (source.is_reference) references.push_back(address);
  }
  return references;
}

bool TimeSampler::have_answered_from(const std::vector<TimeSourceAddress>& nodes, const MachineId& machine) const {
  return std::ranges::all_of(nodes, [&](const TimeSourceAddress& node) {
    return machines_.contains(node.address) && is_same_machine(machines_.at(node.address), machine);
  });
}

bool TimeSampler::have_most_peers_answered(const std::map<Address, std::string>& node_names) const {
  const auto has_answered = [&](const Address& address) { return machines_.contains(address); };
  const auto is_silent = [&](const Address& address) {
    const auto name = node_names.find(address);
    return !has_answered(address) && (name == node_names.end() || !answered_names_.contains(name->second));
  };
  return sampled_peers_.empty() ||
         std::ranges::count_if(sampled_peers_, has_answered) > std::ranges::count_if(sampled_peers_, is_silent);
}

void TimeSampler::sample_sources(Task on_complete) {
  if (sources_.empty()) return runtime_.post_task(scope_.bind(std::move(on_complete)));
  pending_reply_count_ = sources_.size();
  const GetTimeRequest request{cluster_, list_known_sources()};
  const MonotonicTime send_time = runtime_.get_monotonic_time();
  for (const auto& entry : sources_) {
    const Address& address = entry.first;
    if (!entry.second.is_reference) sampled_peers_.insert(address);
    client_.call(address, request, kSampleTimeout, [this, address, send_time, on_complete](Result<GetTimeReply> reply) {
      const auto source = sources_.find(address);
      if (reply && reply->cluster == cluster_) {
        machines_[address] = reply->machine;
        answered_names_.insert(reply->node_name);
      }
      if (source != sources_.end()) record_reply(source->second, send_time, std::move(reply));
      if (--pending_reply_count_ == 0) on_complete();
    });
  }
}

std::vector<ClockReading> TimeSampler::list_readings(MonotonicTime now, Timestamp local_time) const {
  std::vector<ClockReading> readings;
  for (const auto& [address, source] : sources_) {
    // If the local clock has jumped since the reply, the extrapolation would confirm that jump.
    if (!source.last_reply || now - source.reply_time > kMaxReplyAge) continue;
    const GetTimeReply& reply = *source.last_reply;
    const Duration offset = source.best_sample.extrapolate_time(now) - local_time;
    readings.push_back({.offset = offset,
                        .wall_offset = offset + (reply.wall_time - reply.time),
                        .error = source.best_sample.extrapolate_error(now),
                        .is_reference = reply.is_reference,
                        .is_synchronized = reply.is_synchronized,
                        .jump_count = reply.jump_count,
                        .machine = reply.machine,
                        .recorded_time = reply.recorded_time,
                        .is_provisional = reply.is_provisional,
                        .suspected_lead = reply.suspected_lead});
  }
  return readings;
}

void TimeSampler::offer_source(const TimeSourceAddress& candidate) {
  if (!is_new_source(candidate.address)) return;
  const auto has_same_kind = [&](const auto& entry) { return entry.second.is_reference == candidate.is_reference; };
  if (std::ranges::count_if(sources_, has_same_kind) >= (candidate.is_reference ? kMaxReferenceCount : kMaxPeerCount)) {
    const auto failed_source = std::ranges::find_if(sources_, [&](const auto& entry) {
      return has_same_kind(entry) && entry.second.failure_count >= kReplacementFailureCount;
    });
    if (failed_source == sources_.end()) return;
    sources_.erase(failed_source);
  }
  sources_[candidate.address].is_reference = candidate.is_reference;
}

// A node that no other samples learns of sources only from replies. It takes as few of their peers as possible, because
// all such nodes receive the same reply.
void TimeSampler::add_missing_sources(const std::vector<TimeSourceAddress>& candidates) {
  for (const TimeSourceAddress& candidate : candidates) {
    if (candidate.is_reference) offer_source(candidate);
  }
  const auto is_usable = [](const auto& entry) { return entry.second.failure_count < kReplacementFailureCount; };
  for (const TimeSourceAddress& candidate : candidates) {
    if (std::ranges::count_if(sources_, is_usable) < kMinSourceCount) offer_source(candidate);
  }
}

void TimeSampler::record_reply(Source& source, MonotonicTime send_time, Result<GetTimeReply> reply) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration round_trip = now - send_time;
  // After a pause of this process, a reply can be delivered long after its timeout.
  if (!reply || reply->cluster != cluster_ || round_trip > kSampleTimeout) {
    ++source.failure_count;
    source.last_reply.reset();
    return;
  }
  const Sample sample{.local_time = now, .remote_time = reply->time + round_trip / 2, .error = round_trip / 2};
  const Duration best_error = source.best_sample.extrapolate_error(now);
  const Duration difference = std::chrono::abs(sample.remote_time - source.best_sample.extrapolate_time(now));
  // Samples that contradict each other show that one of the two clocks was corrected or frozen in between.
  if (sample.error <= best_error || difference > sample.error + best_error) source.best_sample = sample;
  source.is_reference = reply->is_reference;
  source.failure_count = 0;
  source.last_reply = std::move(*reply);
  source.reply_time = now;
  add_missing_sources(source.last_reply->known_sources);
}

}  // namespace storylog
