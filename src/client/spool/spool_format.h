// Encodes and decodes the files of a spool, as docs/internals/formats/spool.md specifies them. Performs no I/O.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/write/append_batch.h"
#include "core/event_record.h"
#include "core/identifiers.h"
#include "core/units.h"
#include "storylog/claim.h"

namespace storylog::client {

// A segment ends with the frame that reaches this size.
constexpr uint64_t kSpoolSegmentBytes = 2 * kMiB;
constexpr uint64_t kMaxSpoolSegmentBytes = 2 * kSpoolSegmentBytes;

constexpr uint64_t kNoAttemptLimit = UINT64_MAX;

struct SpoolHeader {
  std::string story_path;
  StoryId story;               // Zero until a sender has resolved the story.
  uint64_t sent_offset = 0;    // Every event below it is stored, or is in the file of refused events.
  uint64_t synced_offset = 0;  // Every unsent byte below it is on the disk.
  Timestamp id_horizon;  // No sender has given an event above `sent_offset` a keeper stamp below it. Zero if unknown.
  uint64_t attempt_limit = kNoAttemptLimit;  // No sender has sent an event above it.
  std::optional<ClaimHolder> claim{};        // Every sender fences the events with it.

  bool operator==(const SpoolHeader&) const = default;
};

// A cached limit is an attempt limit that is raised without a sync, and so holds only for a reader with the writer's
// `cache_id`. Its encoding exceeds every offset, which makes any other reader take it for no limit.
uint64_t encode_cached_limit(uint64_t sent_offset, uint64_t limit, uint64_t cache_id);
bool is_cached_limit(uint64_t attempt_limit);
// Returns kNoAttemptLimit unless `header` was written with `cache_id`.
uint64_t decode_cached_limit(const SpoolHeader& header, std::optional<uint64_t> cache_id);

// Returns an empty string without `claim`.
std::string encode_spool_claim(const std::optional<ClaimHolder>& claim);
std::string encode_spool_header(const SpoolHeader& header);
// Fails with kDataLoss for damage, and with kIncompatibleVersion for the header of a newer release.
Result<SpoolHeader> decode_spool_header(std::string_view bytes);

// The cluster for which a log's events are meant. The story's id does not show it, because a restore keeps that id, and
// a writer that reaches no cluster has none.
struct SpoolOrigin {
  ClusterId cluster;                      // Zero until a sender has resolved the story.
  std::vector<std::string> coordinators;  // The configured addresses of that sender, or else of the writer.

  bool shares_address(const std::vector<std::string>& addresses) const;
  // A restored cluster at one of the same addresses has replaced the original. Any other may be a rehearsal.
  bool excludes_sender(const SpoolOrigin& sender) const;
  bool operator==(const SpoolOrigin&) const = default;
};

// `file_id` identifies the header file that the writer has created.
std::string encode_spool_origin(const SpoolOrigin& origin, uint64_t file_id);
// Returns an unknown origin and the file id 0 for damaged bytes.
std::pair<SpoolOrigin, uint64_t> decode_spool_origin(std::string_view bytes);

struct SpoolStory {
  std::string path;
  StoryId id;
};

// Returns whether `bytes` are what a power loss leaves of a header that was never synced.
bool is_unwritten_header(std::string_view bytes);
// Returns the header from which `bytes` differ in one byte, if there is one.
std::optional<SpoolHeader> repair_spool_header(std::string bytes);
// Returns the story that a damaged header names in the layout of each format version. Any field may be wrong.
std::vector<SpoolStory> salvage_header_stories(std::string_view bytes);

struct SpooledEvent {
  EventView view;
  uint64_t start_offset = 0;  // Includes its horizon frame.
  uint64_t end_offset = 0;
  Timestamp retry_horizon = kNoIdHorizon;  // See AppendRequest.
};

// Consecutive frames of a log.
struct SpoolChunk {
  SharedBytes bytes;  // Owns the events.
  std::vector<SpooledEvent> events;
  uint64_t end_offset = 0;
  size_t damaged_bytes = 0;          // They belong to no valid frame, and exclude `torn_bytes`.
  size_t torn_bytes = 0;             // Of a last frame that lacks its end.
  std::optional<SpoolStory> story;   // Of the story frame, with which a segment starts.
  bool has_version_3_story = false;  // Releases before 0.5.0 wrote no story frame, or one without a kind.
  std::optional<ClaimHolder> claim;  // Of the claim frame, which follows it in a fenced log.
};

// Replaces the content of `frame`. `offset` is the frame's position in its log.
void encode_spool_frame(const EventView& event, uint64_t offset, std::string& frame);
void encode_story_frame(const SpoolStory& story, uint64_t offset, std::string& frame);
void encode_claim_frame(const ClaimHolder& claim, uint64_t offset, std::string& frame);
// The horizon applies to the event of the next frame.
void encode_horizon_frame(Timestamp retry_horizon, uint64_t offset, std::string& frame);
// Safe on any input. Decoding resumes at the first valid frame after damage.
SpoolChunk decode_spool_frames(SharedBytes bytes, uint64_t start_offset);

// Appends one line for the file of refused events.
void append_refusal_line(std::string& lines, std::string_view story_path, const EventView& event, const Error& error);

}  // namespace storylog::client
