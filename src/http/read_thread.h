#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include "client/read/range_reader.h"
#include "client/read/summary_reader.h"
#include "http/protocol/response_budget.h"
#include "http/session_pool.h"

namespace storylog::http {

// Runs the reads of the HTTP service on a thread of their own, so that they do not delay the other requests, and
// formats large batches on further threads. All methods and callbacks run on the service's event loop, except where
// noted.
class ReadThread {
 public:
  struct Chunk {
    std::string text;
    bool is_last = false;
  };

  struct ReadDefinition {
    std::string token;
    std::function<std::unique_ptr<RangeReader>(Session&)> create_reader;  // Runs on the read thread.
    std::function<std::string(const EventBatch&)> format_batch;           // Runs on several threads at once.
    // If set, it gets the cursor of a follow's start, before any chunk. It may run after end_read, and be destroyed on
    // any thread.
    std::function<void(const std::string&)> on_start_cursor;
  };

  // The last three arguments are those of SessionPool. The service's loop must have ended before the destruction.
  ReadThread(LinuxRuntime& service_runtime, Address node_address, std::string ca_file, size_t session_count)
      : service_runtime_(service_runtime),
        sessions_(runtime_, std::move(node_address), std::move(ca_file), session_count) {}
  ReadThread(const ReadThread&) = delete;
  ReadThread& operator=(const ReadThread&) = delete;
  ~ReadThread() { runtime_.stop(); }

  // Returns the id of a new read, and requests its first chunk. `on_chunk` must not call end_read.
  uint64_t start_read(ReadDefinition definition, Callback<Chunk> on_chunk);
  // Makes sure that a chunk is requested. A few reads with large chunks get several at a time. They arrive in order,
  // and none follows an error or the last one.
  void request_chunks(uint64_t read_id);
  // Returns the id of a new read that has no chunks. `callback` may run after end_read, and be destroyed on any thread.
  uint64_t start_summary(std::string token, std::string source, SummaryOptions options, Callback<Summary> callback);
  void end_read(uint64_t read_id);
  // The callers of start_read and request_chunks charge their large chunks to it.
  ResponseBudget& get_response_budget() { return response_budget_; }

 private:
  struct Consumer {
    Callback<Chunk> on_chunk;
    size_t requested_count = 1;
    bool has_large_chunk = false;  // Its last one.
  };

  struct Read {
    std::shared_ptr<TokenSession> client;
    std::unique_ptr<RangeReader> reader;
    std::function<std::string(const EventBatch&)> format_batch;
    enum class State : uint8_t { kIdle, kReading, kEnded } state = State::kIdle;
    size_t unread_count = 1;  // Of the requested chunks.
    // Those that are being formatted are empty. Each job refers to its own, and the others wait for it.
    std::deque<std::optional<Result<Chunk>>> chunks;
  };

  struct SummaryRead {
    std::shared_ptr<TokenSession> client;
    std::unique_ptr<SummaryReader> reader;
  };

  void start_thread();

  // These four run on the read thread.
  void read_chunk(uint64_t read_id);
  void handle_batch(uint64_t read_id, Result<EventBatch> batch);
  void post_formatted_chunks(uint64_t read_id);
  void post_chunk(uint64_t read_id, Result<Chunk> chunk);

  void deliver_chunks();

  LinuxRuntime& service_runtime_;
  ResponseBudget response_budget_{service_runtime_};
  std::map<uint64_t, Consumer> consumers_;
  std::set<uint64_t> pipelined_reads_;  // They may have requested several chunks.
  std::deque<std::pair<uint64_t, Result<Chunk>>> undelivered_chunks_;
  std::unique_ptr<Timer> delivery_timer_ = service_runtime_.create_timer();
  uint64_t last_read_id_ = 0;

  // These six belong to the read thread.
  LinuxRuntime runtime_;
  SummaryCache summary_cache_{128 * kMiB};
  SessionPool sessions_;
  std::map<uint64_t, Read> reads_;
  std::map<uint64_t, SummaryRead> summaries_;
  std::unique_ptr<WorkerPool> format_pool_;

  std::unique_ptr<WorkerPool> thread_;  // Last, so that the loop has ended before the other members are destroyed.
};

}  // namespace storylog::http
