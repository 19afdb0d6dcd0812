#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>

#include "client/read/range_reader.h"
#include "http/session_pool.h"

namespace storylog::http {

// Runs the reads of the HTTP service and formats their events on a thread of their own, so that they do not delay the
// other requests. All methods and callbacks run on the service's event loop, except where noted.
class ReadThread {
 public:
  struct Chunk {
    std::string text;
    bool is_last = false;
  };

  struct ReadDefinition {
    std::string token;
    // These two run on the read thread.
    std::function<std::unique_ptr<RangeReader>(Session&)> create_reader;
    std::function<std::string(const EventBatch&)> format_batch;
  };

  // The last two arguments are those of SessionPool. The service's loop must have ended before the destruction.
  ReadThread(LinuxRuntime& service_runtime, Address node_address, std::string ca_file)
      : service_runtime_(service_runtime), sessions_(runtime_, std::move(node_address), std::move(ca_file)) {}
  ReadThread(const ReadThread&) = delete;
  ReadThread& operator=(const ReadThread&) = delete;
  ~ReadThread() { runtime_.stop(); }

  // Returns the id of a new read, and requests its first chunk. `on_chunk` must not call end_read.
  uint64_t start_read(ReadDefinition definition, Callback<Chunk> on_chunk);
  // Requires that the previous chunk has arrived.
  void request_chunk(uint64_t read_id);
  void end_read(uint64_t read_id);

 private:
  struct Read {
    std::shared_ptr<TokenSession> client;
    std::unique_ptr<RangeReader> reader;
    std::function<std::string(const EventBatch&)> format_batch;
  };

  // These two run on the read thread.
  void read_chunk(uint64_t read_id);
  void post_chunk(uint64_t read_id, Result<Chunk> chunk);

  void deliver_chunks();

  LinuxRuntime& service_runtime_;
  std::map<uint64_t, Callback<Chunk>> chunk_handlers_;
  std::deque<std::pair<uint64_t, Result<Chunk>>> undelivered_chunks_;
  std::unique_ptr<Timer> delivery_timer_ = service_runtime_.create_timer();
  uint64_t last_read_id_ = 0;

  // These three belong to the read thread.
  LinuxRuntime runtime_;
  SessionPool sessions_;
  std::map<uint64_t, Read> reads_;

  std::unique_ptr<WorkerPool> thread_;  // Last, so that the loop has ended before the other members are destroyed.
};

}  // namespace storylog::http
