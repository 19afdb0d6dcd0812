#include "peers/nats_log.h"

#include <array>
#include <list>
#include <map>
#include <unordered_map>

#include "core/logging.h"
#include "json/json.h"
#include "peers/peer_connection.h"
#include "runtime/linux/linux_runtime.h"
#include "runtime/periodic_timer.h"

namespace storylog::bench {
namespace {

using Tokens = std::array<std::string_view, 10>;

// Missing tokens are empty.
Tokens split_tokens(std::string_view text, char separator) {
  Tokens tokens;
  for (std::string_view& token : tokens) {
    token = text.substr(0, text.find(separator));
    text.remove_prefix(std::min(text.find_first_not_of(separator, token.size()), text.size()));
  }
  return tokens;
}

class NatsConnection final : public PeerConnection {
 public:
  using ReplyHandler = std::function<void(std::string_view body)>;

  NatsConnection(Runtime& runtime, const Address& address)
      : PeerConnection(runtime, address), inbox_(fmt::format("_INBOX.{:x}", runtime.generate_random())) {
    write_bytes(fmt::format("CONNECT {{\"verbose\":false,\"headers\":true}}\r\nSUB {}.* 0\r\n", inbox_));
  }

  // Every request has a unique message id, by which a stream deduplicates it.
  void send_request(std::string_view subject, std::string_view body, ReplyHandler on_reply) {
    reply_handlers_[++request_count_] = std::move(on_reply);
    const std::string headers = fmt::format("NATS/1.0\r\nNats-Msg-Id: {}.{}\r\n\r\n", inbox_, request_count_);
    write_bytes(fmt::format("HPUB {} {}.{} {} {}\r\n{}{}\r\n", subject, inbox_, request_count_, headers.size(),
                            headers.size() + body.size(), headers, body));
  }

  // Returns the subject to which a push consumer must deliver.
  std::string add_subscription(MessageLog::MessageHandler on_message) {
    subscriptions_.push_back(std::move(on_message));
    const std::string subject = fmt::format("{}.deliver.{}", inbox_, subscriptions_.size());
    write_bytes(fmt::format("SUB {} {}\r\n", subject, subscriptions_.size()));
    return subject;
  }

 private:
  // A message starts with "MSG subject sid [reply] size" or "HMSG subject sid [reply] header_size total_size".
  bool consume_frame(std::string_view& input) override {
    const std::optional<std::string_view> line = take_line(input);
    if (!line) return false;
    STORYLOG_CHECK(!line->starts_with("-ERR"), "NATS replied {}", *line);
    const Tokens tokens = split_tokens(*line, ' ');
    if (tokens[0] == "PING") write_bytes("PONG\r\n");
    if (!tokens[0].ends_with("MSG")) return true;
    const auto last_token = std::ranges::find(tokens, std::string_view()) - 1;
    std::optional<std::string_view> body = take_bytes(input, parse_leading_integer(*last_token));
    if (!body) return false;
    if (tokens[0] == "HMSG") body->remove_prefix(parse_leading_integer(*(last_token - 1)));
    dispatch_message(tokens, *body);
    return true;
  }

  void dispatch_message(const Tokens& tokens, std::string_view body) {
    if (const uint64_t subscription_id = parse_leading_integer(tokens[2]); subscription_id > 0) {
      // The reply subject is "$JS.ACK.stream.consumer.delivery_count.stream_sequence...".
      const uint64_t stream_sequence = parse_leading_integer(split_tokens(tokens[3], '.')[5]);
      subscriptions_.at(subscription_id - 1)(make_timestamp(stream_sequence), body);
    } else if (const auto handler =
                   reply_handlers_.extract(parse_leading_integer(tokens[1].substr(inbox_.size() + 1)))) {
      handler.mapped()(body);
    }
  }

  const std::string inbox_;
  uint64_t request_count_ = 0;
  std::unordered_map<uint64_t, ReplyHandler> reply_handlers_;
  std::vector<MessageLog::MessageHandler> subscriptions_;
};

Result<Timestamp> parse_publish_reply(std::string_view reply) {
  constexpr std::string_view kSequenceField = R"("seq":)";
  const size_t offset = reply.find(kSequenceField);
  if (offset == std::string_view::npos || reply.find(R"("error")") != std::string_view::npos) {
    return Error{ErrorCode::kOutcomeUnknown, std::string(reply)};
  }
  return make_timestamp(
      parse_leading_integer(reply.substr(reply.find_first_not_of(' ', offset + kSequenceField.size()))));
}

class NatsLog final : public MessageLog {
 public:
  NatsLog(Runtime& runtime, std::vector<Address> stream_leaders)
      : runtime_(runtime), stream_leaders_(std::move(stream_leaders)) {}

