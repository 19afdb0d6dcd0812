#include "simulation/harness/accepted_loss_check.h"

#include "client/loss_operations.h"
#include "client/read/range_reader.h"
#include "client/write/story_writer.h"
#include "core/coverage.h"
#include "core/logging.h"
#include "merger/catalog/catalog_storage.h"
#include "merger/files/archive_objects.h"
#include "merger/files/file_summary.h"
#include "metadata/keys.h"
#include "schema/protocol/admin_messages.h"

namespace storylog::simulation {
namespace {

constexpr const char* kStoryPath = "loss/story";
constexpr Duration kStepTimeout = 120s;
constexpr Duration kCallTimeout = 20s;

class AcceptedLossCheck {
 public:
  AcceptedLossCheck(Simulator& simulator, SimulatedCluster& cluster, const Scenario& scenario)
      : simulator_(simulator), cluster_(cluster), scenario_(scenario) {}

  Result<void> run_steps() {
    if (Result<void> created = create_story(); !created) return created;
    for (int round_count = random_.draw_choice({1, 3}); round_count > 0; --round_count) {
      if (Result<void> appended = append_new_events(); !appended) return appended;
      simulator_.run_for(random_.draw_duration({0s, 2s}));
    }
    if (!wait_for_publication()) return {};
    // Without a delay, the keepers have not trimmed yet. Retries fill the mergers' caches.
    if (random_.draw_bool(0.6)) {
      simulator_.run_for(random_.draw_duration({0s, 10s}));
      if (Result<void> retried = retry_all_events(); !retried) return retried;
    }
    const std::vector<std::string> object_keys = destroy_random_file();
    start_random_fault();
    const Result<void> accepted = repeat_call<void>(
        [&](auto callback) { accept_story_loss(session_, kStoryPath, kCallTimeout, callback, object_keys); });
    if (!accepted) return add_error_context(accepted.error(), "accept-loss");
    if (read_catalog_record().abandonment_count > 0) STORYLOG_COVER("workload.retry_after_abandonment");
    if (Result<void> retried = retry_all_events(); !retried) return retried;
    simulator_.run_for(random_.draw_choice<Duration>({0s, 5s, 25s}));
    return check_replay();
  }

 private:
  // Repeats the call after each transient error.
  template <typename T>
  Result<T> repeat_call(const std::function<void(Callback<T>)>& start_call) {
    for (const Timestamp deadline = simulator_.get_time() + kStepTimeout;; simulator_.run_for(100ms)) {
      const auto result = std::make_shared<std::optional<Result<T>>>();
      start_call([result](Result<T> value) { *result = std::move(value); });
      STORYLOG_CHECK(simulator_.run_until([&] { return result->has_value(); }, 10min));
      if (**result || !is_retryable((*result)->error().code) || simulator_.get_time() > deadline)
        return std::move(**result);
    }
  }

  Result<void> create_story() {
    const Result<StoryLayout> layout = repeat_call<StoryLayout>([&](auto callback) {
      session_.resolve_story({.path = kStoryPath, .creates_if_missing = true}, kCallTimeout, callback);
    });
    if (!layout) return layout.error();
    story_ = layout->story;
    if (random_.draw_bool(0.5))
      session_.call_coordinator(ReshardStoryRequest{kStoryPath, 3}, kCallTimeout, [](const Result<StorySummary>&) {});
    return {};
  }

  StoryWriter& draw_writer() { return random_.draw_bool(0.5) ? first_writer_ : second_writer_; }

  Result<void> append_event(const std::optional<std::string>& operation_id) {
    using Acknowledgement = std::pair<std::string, Timestamp>;
    const Result<Acknowledgement> ack = repeat_call<Acknowledgement>([&](auto callback) {
      draw_writer().append_event({.operation_id = operation_id}, [callback](const AppendResult& result) {
        result ? callback(Acknowledgement(result->operation_id, result->timestamp))
               : callback(Error{result.error().code, result.error().message});
      });
    });
    if (!ack) return add_error_context(ack.error(), fmt::format("append of id={}", operation_id.value_or("")));
    timestamps_[ack->first] = ack->second;
    return {};
  }

  Result<void> append_new_events() {
    for (int index = 0; index < 6; ++index) {
      const std::optional chosen_id = fmt::format("id-{}", timestamps_.size());
      if (Result<void> appended = append_event(index % 2 == 0 ? chosen_id : std::nullopt); !appended) return appended;
    }
    return {};
  }

  Result<void> retry_all_events() {
    for (const auto& [operation_id, timestamp] : timestamps_) {
      if (Result<void> appended = append_event(operation_id); !appended) return appended;
    }
    return {};
  }

  CatalogRecord read_catalog_record() {
    return *decode_catalog_listing(story_.id, simulator_.get_metadata().list_keys(make_catalog_key(story_.id)))->record;
  }

