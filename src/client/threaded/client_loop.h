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
//
// Spools block on their disk, so they live on a second loop, with a session of its own. That loop is flushed and
// closed with the first one, which runs all callbacks of the application.
class ClientLoop : public std::enable_shared_from_this<ClientLoop> {
 public:
  using PendingWrite = uint64_t;

  ClientLoop(std::vector<Address> coordinators, const NetworkDecorator& decorator);
  ~ClientLoop();

  // These functions may be called from any thread.

  // Fails in a forked child, where the loop's thread does not exist and any of the client's locks may be held.
  Result<void> check_process() const;
  const std::vector<Address>& get_configured_coordinators() const { return coordinators_; }
  // Unless it fails, `task` will run on the loop.
  Result<void> post_task(Task task);
  // Refuses further tasks, and ends run_until_closed once no write is pending. Writes that remain after `timeout`
  // are cancelled. It may be called repeatedly.
  void begin_close(std::optional<Duration> timeout);
  // Runs `task` once the writes that were posted before the call have ended. Inside a callback, it runs `task` at once,
  // because they cannot end before the callback returns.
  void notify_when_flushed(const Task& task);
  // Starts the loop for spools unless it exists. Returns this loop if the client is closing, or if the process lacks
  // the descriptors or the thread. The caller must keep this loop for as long as it uses the result.
  std::shared_ptr<ClientLoop> get_spool_loop();
  // Returns whether the caller is the thread of this loop or of its spool loop.
  bool is_client_thread() const;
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
  // Runs `task` on the client's first loop, in the order of these calls. On that loop, it runs inside the call.
  void run_callback(Task task);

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

  // Also posts to a closing loop. Discards `task` once the loop has closed.
  void post_internal_task(Task task);
  void share_resolutions(ClientLoop& other);
  void add_flush_waiter(const Task& task);
  void post_callbacks();
  void stop_if_drained();
  void flush_writes();
  void run_flush_waiters();
  void drain_writes(std::optional<Duration> timeout);

  const uint64_t fork_count_;
  const std::vector<Address> coordinators_;
  const NetworkDecorator decorator_;
  ClientLoop* first_loop_ = nullptr;  // Set in a spool loop, whose thread ends before that loop's.
  std::atomic<uint64_t> object_count_ = 0;
  std::atomic<std::thread::id> thread_id_;
  std::atomic<std::thread::id> spool_thread_id_;
  FailureLog failure_log_;
  Completion<Result<void>> close_completion_;
  std::mutex mutex_;
  // These are guarded by `mutex_`, which precedes that of the spool loop.
  bool is_closing_ = false;
  std::shared_ptr<ClientLoop> spool_loop_;
  std::thread spool_thread_;
  std::atomic<bool> has_running_spool_loop_ = false;

  std::unique_ptr<LinuxRuntime> runtime_;  // Other threads use it under `mutex_`. Null once closed.
  std::unique_ptr<Session> session_;
  std::map<uint64_t, std::shared_ptr<void>> objects_;
  std::map<PendingWrite, WriteTasks> writes_;
  PendingWrite last_write_ = 0;
  std::list<std::pair<PendingWrite, Task>> flush_waiters_;  // Each waits for that write and all earlier ones.
  std::vector<Task> unposted_callbacks_;
  bool is_draining_ = false;
};

}  // namespace client
}  // namespace storylog
