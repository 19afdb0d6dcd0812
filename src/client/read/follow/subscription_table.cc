#include "client/read/follow/subscription_table.h"

#include <algorithm>

namespace storylog {
namespace {

constexpr size_t kMaxListedSubscriptionCount = 4096;

auto make_group_key(const ReadContext& context, const EventFilter& filter, Duration open_duration) {
  return std::tuple(context.get_id(), is_empty_filter(filter), open_duration);
}

std::optional<Timestamp> find_closed_time(const FeedUpdate& update, Duration open_duration) {
  const auto closed_time = std::ranges::find(update.closed_times, open_duration, &ClosedTime::open_duration);
  return closed_time == update.closed_times.end() ? std::nullopt : std::optional(closed_time->closed_through);
}

void record_closed_time(VerdictTracker::Source& source, Timestamp closed_through) {
  source.record_progress({std::min(closed_through, source.get_end())}, closed_through);
}

}  // namespace

SubscriptionTable::Demand SubscriptionTable::Group::get_demand() const {
  // A narrow window closes the nanosecond of the partition clock too.
  const Duration closing_delay = open_duration > 0ns ? open_duration : -1ns;
  const Timestamp awaited_time = context.get_awaited_time();
  return {awaited_time >= Timestamp::max() - open_duration ? Timestamp::max() : awaited_time + closing_delay,
          context.get_busy_until(), context.get_pacer().get_page_interval()};
}

uint64_t SubscriptionTable::add_subscription(Subscriber& subscriber, ReadContext& context, const EventFilter& filter,
                                             Duration open_duration) {
  const auto [element, is_new] =
      groups_.try_emplace(make_group_key(context, filter, open_duration), *this, context, filter, open_duration);
  Group& group = element->second;
  ++group.subscription_count;
  subscriptions_.emplace_hint(subscriptions_.end(), ++last_id_, Subscription{&subscriber, &group});
  unconfirmed_ids_.insert(unconfirmed_ids_.end(), last_id_);
  if (is_new) {
    context.add_demand_listener(group);
    group.handle_demand_change();
  }
  return last_id_;
}

void SubscriptionTable::remove_subscription(uint64_t id) {
  const auto [subscriber, group] = subscriptions_.at(id);
  subscriptions_.erase(id);
  unconfirmed_ids_.erase(id);
  subscriber->get_source().share_progress(nullptr);
  if (--group->subscription_count == 0)
    groups_.erase(make_group_key(group->context, group->filter, group->open_duration));
}

void SubscriptionTable::release_subscription(uint64_t id) {
  const auto element = subscriptions_.find(id);
  if (element == subscriptions_.end()) return;
  Subscriber& subscriber = *element->second.subscriber;
  remove_subscription(id);
  subscriber.handle_release();
}

void SubscriptionTable::release_subscriptions() {
  while (!subscriptions_.empty()) release_subscription(subscriptions_.begin()->first);
}

bool SubscriptionTable::list_subscriptions(uint64_t& last_id, std::vector<SubscriptionBatch>& batches) const {
  const Group* batch_group = nullptr;
  auto element = subscriptions_.upper_bound(last_id);
  for (size_t count = 0; element != subscriptions_.end() && count < kMaxListedSubscriptionCount; ++element, ++count) {
    const auto [subscriber, group] = element->second;
    if (std::exchange(batch_group, group) != group) {
      const ReadParameters& parameters = group->context.get_parameters();
      batches.push_back(
          {group->filter, parameters.end, get_large_page_bytes(parameters.page_bytes), group->open_duration});
      count += group->filter.kinds.size() + group->filter.run_ids.size();
    }
    last_id = element->first;
    batches.back().subscriptions.push_back(subscriber->describe_subscription());
    batches.back().subscriptions.back().id = last_id;
  }
  if (element == subscriptions_.end()) last_id = last_id_;
  return element != subscriptions_.end();
}

SubscriptionTable::Demand SubscriptionTable::compute_demand(Timestamp partition_clock) const {
  Demand total;
  for (const auto& [key, group] : groups_) {
    const Demand demand = group.get_demand();
    if (demand.wake_clock > partition_clock) total.wake_clock = std::min(total.wake_clock, demand.wake_clock);
    total.busy_until = std::max(total.busy_until, demand.busy_until);
    total.page_interval = std::min(total.page_interval, demand.page_interval);
  }
  return total;
}

void SubscriptionTable::apply_update(FeedUpdate& update, SharedBytes attachment) {
  for (FeedPage& page : update.pages) {
    SharedBytes bytes = std::exchange(attachment, attachment.substr(page.size_bytes)).substr(0, page.size_bytes);
    const auto element = subscriptions_.find(page.subscription);
    if (element == subscriptions_.end()) continue;
    element->second.group->context.get_pacer().record_events(update.partition_clock, update.page_interval);
    const uint64_t id = element->first;
    Subscriber& subscriber = *element->second.subscriber;
    subscriber.handle_page(std::move(page), std::move(bytes));
    if (!subscriber.defer_progress({})) continue;
    subscriber.get_source().share_progress(nullptr);
    unconfirmed_ids_.insert(id);
  }
  for (const uint64_t id : update.released) release_subscription(id);
  apply_closed_times(update);
}

void SubscriptionTable::apply_closed_times(const FeedUpdate& update) {
  for (auto& [key, group] : groups_) {
    const std::optional<Timestamp> closed_through = find_closed_time(update, group.open_duration);
    // Another replica may have confirmed a subscription that this one has yet to receive.
    if (!closed_through || !group.progress || group.last_confirmed_id > update.last_subscription) continue;
    record_closed_time(*group.progress, *closed_through);
    group.context.schedule_update();
  }
  for (auto next = unconfirmed_ids_.begin(); next != unconfirmed_ids_.end() && *next <= update.last_subscription;) {
    const auto id = next++;
    const auto [subscriber, group] = subscriptions_.at(*id);
    const std::optional<Timestamp> closed_through = find_closed_time(update, group->open_duration);
    if (!closed_through || subscriber->defer_progress(*closed_through)) continue;
    VerdictTracker::Source& source = subscriber->get_source();
    group->context.schedule_update();
    if (!group->progress) {
      group->progress.emplace(group->context.get_tracker(), std::string(), false, StoryPosition(), source.get_end());
      record_closed_time(*group->progress, *closed_through);
    }
    if (*closed_through < group->progress->get_closed_through()) {
      record_closed_time(source, *closed_through);
      continue;
    }
    source.share_progress(&*group->progress);
    group->last_confirmed_id = std::max(group->last_confirmed_id, *id);
    unconfirmed_ids_.erase(id);
  }
}

}  // namespace storylog
