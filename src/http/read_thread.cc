#include "http/read_thread.h"

#include "json/json_forms.h"

namespace storylog::http {
namespace {

// A connection holds one chunk more than it may request at a time, and sending one delays the other requests.
constexpr uint32_t kMaxBatchBytes = 128 * kKiB;
constexpr size_t kMinLargeChunkBytes = 64 * kKiB;
constexpr size_t kPipelineDepth = 12;
constexpr size_t kMaxPipelinedReadCount = 8;
constexpr size_t kFormatThreadCount = 3;
// Costs are in bytes of a chunk that take as long to send.
constexpr size_t kCostPerIteration = 128 * kKiB;
constexpr size_t kCostPerChunk = 16 * kKiB;
// The kernel tends to wake a local peer on the core of the sender, where it would wait for the end of a burst.
constexpr size_t kMinBurstChunkCount = 64;
constexpr Duration kBurstPause = 50us;

}  // namespace

void ReadThread::start_thread() {
  if (thread_) return;
  thread_ = service_runtime_.create_worker_pool("http-read", 1);
  thread_->submit_job([this] { runtime_.run(); }, {});
}

uint64_t ReadThread::start_read(ReadDefinition definition, Callback<Chunk> on_chunk) {
  start_thread();
  consumers_[++last_read_id_] = {std::move(on_chunk)};
  runtime_.post_from_any_thread([this, read_id = last_read_id_, definition = std::move(definition)] {
    const Result<std::shared_ptr<TokenSession>> client = sessions_.get_session(definition.token);
    if (!client) return post_chunk(read_id, client.error());
    reads_[read_id] = {*client, definition.create_reader((*client)->get_session()), definition.format_batch};
    reads_[read_id].reader->limit_batch_size(kMaxBatchBytes);
    if (definition.on_start_cursor) {
      reads_[read_id].reader->set_start_cursor_observer(
          [this, observer = definition.on_start_cursor](const std::string& cursor) {
            service_runtime_.post_from_any_thread(std::bind_front(observer, cursor));
          });
    }
    read_chunk(read_id);
  });
  return last_read_id_;
}

uint64_t ReadThread::start_summary(std::string token, std::string source, SummaryOptions options,
                                   Callback<Summary> callback) {
  start_thread();
  auto post_summary = [this, callback = std::move(callback)](Result<Summary> summary) {
    service_runtime_.post_from_any_thread(
        [callback, summary = std::move(summary)]() mutable { callback(std::move(summary)); });
  };
  runtime_.post_from_any_thread([this, read_id = ++last_read_id_, token = std::move(token), source = std::move(source),
                                 options = std::move(options), post_summary = std::move(post_summary)] {
    const Result<std::shared_ptr<TokenSession>> client = sessions_.get_session(token);
    if (!client) return post_summary(client.error());
    summaries_[read_id] = {
        *client, std::make_unique<SummaryReader>((*client)->get_session(), std::vector{source}, options, post_summary,
                                                 SharedSummaryCache{&summary_cache_, (*client)->get_id()})};
  });
  return last_read_id_;
}

void ReadThread::request_chunks(uint64_t read_id) {
  Consumer& consumer = consumers_.at(read_id);
  if (consumer.has_large_chunk && pipelined_reads_.size() < kMaxPipelinedReadCount) pipelined_reads_.insert(read_id);
  if (!consumer.has_large_chunk) pipelined_reads_.erase(read_id);
  const size_t depth = pipelined_reads_.contains(read_id) ? kPipelineDepth : 1;
  if (consumer.requested_count > depth / 2) return;
  const size_t added_count = depth - std::exchange(consumer.requested_count, depth);
  runtime_.post_from_any_thread([this, read_id, added_count] {
    reads_.at(read_id).unread_count += added_count;
    read_chunk(read_id);
  });
}

void ReadThread::end_read(uint64_t read_id) {
  consumers_.erase(read_id);
  pipelined_reads_.erase(read_id);
  runtime_.post_from_any_thread([this, read_id] {
    reads_.erase(read_id);
    summaries_.erase(read_id);
  });
}

void ReadThread::read_chunk(uint64_t read_id) {
  Read& read = reads_.at(read_id);
  if (read.state != Read::State::kIdle || read.unread_count == 0) return;
  read.state = Read::State::kReading;
  --read.unread_count;
  read.reader->read_batch(std::bind_front(&ReadThread::handle_batch, this, read_id));
}

void ReadThread::handle_batch(uint64_t read_id, Result<EventBatch> batch) {
  Read& read = reads_.at(read_id);
  read.state = batch && !batch->verdict ? Read::State::kIdle : Read::State::kEnded;
  const bool is_large = batch && estimate_json_bytes(batch->events) >= kMinLargeChunkBytes;
  auto format_chunk = [format_batch = read.format_batch, batch = std::move(batch)]() -> Result<Chunk> {
    if (!batch) return batch.error();
    return Chunk{format_batch(*batch), batch->verdict.has_value()};
  };
  std::optional<Result<Chunk>>& chunk = read.chunks.emplace_back();
  if (is_large) {
    if (!format_pool_) format_pool_ = runtime_.create_worker_pool("http-format", kFormatThreadCount);
    format_pool_->compute_result(std::move(format_chunk), [this, read_id, &chunk](Result<Chunk> formatted) {
      if (!reads_.contains(read_id)) return;
      chunk = std::move(formatted);
      post_formatted_chunks(read_id);
    });
  } else {
    chunk = format_chunk();
    post_formatted_chunks(read_id);
  }
  read_chunk(read_id);
}

void ReadThread::post_formatted_chunks(uint64_t read_id) {
  for (auto& chunks = reads_.at(read_id).chunks; !chunks.empty() && chunks.front(); chunks.pop_front())
    post_chunk(read_id, std::move(chunks.front().value()));
}

void ReadThread::post_chunk(uint64_t read_id, Result<Chunk> chunk) {
  service_runtime_.post_from_any_thread([this, read_id, chunk = std::move(chunk)]() mutable {
    undelivered_chunks_.emplace_back(read_id, std::move(chunk));
    if (undelivered_chunks_.size() == 1) service_runtime_.post_task([this] { deliver_chunks(); });
  });
}

void ReadThread::deliver_chunks() {
  for (size_t cost = 0; !undelivered_chunks_.empty(); undelivered_chunks_.pop_front()) {
    if (cost >= kCostPerIteration)
      return delivery_timer_->start(undelivered_chunks_.size() >= kMinBurstChunkCount ? kBurstPause : 0us,
                                    [this] { deliver_chunks(); });
    auto& [read_id, chunk] = undelivered_chunks_.front();
    cost += kCostPerChunk + (chunk ? chunk->text.size() : 0);
    const auto consumer = consumers_.find(read_id);
    if (consumer == consumers_.end()) continue;
    --consumer->second.requested_count;
    consumer->second.has_large_chunk = chunk && chunk->text.size() >= kMinLargeChunkBytes;
    consumer->second.on_chunk(std::move(chunk));
  }
}

}  // namespace storylog::http
