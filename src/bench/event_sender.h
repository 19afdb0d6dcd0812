#pragma once

#include <map>
#include <memory>
#include <string>

#include "bench/activity.h"
#include "bench/log_client.h"

namespace storylog::bench {

// Suffices to generate an acknowledged event again.
struct AcknowledgedEvent {
  uint32_t story_index = 0;
  PayloadHeader header;
  Timestamp timestamp;
};

// One independent client, with a sink for each story that it has appended to.
class EventSender {
 public:
  EventSender(ThreadContext& context, std::unique_ptr<LogClient> client)
      : context_(context), client_(std::move(client)) {}

  void open_story(uint32_t story_index, Callback<void> callback);

  // Includes the operation id. The views of the result are valid until the thread generates another event.
  GeneratedEvent generate_event(uint32_t story_index, const PayloadHeader& header);
  EventSink& get_sink(uint32_t story_index);

  // Appends `original` again. Any acknowledgement but that of a duplicate with its timestamp is a violation. The
  // duplicate enters no history, so a follower that reads a second copy reports a violation too.
  void append_duplicate(const AcknowledgedEvent& original);
  bool has_pending_duplicates() const { return pending_duplicate_count_ > 0; }

 private:
  void check_duplicate_result(const AcknowledgedEvent& original, const AppendResult& result);

  ThreadContext& context_;
  const std::unique_ptr<LogClient> client_;
  std::map<uint32_t, std::unique_ptr<EventSink>> sinks_by_story_;
  size_t pending_duplicate_count_ = 0;
};

}  // namespace storylog::bench