  void publish_message(const std::string& story, std::string_view message, Callback<Timestamp> on_stored) override {
    get_connection(story).send_request(
        get_subject(story), message,
        [on_stored = std::move(on_stored)](std::string_view reply) { on_stored(parse_publish_reply(reply)); });
  }

  // The cheapest kind of consumer: in memory, unreplicated and without acknowledgements.
  void subscribe_story(const std::string& story, MessageHandler on_message, Task on_subscribed) override {
    NatsConnection& connection = get_connection(story);
    const std::string stream = fmt::format("stream-{}", get_stream_index(story));
    const std::string name = fmt::format("consumer-{:x}", runtime_.generate_random());
    const json::object config{{"durable_name", name},
                              {"deliver_subject", connection.add_subscription(std::move(on_message))},
                              {"filter_subject", get_subject(story)},
                              {"ack_policy", "none"},
                              {"num_replicas", 1},
                              {"mem_storage", true}};
    std::optional<PeriodicTimer>& retry_timer = subscription_timers_.emplace_back();
    const auto create_consumer = [=, &connection, &retry_timer] {
      connection.send_request(fmt::format("$JS.API.CONSUMER.DURABLE.CREATE.{}.{}", stream, name),
                              json::serialize(json::object{{"stream_name", stream}, {"config", config}}),
                              [on_subscribed, &retry_timer](std::string_view reply) {
                                STORYLOG_CHECK(!json::parse(reply).as_object().contains("error"), "NATS replied {}",
                                               reply);
                                if (!retry_timer) return;
                                retry_timer.reset();
                                on_subscribed();
                              });
    };
    // The consumer's server drops its reply if it has not yet learned of the new connection's inbox.
    retry_timer.emplace(runtime_, 1s, create_consumer);
    create_consumer();
  }

 private:
  size_t get_stream_index(const std::string& story) const { return parse_name_index(story) % stream_leaders_.size(); }
  std::string get_subject(const std::string& story) const {
    return fmt::format("stream-{}.{}", get_stream_index(story), story);
  }

  NatsConnection& get_connection(const std::string& story) {
    const Address& leader = stream_leaders_[get_stream_index(story)];
    return connections_.try_emplace(leader, runtime_, leader).first->second;
  }

  Runtime& runtime_;
  const std::vector<Address> stream_leaders_;
  std::map<Address, NatsConnection> connections_;
  std::list<std::optional<PeriodicTimer>> subscription_timers_;  // Each is empty once its consumer is confirmed.
};

}  // namespace

Result<std::vector<Address>> create_nats_streams(const std::vector<Address>& servers, size_t stream_count) {
  LinuxRuntime runtime;
  NatsConnection connection(runtime, servers.front());
  std::vector<Address> leaders(stream_count);
  std::string last_reply;
  const auto create_stream = [&](size_t index) {
    const std::string name = fmt::format("stream-{}", index);
    const json::object config{
        {"name", name}, {"subjects", json::array{name + ".>"}}, {"storage", "file"}, {"num_replicas", 3}};
    connection.send_request("$JS.API.STREAM.CREATE." + name, json::serialize(config),
                            [&, index](std::string_view reply) {
                              last_reply = reply;
                              const json::value stream = json::parse(reply);
                              json::error_code error;
                              if (const json::value* leader = stream.find_pointer("/cluster/leader", error)) {
                                leaders[index] = servers.at(parse_name_index(std::string(leader->as_string())));
                              }
                            });
  };
  // Creation is idempotent, and gets no reply or an error until the cluster has elected a leader.
  const MonotonicTime deadline = runtime.get_monotonic_time() + 60s;
  const PeriodicTimer timer(runtime, 1s, [&] {
    if (std::ranges::none_of(leaders, &Address::empty) || runtime.get_monotonic_time() > deadline)
      return runtime.stop();
    for (size_t index = 0; index < stream_count; ++index) {
      if (leaders[index].empty()) create_stream(index);
    }
  });
  runtime.run();
  if (std::ranges::none_of(leaders, &Address::empty)) return leaders;
  return make_error(ErrorCode::kUnavailable, "cannot create the NATS streams; last_reply={}", last_reply);
}

std::unique_ptr<MessageLog> create_nats_log(Runtime& runtime, const std::vector<Address>& stream_leaders) {
  return std::make_unique<NatsLog>(runtime, stream_leaders);
}

}  // namespace storylog::bench
