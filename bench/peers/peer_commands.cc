// storylog-peer-bench valkey|nats: the load of `storylog bench` on servers that bench/run_peer.py has started.
#include <ctime>

#include "bench/usage_monitor.h"
#include "cli/bench/load_arguments.h"
#include "core/logging.h"
#include "peers/nats_log.h"
#include "peers/valkey_log.h"

namespace storylog::bench {
namespace {

struct PeerArguments {
  cli::LoadArguments load;
  std::vector<Address> addresses;
  std::vector<Address> replica_addresses;
  std::vector<std::string> server_pids;
  MessageFormat format;
  uint64_t stream_count = 8;
};

class ProcessUsageMonitor final : public UsageMonitor {
 public:
  ProcessUsageMonitor(ThreadContext& context, const std::vector<std::string>& pids)
      : UsageMonitor(context), pids_(pids) {}

 private:
  void request_samples() override {
    for (const std::string& pid : pids_) {
      clockid_t clock{};
      timespec time{};
      STORYLOG_CHECK(clock_getcpuclockid(std::stoi(pid), &clock) == 0 && clock_gettime(clock, &time) == 0,
                     "cannot read the CPU time of pid={}", pid);
      record_sample("server", {std::stoul(pid), std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec)});
    }
  }

  const std::vector<std::string>& pids_;
};

class PeerTarget : public BenchTarget {
 public:
  using LogFactory = std::function<std::unique_ptr<MessageLog>(Runtime&)>;

  PeerTarget(const PeerArguments& arguments, LogFactory create_log)
      : arguments_(arguments), create_log_(std::move(create_log)) {}

  std::unique_ptr<LogClient> create_client(ThreadContext& context) override {
    return create_peer_client(context.runtime, create_log_(context.runtime), arguments_.format);
  }

  ActivityList create_monitors(ThreadContext& context, uint32_t /*process_index*/) override {
    // Positions are not times, so no deadline may end a follower before the last acknowledged position.
    context.run.reference_clock_epoch = Timestamp(Duration::max() / 4);
    ActivityList monitors;
    monitors.push_back(std::make_unique<ProcessUsageMonitor>(context, arguments_.server_pids));
    return monitors;
  }

 protected:
  const PeerArguments& arguments_;
  const LogFactory create_log_;
};

class ValkeyTarget final : public PeerTarget {
 public:
  using PeerTarget::PeerTarget;

  ActivityList create_probes(ThreadContext& context, const ThreadAssignment& assignment) override {
    ActivityList pollers;
    for (const uint32_t index : assignment.list_indexes(arguments_.addresses.size())) {
      pollers.push_back(create_replica_poller(context.runtime, arguments_.addresses[index]));
    }
    return pollers;
  }
};

cli::ExitStatus run_valkey(const PeerArguments& arguments, cli::Output& output) {
  const std::vector<Address>& read_addresses =
      arguments.replica_addresses.empty() ? arguments.addresses : arguments.replica_addresses;
  if (read_addresses.size() != arguments.addresses.size()) {
    return output.report_usage_error("give one --replica for each --address, or none");
  }
  std::vector<ValkeyServers> shards;
  for (size_t index = 0; index < read_addresses.size(); ++index) {
    shards.push_back({arguments.addresses[index], read_addresses[index]});
  }
  const std::vector<ValkeyServers> servers_by_story = place_stories(shards, arguments.load.workload);
  ValkeyTarget target(arguments, [&](Runtime& runtime) { return create_valkey_log(runtime, servers_by_story); });
  return run_load(arguments.load, target, output);
}

cli::ExitStatus run_nats(const PeerArguments& arguments, cli::Output& output) {
  if (arguments.stream_count == 0) return output.report_usage_error("--streams must be positive");
  const Result<std::vector<Address>> leaders = create_nats_streams(arguments.addresses, arguments.stream_count);
  if (!leaders) return output.report_error(leaders.error());
  PeerTarget target(arguments, [&](Runtime& runtime) { return create_nats_log(runtime, *leaders); });
  return run_load(arguments.load, target, output);
}

void add_peer_options(cli::Command& command, PeerArguments& arguments) {
  arguments.load.workload.idle_story_count = 0;  // Neither peer reports progress without events.
  arguments.load.workload.duplicate_share = 0;   // Valkey does not deduplicate, and NATS only whole messages.
  arguments.load.workload.creates_stories = true;
  arguments.load.workload.ramps_existing_stories = true;
  command.add_required_option("--address", arguments.addresses, "A Valkey primary or a NATS server; repeatable");
  command.add_option("--server-pid", arguments.server_pids, "A process whose CPU time counts; repeatable");
  command.add_option("--events-per-message", arguments.format.max_event_count, "Pack up to this many events together");
  command.add_option("--linger", arguments.format.linger, "How long a message waits for more events");
  command.add_flag("--compress", arguments.format.is_compressed, "Compress each message with zstd");
  add_load_options(command, arguments.load);
}

void declare_peer_commands(cli::Command& root) {
  set_log_level(LogLevel::kWarning);
  cli::Command& valkey = root.add_subcommand("valkey", "Load Valkey streams");
  PeerArguments& valkey_arguments = valkey.set_action(run_valkey);
  add_peer_options(valkey, valkey_arguments);
  valkey.add_option("--replica", valkey_arguments.replica_addresses,
                    "The replica of each --address, from which its followers then read; repeatable");
  cli::Command& nats = root.add_subcommand("nats", "Load NATS JetStream");
  PeerArguments& nats_arguments = nats.set_action(run_nats);
  add_peer_options(nats, nats_arguments);
  nats.add_option("--streams", nats_arguments.stream_count, "Streams over which the stories are spread");
}

const cli::CommandRegistration kRegistration(declare_peer_commands);

}  // namespace
}  // namespace storylog::bench
