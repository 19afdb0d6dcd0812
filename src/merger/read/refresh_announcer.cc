#include "merger/read/refresh_announcer.h"

#include "merger/read/record_refresher.h"
#include "runtime/concurrent_loop.h"
#include "schema/catalog_refresh_messages.h"

namespace storylog {
namespace {

constexpr Duration kRetryDelay = 500ms;

}  // namespace

void RefreshAnnouncer::announce_change(StoryId story, const Task& on_done) {
  std::vector<NodeRecord> live_mergers;
  for (const NodeStatus& merger : tiers_.directory.get_mergers())
    merger.is_live ? live_mergers.push_back(merger.node) : add_to_backlog(merger.node.name, story);
  const auto send_request = [=, this](size_t index, const Task& on_replied) {
    tiers_.get_rpc_client().call(
        live_mergers[index].address, RefreshCatalogRecordRequest{story}, kMaxCatalogRecordAge,
        [this, story, on_replied, name = live_mergers[index].name](const Result<EmptyReply>& reply) {
          if (!reply) add_to_backlog(name, story);
          on_replied();
        });
  };
  run_concurrent_loop(tiers_.runtime, live_mergers.size(), SIZE_MAX, send_request, on_done);
}

void RefreshAnnouncer::add_to_backlog(const std::string& merger_name, StoryId story) {
  backlogs_[merger_name].stories.insert(story);
  if (retry_timer_->is_pending()) return;
  retry_timer_->start(kRetryDelay, [this] {
    std::vector<std::string> idle_names;
    for (const auto& [name, backlog] : backlogs_) {
      if (!backlog.is_sending) idle_names.push_back(name);
    }
    for (const std::string& name : idle_names) send_next_request(name);
  });
}

// A merger gets one request at a time, so one that is down costs the same for any number of stories.
void RefreshAnnouncer::send_next_request(const std::string& merger_name) {
  const std::vector<NodeStatus>& mergers = tiers_.directory.get_mergers();
  const auto merger =
      std::ranges::find_if(mergers, [&](const NodeStatus& status) { return status.node.name == merger_name; });
  Backlog& backlog = backlogs_.at(merger_name);
  if (merger == mergers.end() || backlog.stories.empty()) {
    backlogs_.erase(merger_name);
    return;
  }
  backlog.is_sending = true;
  const StoryId story = backlog.stories.extract(backlog.stories.begin()).value();
  tiers_.get_rpc_client().call(merger->node.address, RefreshCatalogRecordRequest{story}, kMaxCatalogRecordAge,
                               [this, merger_name, story](const Result<EmptyReply>& reply) {
                                 backlogs_.at(merger_name).is_sending = false;
                                 if (reply || !is_retryable(reply.error().code)) return send_next_request(merger_name);
                                 add_to_backlog(merger_name, story);
                               });
}

}  // namespace storylog
