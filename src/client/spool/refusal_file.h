#pragma once

#include <deque>
#include <string>
#include <vector>

#include "client/spool/spool_format.h"
#include "runtime/linux/file_descriptor.h"

namespace storylog::client {

constexpr std::string_view kRefusalSuffix = ".refused.jsonl";

struct FrameRange {
  uint64_t start_offset = 0;
  uint64_t end_offset = 0;
};

// Refused events of one segment, in the log's order.
struct Refusals {
  void add_event(std::string_view story_path, const SpooledEvent& event, const Error& error);

  std::string lines;
  std::vector<FrameRange> frames;
};

// Writes a story's file of refused events. If that fails, as on a full disk, a sent segment is retained in place of its
// lines, so that the sender can continue and free space. Not thread-safe.
class RefusalFile {
 public:
  // `base_path` lacks the suffix.
  RefusalFile(std::string base_path, std::string story_path);

  const std::string& get_path() const { return path_; }
  // Appends and syncs `lines`. If another user has or can access the file, it changes to one with a random name.
  Result<void> append_lines(std::string_view lines);

  // Renames the segment at `segment_path` to `retained_path`, and frees all its bytes but the frames of `refusals`.
  Result<void> retain_segment(const std::string& segment_path, const std::string& retained_path, uint64_t start_offset,
                              const Refusals& refusals);
  // Adds a segment that an earlier sender has retained.
  void add_retained_segment(std::string path, uint64_t start_offset);
  // Appends the lines of the retained segments, and removes these.
  Result<void> save_retained_segments();
  // Leaves the retained segments to a later sender.
  void release_retained_segments() { retained_segments_.clear(); }

 private:
  struct RetainedSegment {
    std::string path;
    uint64_t start_offset = 0;
    std::string lines;  // If empty, they are made from the file, which does not have the cluster's errors.
  };

  Result<FileDescriptor> open_file();
  Result<void> save_segment(const RetainedSegment& segment);

  const std::string base_path_;
  std::string path_;
  const std::string story_path_;
  std::deque<RetainedSegment> retained_segments_;
};

}  // namespace storylog::client
