#include "client/threaded/spool_registry.h"

#include <cstdlib>
#include <filesystem>

#include "client/threaded/process_exit.h"
#include "client/threaded/spool_buffer.h"

namespace storylog::client {

std::string select_spool_directory(const std::optional<std::string>& directory) {
  if (directory) return *directory;
  const char* default_directory = std::getenv("STORYLOG_SPOOL_DIRECTORY");
  return default_directory != nullptr ? default_directory : "";
}

std::shared_ptr<EventBuffer> SpoolRegistry::open_spool(const std::shared_ptr<ClientLoop>& loop,
                                                       const std::string& story_path, const std::string& directory,
                                                       const WriterOptions& options) {
  // The process may change its working directory. open_directory reports the empty path that a failure returns.
  std::error_code error;
  const std::string path = std::filesystem::absolute(directory, error);
  const std::tuple key((std::filesystem::path(path) / "").lexically_normal().string(), story_path,
                       encode_spool_claim(options.claim));
  const SignalDeferral deferral;
  const std::lock_guard lock(mutex_);
  if (auto buffer = buffers_[key].lock()) {
    auto handle = buffer->create_handle();
    buffer->refresh_backlog();
    return handle;
  }
  std::erase_if(buffers_, [](const auto& entry) { return entry.second.expired(); });
  auto buffer = std::make_shared<SpoolBuffer>(loop, story_path, path, options);
  auto handle = buffer->create_handle();
  if (buffer->open_directory()) buffers_[key] = buffer;
  return handle;
}

}  // namespace storylog::client
