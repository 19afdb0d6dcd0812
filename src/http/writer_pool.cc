#include "http/writer_pool.h"

namespace storylog::http {
namespace {

constexpr size_t kCachedWriterCount = 1024;
// The events of a shared writer outlive an abandoned request, outside the UploadBudget.
constexpr size_t kMaxSharedPayloadBytes = 4 * kKiB;
constexpr size_t kMaxSharedPendingBytes = kMiB;

}  // namespace

WriterPool::ExclusiveWriter::ExclusiveWriter(Session& session, const std::string& story_path)
    : writer(session, story_path,
             {.on_failure = [this](const EventView&, const AppendError&, Timestamp) { has_failed = true; }}) {}

WriterPool::WriterPool(Session& session)
    : session_(session),
      shared_writers_(kCachedWriterCount, [](const auto& writer) { return writer.use_count() > 1; }),
      idle_writers_(kCachedWriterCount) {}

std::shared_ptr<StoryWriter> WriterPool::acquire_exclusive_writer(const std::string& story_path) {
  std::unique_ptr<ExclusiveWriter> exclusive;
  if (IdleWriters* idle = idle_writers_.find(story_path); idle != nullptr && !idle->empty()) {
    exclusive = std::move(idle->back());
    idle->pop_back();
  } else {
    exclusive = std::make_unique<ExclusiveWriter>(session_, story_path);
  }
  StoryWriter* writer = &exclusive->writer;
  return {writer, [this, story_path, exclusive = std::move(exclusive)](StoryWriter* /*writer*/) mutable {
            release_writer(story_path, std::move(exclusive));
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

void WriterPool::release_writer(const std::string& story_path, std::unique_ptr<ExclusiveWriter> exclusive) {
  if (exclusive->has_failed || exclusive->writer.get_pending_bytes() > 0) return;
  IdleWriters* cached = idle_writers_.find(story_path);
  if (cached != nullptr && cached->size() == kCachedWriterCount) return;
  IdleWriters idle = cached == nullptr ? IdleWriters() : std::move(*cached);
  idle.push_back(std::move(exclusive));
  const size_t writer_count = idle.size();
  idle_writers_.insert(story_path, std::move(idle), writer_count);
}

}  // namespace storylog::http
