#pragma once

#include <atomic>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <thread>
#include <utility>
#include <vector>

#include "client/session.h"
#include "client/threaded/completion.h"
#include "client/threaded/failure_log.h"

namespace storylog {

class LinuxRuntime;

namespace client {

// A client's event loop and the objects that live on it. It is shared by the loop's thread and by the handles.
class ClientLoop {
 public:
  using PendingWrite = uint64_t;

  ClientLoop(std::vector<Address> coordinators, const NetworkDecorator& decorator);
  ~ClientLoop();

  // These functions may be called from any thread.

  // Fails in a forked child, where the loop's thread does not exist and any of the client's locks may be held.
  Result<void> check_process() const;
  // Unless it fails, `task` will run on the loop.
  Result<void> post_task(Task task);
  // Refuses further tasks, and ends run_until_closed once no write is pending. Writes that remain after `timeout`
  // are cancelled. It may be called repeatedly.
  void begin_close(std::optional<Duration> timeout);
  // Runs `task` once the writes that were posted before the call have ended. Inside a callback, it runs `task` at once,
  // because they cannot end before the callback returns.
  void notify_when_flushed(const Task& task);
  Completion<Result<void>>& get_close_completion() { return close_completion_; }
  FailureLog& get_failure_log() { return failure_log_; }
  uint64_t allocate_object_id() { return ++object_count_; }
  // Destroys the object on the loop, if it exists.
  void release_object(uint64_t id);

  // These functions are for the loop's thread.

  void run_until_closed();
  Session& get_session() { return *session_; }
  // `flush` runs when a caller starts to wait for the write. Neither task may end a write before it returns.
  PendingWrite begin_write(Task cancel, Task flush = {});
  void end_write(PendingWrite write);

  template <typename T>
  T& get_object(uint64_t id) {
    return *static_cast<T*>(objects_.at(id).get());
  }

  // Returns the object with `id`, first constructing it from the session and `arguments` if it does not exist.
  template <typename T, typename... Arguments>
  T& get_or_create_object(uint64_t id, Arguments&&... arguments) {
    std::shared_ptr<void>& object = objects_[id];
    if (!object) object = std::make_shared<T>(*session_, std::forward<Arguments>(arguments)...);
    return *static_cast<T*>(object.get());
  }

 private:
  struct WriteTasks {
    Task cancel;
    Task flush;
  };

  void flush_writes();
  void run_flush_waiters();
  void drain_writes(std::optional<Duration> timeout);

  const uint64_t fork_count_;
  std::atomic<uint64_t> object_count_ = 0;
  std::atomic<std::thread::id> thread_id_;
  FailureLog failure_log_;
  Completion<Result<void>> close_completion_;
  std::mutex mutex_;
  bool is_closing_ = false;  // Guarded by `mutex_`.

  std::unique_ptr<LinuxRuntime> runtime_;  // Other threads use it under `mutex_`. Null once closed.
  std::unique_ptr<Session> session_;
  std::map<uint64_t, std::shared_ptr<void>> objects_;
  std::map<PendingWrite, WriteTasks> writes_;
  PendingWrite last_write_ = 0;
  std::list<std::pair<PendingWrite, Task>> flush_waiters_;  // Each waits for that write and all earlier ones.
  bool is_draining_ = false;
};

}  // namespace client
}  // namespace storylog
