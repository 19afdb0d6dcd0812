#include "peers/valkey_log.h"

#include <deque>
#include <iterator>

#include "core/logging.h"
#include "peers/peer_connection.h"
#include "runtime/periodic_timer.h"

namespace storylog::bench {
namespace {

// The scalars of a RESP2 reply in order, with its arrays flattened.
using Reply = std::vector<std::string_view>;

bool take_reply(std::string_view& input, Reply& reply) {
  for (size_t remaining_count = 1; remaining_count > 0; --remaining_count) {
    const std::optional<std::string_view> line = take_line(input);
    if (!line) return false;
    STORYLOG_CHECK(!line->empty() && !line->starts_with('-'), "Valkey replied {}", *line);
    std::optional<std::string_view> value = line->substr(1);
    if (line->starts_with('*')) {
      remaining_count += parse_leading_integer(*value);
      continue;
    }
    if (line->starts_with('$')) value = take_bytes(input, parse_leading_integer(*value));
    if (!value) return false;
    reply.push_back(*value);
  }
  return true;
}

// An entry id is "MILLISECONDS-SEQUENCE".
Timestamp parse_entry_id(std::string_view id) {
  return Timestamp(std::chrono::milliseconds(parse_leading_integer(id)) +
                   Duration(parse_leading_integer(id.substr(id.find('-') + 1))));
}

class ValkeyConnection : public PeerConnection {
 public:
  using PeerConnection::PeerConnection;

  void send_command(std::initializer_list<std::string_view> arguments, std::function<void(const Reply&)> on_reply) {
    command_.assign("*").append(std::to_string(arguments.size())).append("\r\n");
    for (const std::string_view argument : arguments) {
      command_.append("$").append(std::to_string(argument.size())).append("\r\n").append(argument).append("\r\n");
    }
    write_bytes(command_);
    reply_handlers_.push_back(std::move(on_reply));
  }

  size_t get_pending_count() const { return reply_handlers_.size(); }

 private:
  bool consume_frame(std::string_view& input) override {
    reply_.clear();
    if (!take_reply(input, reply_)) return false;
    reply_handlers_.front()(reply_);
    reply_handlers_.pop_front();
    return true;
  }

  std::string command_;
  Reply reply_;
  std::deque<std::function<void(const Reply&)>> reply_handlers_;
};

// WAITAOF blocks the commands behind it, so only one is pending, and it covers every message sent before it.
class PublisherConnection final : public ValkeyConnection {
 public:
  using ValkeyConnection::ValkeyConnection;

  void publish_message(const std::string& story, std::string_view message, Callback<Timestamp> on_stored) {
    PendingMessage& pending = messages_.emplace_back(PendingMessage{std::move(on_stored)});
    send_command({"XADD", story, "*", "e", message},
                 [&pending](const Reply& reply) { pending.position = parse_entry_id(reply.at(0)); });
  }

  size_t get_message_count() const { return messages_.size(); }

  // Repeats until no message is pending.
  void wait_for_fsync() {
    send_command({"WAITAOF", "1", "1", "0"}, [this, message_count = messages_.size()](const Reply& reply) {
      STORYLOG_CHECK(reply == Reply({"1", "1"}), "WAITAOF did not confirm two copies");
      for (size_t index = 0; index < message_count; ++index) {
        messages_.front().on_stored(messages_.front().position);
        messages_.pop_front();
      }
      if (!messages_.empty()) wait_for_fsync();
    });
  }

 private:
  struct PendingMessage {
    Callback<Timestamp> on_stored;
    Timestamp position;
  };

  std::deque<PendingMessage> messages_;
};

class SubscriberConnection final : public ValkeyConnection {
 public:
  SubscriberConnection(Runtime& runtime, const Address& address, std::string story,
                       MessageLog::MessageHandler on_message)
      : ValkeyConnection(runtime, address), story_(std::move(story)), on_message_(std::move(on_message)) {}

  // A follower gets one reply in each iteration of a busy event loop, so a small count would limit its rate.
  void read_messages(std::string_view last_id) {
    send_command({"XREAD", "COUNT", "65536", "BLOCK", "0", "STREAMS", story_, last_id}, [this](const Reply& reply) {
      // The stream's name precedes an id, a field name and a value for each entry.
      for (size_t index = 1; index < reply.size(); index += 3)
        on_message_(parse_entry_id(reply[index]), reply.at(index + 2));
      read_messages(reply.at(reply.size() - 3));
    });
  }

 private:
  const std::string story_;
  const MessageLog::MessageHandler on_message_;
};

class ValkeyLog final : public MessageLog {
 public:
  ValkeyLog(Runtime& runtime, std::vector<Address> primaries) : runtime_(runtime), primaries_(std::move(primaries)) {}

  void publish_message(const std::string& story, std::string_view message, Callback<Timestamp> on_stored) override {
    const Address& primary = get_primary(story);
    PublisherConnection& publisher = publishers_.try_emplace(primary, runtime_, primary).first->second;
    // Posted before the first write, so that it shares that write's system call.
    if (publisher.get_message_count() == 0) runtime_.post_task([&publisher] { publisher.wait_for_fsync(); });
    publisher.publish_message(story, message, std::move(on_stored));
  }

  void subscribe_story(const std::string& story, MessageHandler on_message, Task on_subscribed) override {
    SubscriberConnection& subscriber =
        subscribers_.emplace_back(runtime_, get_primary(story), story, std::move(on_message));
    subscriber.send_command({"PING"}, [on_subscribed](const Reply&) { on_subscribed(); });
    subscriber.read_messages("0");
  }

 private:
  const Address& get_primary(const std::string& story) const {
    return primaries_[parse_name_index(story) % primaries_.size()];
  }

  Runtime& runtime_;
  const std::vector<Address> primaries_;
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
      if (connection_.get_pending_count() < 2) connection_.send_command({"WAIT", "2", "1"}, [](const Reply&) {});
    });
  }
  bool is_finished() override { return true; }

 private:
  Runtime& runtime_;
  ValkeyConnection connection_;
  std::optional<PeriodicTimer> timer_;
};

}  // namespace

std::unique_ptr<MessageLog> create_valkey_log(Runtime& runtime, const std::vector<Address>& primaries) {
  return std::make_unique<ValkeyLog>(runtime, primaries);
}

std::unique_ptr<Activity> create_replica_poller(Runtime& runtime, const Address& primary) {
  return std::make_unique<ReplicaPoller>(runtime, primary);
}

}  // namespace storylog::bench
