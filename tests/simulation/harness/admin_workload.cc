#include "simulation/harness/admin_workload.h"

#include "client/admin_operations.h"
#include "client/counted_change.h"
#include "core/coverage.h"
#include "core/logging.h"

namespace storylog::simulation {
namespace {

constexpr Duration kMaxInterval = 6s;
constexpr Duration kTimeout = 2s;

}  // namespace

AdminWorkload::AdminWorkload(ClientContext& client)
    : client_(client), timer_(client, kMaxInterval, [this] { start_random_operation(); }) {
  if (client.scenario.contended_story_count == 0) return;
  contended_story_timer_.emplace(client, client.random.draw_choice<Duration>({2s, kMaxInterval}), [this] {
    reshard_story(client_.draw_contended_story(), {1, 2, 3, 4, 6});
  });
}

void AdminWorkload::start_random_operation() {
  const Scenario& scenario = client_.scenario;
  if (scenario.has_resharding && client_.random.draw_bool(0.7))
    reshard_story(client_.random.draw_element(scenario.stories), {{}, 1, 1, 2, 3, 5});
  if (scenario.has_drains && client_.random.draw_bool(0.3)) change_random_node();
  if (scenario.temporary_story.empty()) return;
  if (scenario.retention) return change_retention(*scenario.retention);
  if (client_.random.draw_bool(0.2)) return delete_temporary_story();
  if (scenario.has_recreation) create_temporary_story();
}

void AdminWorkload::reshard_story(const std::string& story,
                                  std::initializer_list<std::optional<uint32_t>> shard_counts) {
  const std::optional<uint32_t> shard_count = client_.random.draw_choice(shard_counts);
  STORYLOG_LOG(kInfo, "resharding story={} to shard_count={}", story, shard_count.value_or(0));
  send_counted_change(client_.session, ReshardStoryRequest{story, shard_count}, kTimeout,
                      [](const Result<StorySummary>& summary) {
                        if (summary) STORYLOG_COVER("workload.resharded");
                      });
}

void AdminWorkload::change_random_node() {
  const ChangeNodeRequest request{client_.random.draw_choice({"keeper-0", "keeper-1", "merger-0"}),
                                  client_.random.draw_choice({NodeChange::kDrain, NodeChange::kCancelDrain})};
  if (client_.state.removed_nodes.contains(request.name)) return;
  if (client_.state.are_drains_suspended && request.change == NodeChange::kDrain) return;
  STORYLOG_LOG(kInfo, "changing node={} to is_draining={}", request.name, request.change == NodeChange::kDrain);
  send_counted_change(client_.session, request, kTimeout, [](const Result<ChangeNodeReply>& reply) {
    if (reply) STORYLOG_COVER("workload.node_changed");
  });
}

void AdminWorkload::delete_temporary_story() {
  const std::string& story = client_.scenario.temporary_story;
  STORYLOG_LOG(kInfo, "deleting story={}", story);
  client_.state.history.deleted_stories.emplace(story, client_.simulator.get_time());
  DeletionCall& call = client_.state.history.deletions.emplace_back(DeletionCall{story, client_.simulator.get_time()});
  delete_story(client_.session, story, kTimeout, [&call, &simulator = client_.simulator](const Result<void>& deleted) {
    if (!deleted) return;
    STORYLOG_COVER("workload.story_deleted");
    call.success_time = simulator.get_time();
  });
}

void AdminWorkload::create_temporary_story() {
  const std::string& story = client_.scenario.temporary_story;
  STORYLOG_LOG(kInfo, "creating story={}", story);
  client_.state.history.recreated_stories.insert(story);
  const StorySettings settings{.expected_events_per_second = client_.random.draw_choice({1, 50'000})};
  send_counted_change(client_.session, CreateStoryRequest{story, settings}, kTimeout,
                      [](const Result<StorySummary>& summary) {
                        if (summary) STORYLOG_COVER("workload.story_created");
                      });
}

void AdminWorkload::change_retention(Duration retention) {
  const std::string& story = client_.scenario.temporary_story;
  client_.state.history.retentions[story] = retention;
  const SetRetentionRequest request{story, retention * client_.random.draw_choice({0, 1, 1, 1, 1, 2})};
  STORYLOG_LOG(kInfo, "setting story={} to retention={}", story, request.retention);
  send_counted_change(client_.session, request, kTimeout, [](const Result<StorySummary>& summary) {
    if (summary) STORYLOG_COVER("workload.retention_changed");
  });
}

}  // namespace storylog::simulation
