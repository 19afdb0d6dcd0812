#include "http/read_thread.h"

namespace storylog::http {
namespace {

// A connection holds up to two chunks, and sending one delays the other requests.
constexpr uint32_t kMaxBatchBytes = 128 * kKiB;
// Costs are in bytes of a chunk that take as long to send.
constexpr size_t kCostPerIteration = 128 * kKiB;
constexpr size_t kCostPerChunk = 16 * kKiB;
// The kernel tends to wake a local peer on the core of the sender, where it would wait for the end of a burst.
constexpr size_t kMinBurstChunkCount = 64;
constexpr Duration kBurstPause = 50us;

}  // namespace

uint64_t ReadThread::start_read(ReadDefinition definition, Callback<Chunk> on_chunk) {
  if (!thread_) {
    thread_ = service_runtime_.create_worker_pool("http-read", 1);
    thread_->submit_job([this] { runtime_.run(); }, {});
  }
  chunk_handlers_[++last_read_id_] = std::move(on_chunk);
  runtime_.post_from_any_thread([this, read_id = last_read_id_, definition = std::move(definition)] {
    const Result<std::shared_ptr<TokenSession>> client = sessions_.get_session(definition.token);
    if (!client) return post_chunk(read_id, client.error());
    reads_[read_id] = {*client, definition.create_reader((*client)->get_session()), definition.format_batch};
    reads_[read_id].reader->limit_batch_size(kMaxBatchBytes);
    read_chunk(read_id);
  });
  return last_read_id_;
}

void ReadThread::request_chunk(uint64_t read_id) {
  runtime_.post_from_any_thread([this, read_id] { read_chunk(read_id); });
}

void ReadThread::end_read(uint64_t read_id) {
  chunk_handlers_.erase(read_id);
  runtime_.post_from_any_thread([this, read_id] { reads_.erase(read_id); });
}

void ReadThread::read_chunk(uint64_t read_id) {
  const Read& read = reads_.at(read_id);
  read.reader->read_batch([this, read_id, &read](const Result<EventBatch>& batch) {
    if (!batch) return post_chunk(read_id, batch.error());
    post_chunk(read_id, Chunk{read.format_batch(*batch), batch->verdict.has_value()});
  });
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
    if (const auto handler = chunk_handlers_.find(read_id); handler != chunk_handlers_.end())
      handler->second(std::move(chunk));
  }
}

}  // namespace storylog::http
