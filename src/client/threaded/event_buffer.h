#pragma once

#include <atomic>
#include <memory>
#include <variant>

#include "client/threaded/completion.h"
#include "runtime/runtime.h"
#include "storylog/client.h"

namespace storylog {

// Holds the events of a Writer until they have results: WriteBuffer in memory, SpoolBuffer on disk. Thread-safe.
class EventBuffer {
 public:
  // The failure of an event that has a completion also goes to the client's failure log.
  using ResultReceiver = std::variant<AppendCallback, std::shared_ptr<Completion<AppendResult>>>;

  virtual ~EventBuffer() = default;

  virtual Result<void> check_open() const { return {}; }
  // Buffers `event` regardless of capacity. Moves from `receiver` only on success. An error never lists `event`,
  // and lists earlier failures only if `receiver` is a completion.
  virtual FlushResult add_event(const NewEvent& event, ResultReceiver& receiver) = 0;
  // An earlier attempt may have stored the event that is added next with `completion`, so its failure must say so.
  virtual void record_unknown_outcome(const std::string& /*operation_id*/, Completion<AppendResult>& /*completion*/) {}
  virtual FlushResult take_failures() = 0;
  // Makes the buffered events stop waiting for a tick.
  virtual void request_flush() = 0;

  virtual bool has_capacity() const = 0;
  // These request a flush. In a forked child, they run `task` at once.
  virtual void notify_on_capacity(Task task) = 0;
  virtual void notify_when_flushed(Task task) = 0;

  std::atomic<bool> has_signal_handlers = false;  // An append to this buffer has installed them.

  static void deliver_result(const ResultReceiver& receiver, AppendResult result) {
    if (const auto* callback = std::get_if<AppendCallback>(&receiver)) return (*callback)(std::move(result));
    std::get<1>(receiver)->set_value(std::move(result));
  }
};

}  // namespace storylog
