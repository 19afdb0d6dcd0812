#include "keeper/claims/answered_calls.h"

#include <algorithm>

#include "core/hash.h"

namespace storylog::keeper {
namespace {

constexpr uint64_t kNoncesPerReply = 64;  // About the ratio of their sizes.

int64_t get_group_index(const ChangeClaimRequest& request) { return request.deadline.time_since_epoch() / 1s; }

uint64_t compute_nonce_hash(const ChangeClaimRequest& request) {
  return compute_hash64(fmt::format("{}/{}", request.shard, request.nonce));
}

}  // namespace

AnsweredCalls::AnsweredCalls(uint64_t max_nonce_count)
    : nonce_counts_(max_nonce_count), reply_counts_(max_nonce_count / kNoncesPerReply) {}

void AnsweredCalls::add_call(const std::string& chronicle_name, const ChangeClaimRequest& request,
                             ChangeClaimReply reply) {
  Chronicle& chronicle = chronicles_[chronicle_name];
  if (!is_repeatable_call(request)) {
    NonceGroup& group = chronicle.nonce_groups[get_group_index(request)];
    group.max_deadline = std::max(group.max_deadline, request.deadline);
    if (group.hashes.insert(compute_nonce_hash(request)).second) nonce_counts_.add_amount(chronicle_name, 1);
  }
  // Removing two lets a chronicle return to its share after that has shrunk.
  for (int count = 0; count < 2 && reply_counts_.exceeds_share(chronicle_name); ++count)
    remove_oldest_reply(chronicle_name, chronicle);
  const auto [entry, is_new] = chronicle.replies.emplace(CallKey(request.shard, request.nonce), std::move(reply));
  if (!is_new) return;
  chronicle.reply_order.emplace_back(request.deadline, entry);
  reply_counts_.add_amount(chronicle_name, 1);
}

void AnsweredCalls::remove_oldest_reply(const std::string& chronicle_name, Chronicle& chronicle) {
  chronicle.replies.erase(chronicle.reply_order.front().second);
  chronicle.reply_order.pop_front();
  reply_counts_.remove_amount(chronicle_name, 1);
}

const ChangeClaimReply* AnsweredCalls::find_reply(const std::string& chronicle_name,
                                                  const ChangeClaimRequest& request) const {
  const auto chronicle = chronicles_.find(chronicle_name);
  if (chronicle == chronicles_.end() || may_have_removed(request.deadline)) return nullptr;
  const auto reply = chronicle->second.replies.find({request.shard, request.nonce});
  return reply == chronicle->second.replies.end() ? nullptr : &reply->second;
}

bool AnsweredCalls::has_nonce(const std::string& chronicle_name, const ChangeClaimRequest& request) const {
  const auto chronicle = chronicles_.find(chronicle_name);
  if (chronicle == chronicles_.end()) return false;
  const auto group = chronicle->second.nonce_groups.find(get_group_index(request));
  return group != chronicle->second.nonce_groups.end() && group->second.hashes.contains(compute_nonce_hash(request));
}

void AnsweredCalls::remove_calls(Timestamp partition_clock) {
  constexpr size_t kMaxRemovedReplyCount = 4096;  // Bounds the time of this call.
  size_t removed_count = 0;
  for (auto next = chronicles_.begin(); next != chronicles_.end();) {
    const auto entry = next++;
    auto& [chronicle_name, chronicle] = *entry;
    auto& groups = chronicle.nonce_groups;
    for (; !groups.empty() && groups.begin()->second.max_deadline < partition_clock; groups.erase(groups.begin())) {
      max_removed_deadline_ = std::max(max_removed_deadline_, groups.begin()->second.max_deadline);
      nonce_counts_.remove_amount(chronicle_name, groups.begin()->second.hashes.size());
    }
    while (!chronicle.replies.empty() && chronicle.reply_order.front().first < partition_clock &&
           removed_count++ < kMaxRemovedReplyCount)
      remove_oldest_reply(chronicle_name, chronicle);
    if (groups.empty() && chronicle.replies.empty()) chronicles_.erase(entry);
  }
}

}  // namespace storylog::keeper
