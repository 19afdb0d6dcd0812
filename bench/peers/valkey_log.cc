#include "peers/valkey_log.h"

#include <algorithm>
#include <cmath>
#include <deque>

#include "core/logging.h"
#include "peers/peer_connection.h"
#include "runtime/periodic_timer.h"

namespace storylog::bench {
namespace {

// An entry id is "MILLISECONDS-SEQUENCE".
Timestamp parse_entry_id(std::string_view id) {
  return Timestamp(std::chrono::milliseconds(parse_leading_integer(id)) +
                   Duration(parse_leading_integer(id.substr(id.find('-') + 1))));
}

// Parses RESP2 replies as their bytes arrive, so the cost of a large reply is linear in its size.
class ValkeyConnection : public PeerConnection {
 public:
  // Gets the scalars of a reply in order, with its arrays flattened.
  using ScalarHandler = std::function<void(size_t index, std::string_view value, bool is_last)>;

  using PeerConnection::PeerConnection;

  void send_command(std::initializer_list<std::string_view> arguments, ScalarHandler on_scalar) {
    command_.assign("*").append(std::to_string(arguments.size())).append("\r\n");
    for (const std::string_view argument : arguments) {
      command_.append("$").append(std::to_string(argument.size())).append("\r\n").append(argument).append("\r\n");
    }
    write_bytes(command_);
    scalar_handlers_.push_back(std::move(on_scalar));
  }

  size_t get_pending_count() const { return scalar_handlers_.size(); }

 private:
  bool consume_frame(std::string_view& input) override {
    const std::optional<std::string_view> line = take_line(input);
    if (!line) return false;
    STORYLOG_CHECK(!line->empty() && !line->starts_with('-'), "Valkey replied {}", *line);
    std::optional<std::string_view> value = line->substr(1);
    if (line->starts_with('*')) {
      const uint64_t element_count = parse_leading_integer(*value);
      STORYLOG_CHECK(element_count > 0, "Valkey replied with an empty array");
      remaining_count_ += element_count - 1;
      return true;
    }
    if (line->starts_with('$')) value = take_bytes(input, parse_leading_integer(*value));
    if (!value) return false;
    scalar_handlers_.front()(scalar_index_++, *value, --remaining_count_ == 0);
    if (remaining_count_ == 0) {
      scalar_handlers_.pop_front();
      scalar_index_ = 0;
      remaining_count_ = 1;
    }
    return true;
  }

  std::string command_;
  std::deque<ScalarHandler> scalar_handlers_;
  size_t scalar_index_ = 0;  // This and the next are of the current reply.
  size_t remaining_count_ = 1;
};

// WAITAOF blocks the commands behind it, so only one is pending, and it covers every message sent before it.
class PublisherConnection final : public ValkeyConnection {
 public:
  using ValkeyConnection::ValkeyConnection;

  void publish_message(const std::string& story, std::string_view message, Callback<Timestamp> on_stored) {
    PendingMessage& pending = messages_.emplace_back(PendingMessage{std::move(on_stored)});
    send_command({"XADD", story, "*", "e", message},
                 [&pending](size_t, std::string_view id, bool) { pending.position = parse_entry_id(id); });
  }

  size_t get_message_count() const { return messages_.size(); }

  // Repeats until no message is pending.
  void wait_for_fsync() {
    send_command({"WAITAOF", "1", "1", "0"},
                 [this, message_count = messages_.size()](size_t, std::string_view copy_count, bool is_last) {
                   STORYLOG_CHECK(copy_count == "1", "WAITAOF did not confirm two copies");
                   if (is_last) finish_messages(message_count);
                 });
  }

 private:
  struct PendingMessage {
    Callback<Timestamp> on_stored;
    Timestamp position;
  };

  void finish_messages(size_t message_count) {
    for (size_t index = 0; index < message_count; ++index) {
      messages_.front().on_stored(messages_.front().position);
      messages_.pop_front();
    }
    if (!messages_.empty()) wait_for_fsync();
  }