  // A cluster with too few mergers publishes nothing.
  bool wait_for_publication() {
    Timestamp last_timestamp;
    for (const auto& [operation_id, timestamp] : timestamps_) last_timestamp = std::max(last_timestamp, timestamp);
    for (const Timestamp deadline = simulator_.get_time() + 30s; simulator_.get_time() < deadline;) {
      if (read_catalog_record().merged_through > last_timestamp) return true;
      simulator_.run_for(2ms);
    }
    return false;
  }

  // Returns the keys for `--object`.
  std::vector<std::string> destroy_random_file() {
    std::vector<Extent> extents = read_catalog_record().extents;
    std::erase_if(extents, [](const Extent& extent) { return !extent.file || extent.level > 0; });
    if (extents.empty()) return {};
    const Extent& extent = random_.draw_element(extents);
    STORYLOG_LOG(kInfo, "destroying every copy of file {:016x}", extent.file);
    cluster_.get_workload().history.may_lose_data = true;
    if (extent.is_archived()) {
      std::map<std::string, std::string>& objects = simulator_.get_object_store().get_objects();
      objects.erase(make_archive_key(extent));
      if (random_.draw_bool(0.5)) objects.erase(make_summary_key(extent));
      return {make_archive_key(extent)};
    }
    const std::string path =
        fmt::format("{}/segments/{}", scenario_.node_options.data_directory, format_segment_file_name(extent.file));
    for (Host& host : cluster_.get_hosts()) {
      if (!host.machine.get_disk().find_file(path)) continue;
      host.machine.kill_processes();
      host.machine.get_disk().relink_file(path, "", nullptr);
    }
    return {};
  }

  // Cuts one merger or coordinator off from etcd, and perhaps from the other servers, before or during the command.
  void start_random_fault() {
    if (random_.draw_bool(0.3)) return;
    std::vector<std::string> names;
    for (const Host& host : cluster_.get_hosts()) {
      if (host.role && host.role != NodeRole::kKeeper) names.push_back(host.get_name());
    }
    const std::string name = random_.draw_element(names);
    if (random_.draw_bool(0.5)) names.clear();
    names.emplace_back(SimulatedMetadata::kMachineName);
    std::erase(names, name);
    SimulatedNetwork& network = simulator_.get_network();
    const Duration delay = random_.draw_duration({0s, random_.draw_choice<Duration>({1ms, 200ms, 2s})});
    session_.schedule_task(delay, [&network, name, names] {
      STORYLOG_LOG(kInfo, "cutting {} off from {}", name, fmt::join(names, ", "));
      for (const std::string& peer : names) {
        network.cut_link(name, peer);
        network.cut_link(peer, name);
      }
    });
    session_.schedule_task(delay + random_.draw_duration({1s, 20s}), [&network] { network.heal_all(); });
  }

  Result<std::multimap<std::string, Timestamp>> replay_story() {
    RangeReader reader(session_, std::vector<std::string>{kStoryPath},
                       ReplayOptions{.start = story_.created_at, .wait = 60s, .timeout = 60s, .skip_lost = true});
    std::multimap<std::string, Timestamp> events;
    while (true) {
      std::optional<Result<EventBatch>> result;
      reader.read_batch([&](Result<EventBatch> batch) { result = std::move(batch); });
      STORYLOG_CHECK(simulator_.run_until([&] { return result.has_value(); }, 10min));
      if (!*result) return result->error();
      for (const Event& event : (*result)->events) events.emplace(event.operation_id, event.timestamp);
      if ((*result)->verdict) return events;
    }
  }

  Result<void> check_replay() {
    const Result<std::multimap<std::string, Timestamp>> events = replay_story();
    if (!events) return add_error_context(events.error(), "replay");
    for (const auto& [operation_id, timestamp] : timestamps_) {
      if (events->count(operation_id) == 1 && events->find(operation_id)->second == timestamp) continue;
      return make_error(ErrorCode::kDataLoss, "id={} was acknowledged with timestamp={}, but the replay has {} events",
                        operation_id, timestamp, events->count(operation_id));
    }
    return {};
  }

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  const Scenario& scenario_;
  SeededRandom& random_ = simulator_.get_random();
  SimulatedProcess& process_ = simulator_.start_process("loss-client");
  Session& session_ = process_.emplace<Session>(process_, cluster_.get_coordinators());
  // They may select different shards.
  StoryWriter& first_writer_ = process_.emplace<StoryWriter>(session_, kStoryPath, StoryWriterOptions());
  StoryWriter& second_writer_ = process_.emplace<StoryWriter>(session_, kStoryPath, StoryWriterOptions());
  StoryDescriptor story_;
  std::map<std::string, Timestamp> timestamps_;  // Of each id's last acknowledgement.
};

}  // namespace

Result<void> check_retries_after_accepted_loss(Simulator& simulator, SimulatedCluster& cluster,
                                               const Scenario& scenario) {
  return AcceptedLossCheck(simulator, cluster, scenario).run_steps();
}

}  // namespace storylog::simulation
