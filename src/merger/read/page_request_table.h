#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "merger/read/scan_pool.h"
#include "rpc/rpc_server.h"

namespace storylog {

// Lets equal requests for a page share one read, and tells their clients that a slow read is making progress.
//
// A client that gets such a "queued" reply repeats its request, and joins the same read. A read of a stalled disk or
// archive stays silent instead, so that its clients ask another merger, and finally time out.
class PageRequestTable {
 public:
  using PageSender =
      std::function<void(const ReadTierRequest&, const Result<TierPage>&, const Responder<ReadTierReply>&)>;

  PageRequestTable(Runtime& runtime, ScanPool& scans, PageSender send_page);

  void add_request(ReadTierRequest request, const Responder<ReadTierReply>& responder);

 private:
  struct Waiter {
    Responder<ReadTierReply> responder;
    MonotonicTime arrival_time;
    Duration queued_reply_delay{};
  };
  struct SharedRead {
    ReadTierRequest request;
    MonotonicTime start_time;
    ReadTicketPointer ticket = std::make_shared<ReadTicket>();
    std::vector<Waiter> waiters;
    MonotonicTime rejoin_deadline = MonotonicTime::min();  // Until then, a client may return after a queued reply.
    std::optional<TierPage> page;                          // The result, while it is kept for such a client.
  };
  using Reads = std::map<std::string, SharedRead>;  // By the encoding of the request.

  void finish_read(Reads::iterator entry, Result<TierPage> page);
  void schedule_review();
  void review_waiters(SharedRead& read, MonotonicTime now);

  Runtime& runtime_;
  ScanPool& scans_;
  const PageSender send_page_;
  Reads reads_;
  const std::unique_ptr<Timer> review_timer_;
};

}  // namespace storylog
