#pragma once

#include <optional>
#include <vector>

#include "client/read/hedged_call.h"
#include "client/read/page_buffer.h"

namespace storylog {

// What the sources of one story read.
struct StorySelection {
  StoryLayout layout;
  const EventFilter& filter;
  std::optional<Tier> tier;
  Task refresh_layout;
};

// Fills a PageBuffer with consecutive pages, one request at a time.
class PageSource : protected HedgedCall::Handler {
 public:
  ~PageSource() override { release_request_slot(); }

  PageBuffer& get_buffer() { return buffer_; }
  const PageBuffer& get_buffer() const { return buffer_; }

  // Every event of the source below this time is final, and is below the buffer's fetch position.
  Timestamp get_final_through() const { return std::min(closed_through_, buffer_.get_fetch_position().timestamp); }

  // Sends the next request, if one is due.
  virtual void request_page() = 0;

 protected:
  PageSource(ReadContext& context, const StorySelection& story, StoryPosition position)
      : context_(context), story_(story), buffer_(context, std::move(position)), call_(context.get_session(), *this) {}

  // Returns false if the read is at its limit of concurrent requests.
  bool acquire_request_slot() {
    if (context_.get_usage().request_count >= ReadUsage::kMaxRequestCount) return false;
    ++context_.get_usage().request_count;
    has_request_slot_ = true;
    return true;
  }

  void release_request_slot() {
    if (std::exchange(has_request_slot_, false)) --context_.get_usage().request_count;
  }

  // Discards the pending attempts, if any, and schedules the update that sends the next request.
  void end_request() {
    call_.cancel_call();
    release_request_slot();
    context_.schedule_update();
  }

  // Like end_request after an answer, but the next request is sent before the update runs, so that the server
  // prepares that page while the caller consumes this one.
  void prefetch_next_page() {
    release_request_slot();
    request_page();
    context_.get_session().get_runtime().post_task(scope_.bind([&context = context_] { context.schedule_update(); }));
  }

  ReadContext& context_;
  const StorySelection& story_;
  PageBuffer buffer_;
  HedgedCall call_;
  Timestamp closed_through_;
  CallbackScope scope_;

 private:
  bool has_request_slot_ = false;
};

}  // namespace storylog
