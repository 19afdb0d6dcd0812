#include "cli/commands/append_file.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <cerrno>
#include <future>
#include <system_error>

#include "cli/commands/append_results.h"
#include "cli/commands/line_appender.h"
#include "cli/deferred_interrupt.h"
#include "core/format.h"
#include "json/event_decoder.h"
#include "json/event_splitter.h"
#include "json/text_transcoder.h"
#include "runtime/linux/file_descriptor.h"

namespace storylog::cli {
namespace {

using TimePoint = LineAppender::TimePoint;

constexpr size_t kReadBufferBytes = 256 * kKiB;
constexpr int kInterruptCheckIntervalMs = 50;
constexpr auto kPipeDrainTimeout = std::chrono::milliseconds(500);

Error make_read_error(const std::string& file_path) {
  return make_error(ErrorCode::kInvalidArgument, "cannot read {}: {}", file_path,
                    std::system_category().message(errno));
}

bool is_stream(const FileDescriptor& file) { return ::lseek(file.get(), 0, SEEK_CUR) < 0; }

// Sets `idle_time` whenever the input has been empty for a while.
Result<void> read_lines(const FileDescriptor& file, const std::string& file_path, EventSplitter& splitter,
                        TimePoint& idle_time) {
  std::string buffer(kReadBufferBytes, '\0');
  TextTranscoder transcoder;
  // Unlike a file, a pipe cannot be read again, and its producer may log more when it gets the same signal.
  const bool is_pipe = is_stream(file) && ::isatty(file.get()) == 0;
  auto deadline = std::chrono::steady_clock::time_point::max();
  while (true) {
    const auto now = std::chrono::steady_clock::now();
    if (DeferredInterrupt::is_pending()) deadline = std::min(deadline, is_pipe ? now + kPipeDrainTimeout : now);
    if (now >= deadline) break;
    pollfd input{.fd = file.get(), .events = POLLIN};
    const int ready_count = ::poll(&input, 1, kInterruptCheckIntervalMs);
    if (ready_count == 0) idle_time = std::chrono::steady_clock::now();
    if (ready_count <= 0) continue;
    const ssize_t size_bytes = ::read(file.get(), buffer.data(), buffer.size());
    if (size_bytes < 0) return make_read_error(file_path);
    if (size_bytes == 0) {
      splitter.add_bytes(transcoder.finish_input());
      splitter.finish_input();
      break;
    }
    splitter.add_bytes(transcoder.convert_bytes({buffer.data(), static_cast<size_t>(size_bytes)}));
  }
  return {};
}

Result<void> submit_lines(const FileAppend& request, const Writer& writer, AppendResultQueue& results) {
  const std::string& path = request.file_path;
  const FileDescriptor file(path == "-" ? ::dup(STDIN_FILENO) : ::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) return make_read_error(path);
  EventDecoder decoder(request.story_path, request.raw_paths);
  LineAppender appender(request, writer, results, is_stream(file));
  TimePoint idle_time;
  const auto submit_line = [&](uint64_t line_number, const Result<std::string_view>& line) {
    Result<NewEvent> event = line ? decoder.decode_event(*line) : line.error();
    if (!event) return results.reserve_result(line_number)(AppendError{event.error()});
    if (event->kind.empty()) event->kind = request.default_kind;
    if (event->run_id.empty()) event->run_id = request.default_run_id;
    appender.append_line(line_number, *event, idle_time);
  };
  EventSplitter splitter(kMaxEventJsonBytes, submit_line, request.raw_paths.has_value());
  Result<void> read = read_lines(file, path, splitter, idle_time);
  appender.finish_input();
  return read;
}

}  // namespace

ExitStatus append_file(const FileAppend& request, const Writer& writer, Output& output) {
  AppendResultQueue results;
  auto submission = std::async(std::launch::async, [&] {
    Result<void> submitted = submit_lines(request, writer, results);
    writer.notify_when_flushed([] {});  // No further line will join the last batch.
    results.finish_input();
    return submitted;
  });
  const ExitStatus status = results.write_results(request.has_spool, output);
  const Result<void> submitted = submission.get();
  return submitted ? status : std::max(status, output.report_error(submitted.error()));
}

}  // namespace storylog::cli
