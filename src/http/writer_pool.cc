#include "http/writer_pool.h"

namespace storylog::http {
namespace {

constexpr size_t kCachedWriterCount = 1024;
// The events of a shared writer outlive an abandoned request, outside the UploadBudget.
constexpr size_t kMaxSharedPayloadBytes = 4 * kKiB;
constexpr size_t kMaxSharedPendingBytes = kMiB;

}  // namespace

WriterPool::ExclusiveWriter::ExclusiveWriter(Session& session, const WriterKey& key)
    : writer(session, key.story_path,
             {.timeout = key.shared_timeout.value_or(StoryWriterOptions().timeout),
              .shares_deadline = key.shared_timeout.has_value(),
              .on_failure = [this](const EventView& event, const AppendError& error, Timestamp retry_horizon) {
                has_failed = true;
                if (on_failure) on_failure(event, error, retry_horizon);
              }}) {}

WriterPool::WriterPool(Session& session)
    : session_(session),
      shared_writers_(kCachedWriterCount, [](const auto& writer) { return writer.use_count() > 1; }),
      idle_writers_(kCachedWriterCount) {}

std::shared_ptr<StoryWriter> WriterPool::acquire_exclusive_writer(const std::string& story_path) {
  return acquire_idle_writer({story_path, std::nullopt}, {});
}

std::shared_ptr<StoryWriter> WriterPool::acquire_ordered_writer(const std::string& story_path, Duration timeout,
                                                                FailureCallback on_failure) {
  return acquire_idle_writer({story_path, timeout}, std::move(on_failure));
}

std::shared_ptr<StoryWriter> WriterPool::acquire_idle_writer(const WriterKey& key, FailureCallback on_failure) {
  std::unique_ptr<ExclusiveWriter> exclusive;
  if (IdleWriters* idle = idle_writers_.find(key); idle != nullptr && !idle->empty()) {
    exclusive = std::move(idle->back());
    idle->pop_back();
  } else {
    exclusive = std::make_unique<ExclusiveWriter>(session_, key);
  }
  exclusive->on_failure = std::move(on_failure);
  StoryWriter* writer = &exclusive->writer;
  return {writer, [this, key, exclusive = std::move(exclusive)](StoryWriter* /*writer*/) mutable {
            release_writer(key, std::move(exclusive));
          }};
}

std::shared_ptr<StoryWriter> WriterPool::acquire_writer(const std::string& story_path, const NewEvent& event) {
  if (event.operation_id || event.payload.size() > kMaxSharedPayloadBytes) return acquire_exclusive_writer(story_path);
  if (const auto* cached = shared_writers_.find(story_path))
    return (*cached)->get_pending_bytes() <= kMaxSharedPendingBytes ? *cached : acquire_exclusive_writer(story_path);
  auto writer = std::make_shared<StoryWriter>(session_, story_path, StoryWriterOptions{});
  shared_writers_.insert(story_path, writer);
  return writer;
}

void WriterPool::release_writer(const WriterKey& key, std::unique_ptr<ExclusiveWriter> exclusive) {
  if (exclusive->has_failed || exclusive->writer.get_pending_bytes() > 0) return;
  exclusive->on_failure = nullptr;
  IdleWriters* cached = idle_writers_.find(key);
  if (cached != nullptr && cached->size() == kCachedWriterCount) return;
  IdleWriters idle = cached == nullptr ? IdleWriters() : std::move(*cached);
  idle.push_back(std::move(exclusive));
  const size_t writer_count = idle.size();
  idle_writers_.insert(key, std::move(idle), writer_count);
}

}  // namespace storylog::http
