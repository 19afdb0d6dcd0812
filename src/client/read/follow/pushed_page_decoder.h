#pragma once

#include <list>

#include "client/read/sources/page_decoder.h"
#include "schema/protocol/follow_messages.h"

namespace storylog {

// Decodes the pages of one subscription, and passes them on in order. It uses worker threads for large pages, and for
// smaller ones too while the event loop is busy.
class PushedPageDecoder {
 public:
  // `handler` may run inside add_page, and may call discard_pages. Its reply has the page's end as `closed_through`.
  PushedPageDecoder(Session& session, PageHandler handler) : session_(session), handler_(std::move(handler)) {}

  // Omits the events that earlier pages had, and those below `position`.
  void add_page(FeedPage page, SharedBytes attachment, DictionaryList dictionaries, const StoryPosition& position,
                const EventFilter& filter);
  // Extends the last undelivered page to `closed_through`. Returns false if there is none.
  bool extend_last_page(Timestamp closed_through);
  void discard_pages();

 private:
  struct PendingPage {
    ReadShardReply reply;
    size_t stored_bytes = 0;
    std::optional<Result<SharedBytes>> records;
  };

  void deliver_pages();

  Session& session_;
  PageHandler handler_;
  std::list<PendingPage> pages_;
  CallbackScope scope_;
};

}  // namespace storylog
