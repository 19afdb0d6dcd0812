// Adapts a message log to the load generator. A message holds one or more event records.
#pragma once

#include <memory>

#include "bench/log_client.h"

namespace storylog::bench {

// One independent client of a peer system. A message's position in its log serves as its events' timestamp.
class MessageLog {
 public:
  using MessageHandler = std::function<void(Timestamp position, std::string_view message)>;

  virtual ~MessageLog() = default;

  // Calls `on_stored` once the message is as durable as the peer can make it, never inside this call.
  virtual void publish_message(const std::string& story, std::string_view message, Callback<Timestamp> on_stored) = 0;
  // Delivers the story's messages in order. Calls `on_subscribed` once the server has confirmed the subscription.
  virtual void subscribe_story(const std::string& story, MessageHandler on_message, Task on_subscribed) = 0;
};

struct MessageFormat {
  uint64_t max_event_count = 1;
  Duration linger{};           // From a message's first event until it is sent, unless it becomes full.
  bool is_compressed = false;  // With zstd, at storylog's level.
};

// The appends of one loop iteration, or of `format.linger`, share messages. Filters are unsupported.
std::unique_ptr<LogClient> create_peer_client(Runtime& runtime, std::unique_ptr<MessageLog> log, MessageFormat format);

// Returns the number at the end of a name. That of a Zipf story is its rank.
size_t parse_name_index(const std::string& name);

}  // namespace storylog::bench