  std::deque<PendingMessage> messages_;
};

class SubscriberConnection final : public ValkeyConnection {
 public:
  SubscriberConnection(Runtime& runtime, const Address& address, std::string story,
                       MessageLog::MessageHandler on_message)
      : ValkeyConnection(runtime, address), story_(std::move(story)), on_message_(std::move(on_message)) {}

  // A follower gets one reply in each iteration of a busy event loop, so a small count would limit its rate.
  void read_messages() {
    send_command({"XREAD", "COUNT", "65536", "BLOCK", "0", "STREAMS", story_, last_id_},
                 [this](size_t index, std::string_view value, bool is_last) {
                   // The stream's name precedes an id, a field name and a value for each entry.
                   if (index % 3 == 1) last_id_ = value;
                   if (index % 3 == 0 && index > 0) on_message_(parse_entry_id(last_id_), value);
                   if (is_last) read_messages();
                 });
  }

 private:
  const std::string story_;
  const MessageLog::MessageHandler on_message_;
  std::string last_id_ = "0";
};

class ValkeyLog final : public MessageLog {
 public:
  ValkeyLog(Runtime& runtime, const std::vector<ValkeyServers>& servers_by_story)
      : runtime_(runtime), servers_by_story_(servers_by_story) {}

  void publish_message(const std::string& story, std::string_view message, Callback<Timestamp> on_stored) override {
    const Address& primary = get_servers(story).primary;
    PublisherConnection& publisher = publishers_.try_emplace(primary, runtime_, primary).first->second;
    // Posted before the first write, so that it shares that write's system call.
    if (publisher.get_message_count() == 0) runtime_.post_task([&publisher] { publisher.wait_for_fsync(); });
    publisher.publish_message(story, message, std::move(on_stored));
  }

  void subscribe_story(const std::string& story, MessageHandler on_message, Task on_subscribed) override {
    SubscriberConnection& subscriber =
        subscribers_.emplace_back(runtime_, get_servers(story).read_server, story, std::move(on_message));
    subscriber.send_command({"PING"}, [on_subscribed](size_t, std::string_view, bool) { on_subscribed(); });
    subscriber.read_messages();
  }

 private:
  const ValkeyServers& get_servers(const std::string& story) const {
    return servers_by_story_[parse_name_index(story) % servers_by_story_.size()];
  }

  Runtime& runtime_;
  const std::vector<ValkeyServers>& servers_by_story_;
  std::map<Address, PublisherConnection> publishers_;
  std::deque<SubscriberConnection> subscribers_;
};

class ReplicaPoller final : public Activity {
 public:
  ReplicaPoller(Runtime& runtime, const Address& primary) : runtime_(runtime), connection_(runtime, primary) {}

  void prepare_run(Callback<void> callback) override {
    runtime_.post_task([callback] { callback({}); });
  }
  void start_run() override {
    timer_.emplace(runtime_, 1ms, [this] {
      // Waiting for more replicas than exist makes the primary ask its replica every time, without any write.
      if (connection_.get_pending_count() < 2)
        connection_.send_command({"WAIT", "2", "1"}, [](size_t, std::string_view, bool) {});
    });
  }
  bool is_finished() override { return true; }

 private:
  Runtime& runtime_;
  ValkeyConnection connection_;
  std::optional<PeriodicTimer> timer_;
};

}  // namespace

std::vector<ValkeyServers> place_stories(const std::vector<ValkeyServers>& shards, const Workload& workload) {
  std::vector<ValkeyServers> servers_by_story;
  std::vector<double> loads(shards.size());
  for (uint64_t rank = 1; rank <= workload.story_count; ++rank) {
    const auto least_load = std::ranges::min_element(loads);
    *least_load += std::pow(rank, -workload.zipf_exponent);
    servers_by_story.push_back(shards[least_load - loads.begin()]);
  }
  return servers_by_story;
}

std::unique_ptr<MessageLog> create_valkey_log(Runtime& runtime, const std::vector<ValkeyServers>& servers_by_story) {
  return std::make_unique<ValkeyLog>(runtime, servers_by_story);
}

std::unique_ptr<Activity> create_replica_poller(Runtime& runtime, const Address& primary) {
  return std::make_unique<ReplicaPoller>(runtime, primary);
}

}  // namespace storylog::bench
