// The operations that the load generator needs from a system under test: storylog, or a peer in bench/peers.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/runtime.h"
#include "storylog/read.h"

namespace storylog::bench {

// Has the contract of StoryWriter.
class EventSink {
 public:
  virtual ~EventSink() = default;
  virtual void append_event(const NewEvent& event, std::function<void(AppendResult)> callback) = 0;
};

// Has the contract of a RangeReader that follows one story. Its first batch arrives promptly, or kNotFound if the story
// is missing; every event appended after that batch is delivered.
class EventSource {
 public:
  virtual ~EventSource() = default;
  virtual void read_batch(Callback<EventBatch> callback) = 0;
};

// An independent client with connections of its own. It outlives its sinks and sources.
class LogClient {
 public:
  virtual ~LogClient() = default;

  // Creates the story if it is missing. A peer requires it before a sink or source of that story is created.
  virtual void open_story(const std::string& path, Callback<void> callback) = 0;
  virtual std::unique_ptr<EventSink> create_sink(const std::string& path) = 0;
  virtual std::unique_ptr<EventSource> create_source(const std::string& path, const FollowOptions& options) = 0;
};

}  // namespace storylog::bench
