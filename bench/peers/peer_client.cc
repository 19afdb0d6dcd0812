#include "peers/peer_client.h"

#include "core/event_record.h"
#include "core/logging.h"
#include "core/zstd_frame.h"

namespace storylog::bench {
namespace {

using AppendCallback = std::function<void(AppendResult)>;

// Orders the events of one message, which share a timestamp.
std::string make_operation_id(size_t event_index) { return fmt::format("{:08}", event_index); }

class MessageSink final : public EventSink {
 public:
  MessageSink(Runtime& runtime, MessageLog& log, std::string story, MessageFormat format)
      : runtime_(runtime),
        log_(log),
        story_(std::move(story)),
        format_(format),
        linger_timer_(runtime.create_timer()) {}

  void append_event(const NewEvent& event, AppendCallback callback) override {
    append_event_record(records_, {{}, make_operation_id(callbacks_.size()), event.kind, event.run_id, event.payload});
    callbacks_.push_back(std::move(callback));
    if (callbacks_.size() >= format_.max_event_count) {
      publish_records();
    } else if (callbacks_.size() == 1 && format_.linger > 0ns) {
      linger_timer_->start(format_.linger, [this] { publish_records(); });
    } else if (callbacks_.size() == 1) {
      runtime_.post_task([this] { publish_records(); });
    }
  }

 private:
  void publish_records() {
    if (callbacks_.empty()) return;
    if (format_.is_compressed) append_zstd_frame(records_, std::exchange(records_, {}));
    log_.publish_message(
        story_, records_, [callbacks = std::exchange(callbacks_, {})](const Result<Timestamp>& position) {
          for (size_t index = 0; index < callbacks.size(); ++index) {
            callbacks[index](position ? AppendResult(Acknowledgement{*position, make_operation_id(index)})
                                      : AppendError{position.error()});
          }
        });
    records_.clear();
  }

  Runtime& runtime_;
  MessageLog& log_;
  const std::string story_;
  const MessageFormat format_;
  const std::unique_ptr<Timer> linger_timer_;
  std::string records_;
  std::vector<AppendCallback> callbacks_;
};

class MessageSource final : public EventSource {
 public:
  MessageSource(Runtime& runtime, MessageLog& log, const std::string& story, MessageFormat format)
      : runtime_(runtime), format_(format) {
    log.subscribe_story(
        story, [this](Timestamp position, std::string_view message) { add_message(position, message); },
        [this] { schedule_delivery(); });
  }

  void read_batch(Callback<EventBatch> callback) override {
    callback_ = std::move(callback);
    if (!batch_.events.empty()) schedule_delivery();
  }

 private:
  void add_message(Timestamp position, std::string_view message) {
    Result<std::string> content = format_.is_compressed ? decompress_zstd_frame(message) : std::string(message);
    STORYLOG_CHECK(content && count_event_records(*content), "the peer returned a malformed message");
    if (batch_.events.empty()) schedule_delivery();
    const auto records = std::make_shared<const std::string>(std::move(*content));
    for (const EventView event : EventRecords(*records)) {
      batch_.events.push_back({position, {}, event.operation_id, event.kind, event.run_id, event.payload});
    }
    batch_.buffers.push_back(records);
    batch_.complete_through = position + 1ns;
  }

  void schedule_delivery() {
    if (std::exchange(is_delivery_scheduled_, true)) return;
    runtime_.post_task([this] {
      is_delivery_scheduled_ = false;
      if (callback_) std::exchange(callback_, nullptr)(std::exchange(batch_, {}));
    });
  }

  Runtime& runtime_;
  const MessageFormat format_;
  EventBatch batch_;
  Callback<EventBatch> callback_;
  bool is_delivery_scheduled_ = false;
};

class PeerClient final : public LogClient {
 public:
  PeerClient(Runtime& runtime, std::unique_ptr<MessageLog> log, MessageFormat format)
      : runtime_(runtime), log_(std::move(log)), format_(format) {}

  // Both peers create a story with its first message.
  void open_story(const std::string& /*path*/, Callback<void> callback) override { callback({}); }
  std::unique_ptr<EventSink> create_sink(const std::string& path) override {
    return std::make_unique<MessageSink>(runtime_, *log_, path, format_);
  }
  std::unique_ptr<EventSource> create_source(const std::string& path, const FollowOptions& /*options*/) override {
    return std::make_unique<MessageSource>(runtime_, *log_, path, format_);
  }

 private:
  Runtime& runtime_;
  const std::unique_ptr<MessageLog> log_;
  const MessageFormat format_;
};

}  // namespace

std::unique_ptr<LogClient> create_peer_client(Runtime& runtime, std::unique_ptr<MessageLog> log, MessageFormat format) {
  return std::make_unique<PeerClient>(runtime, std::move(log), format);
}

size_t parse_name_index(const std::string& name) { return std::stoul(name.substr(name.rfind('-') + 1)); }

}  // namespace storylog::bench
