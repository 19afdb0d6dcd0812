#pragma once

#include "client/read/sources/hedged_call.h"
#include "client/read/sources/id_floor_check.h"
#include "client/read/sources/page_buffer.h"

namespace storylog {

// Fills a PageBuffer with consecutive pages, one request at a time.
class PageSource : protected HedgedCall::Handler {
 public:
  ~PageSource() override { release_request_slot(); }

  PageBuffer& get_buffer() { return buffer_; }
  const PageBuffer& get_buffer() const { return buffer_; }

  // Sends the next request, if one is due.
  virtual void request_page() = 0;

 protected:
  PageSource(ReadContext& context, const StorySelection& story, IdFloorCheck& id_floor_check, StoryPosition position,
             Timestamp end)
      : context_(context),
        story_(story),
        id_floor_check_(id_floor_check),
        buffer_(context.get_tracker(), context.get_usage(), story.layout.story.path, story.index, std::move(position),
                end),
        call_(context.get_session(), *this) {}

  void schedule_update() { context_.schedule_story_update(story_.index); }

  // Must follow the buffering of each page that has records.
  void check_id_floor() {
    if (buffer_.is_empty()) return;
    id_floor_check_.record_page(buffer_.get_first_event(), std::min(buffer_.get_fetch_position(), {buffer_.get_end()}));
    if (id_floor_check_.find_conflict()) context_.report_id_floor_conflict(story_.index);
  }

  // Returns whether the buffer was discarded. A follow needs its events even if this source has found a loss after
  // them.
  bool evict_buffer() {
    if (!buffer_.evict_if_over_budget()) return false;
    if (!buffer_.is_registry()) has_failed_ = false;
    return true;
  }

  // Returns false if the read is at its limit of concurrent requests. The story is then updated once a slot is free.
  bool acquire_request_slot() {
    if (!context_.get_usage().has_request_slot()) {
      context_.get_usage().defer_story(story_.index, Timestamp::min());
      return false;
    }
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
    schedule_update();
  }

  // Like end_request after an answer, but the next request is sent before the update runs, so that the server
  // prepares that page while the caller consumes this one.
  void prefetch_next_page() {
    release_request_slot();
    request_page();
    context_.get_session().get_runtime().post_task(scope_.bind([this] { schedule_update(); }));
  }

  ReadContext& context_;
  const StorySelection& story_;
  IdFloorCheck& id_floor_check_;
  PageBuffer buffer_;
  HedgedCall call_;
  bool has_failed_ = false;
  CallbackScope scope_;

 private:
  bool has_request_slot_ = false;
};

}  // namespace storylog
