#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/units.h"
#include "http/gzip_decoder.h"
#include "http/protocol/request.h"
#include "json/text_transcoder.h"

namespace storylog::http {

// Turns the body of an append into UTF-8 text. It holds text back, up to kMaxEventJsonBytes, while the body may be a
// single event that spans lines. No text of a gzip member is ready before its checksum has matched: the rest of a
// longer member stays compressed, and is decoded twice.
class BodyText {
 public:
  static constexpr size_t kMaxCompressedMemberBytes = 256 * kMiB;

  // With `is_raw`, no event spans lines.
  BodyText(const Request& request, bool is_gzip, bool is_raw);

  void add_bytes(std::string_view bytes);
  void finish_bytes() { has_all_bytes_ = true; }
  // Declares that the body may never end, so that only the text that is still in doubt is held back.
  void enable_streaming();

  // Returns whether decode_bytes or remove_text can make progress without more bytes.
  bool has_pending_work() const { return has_undecoded_bytes() || !get_ready_text().empty(); }
  bool has_undecoded_bytes() const;
  // Requires has_undecoded_bytes(). A corrupt or truncated gzip body, or too large a member, is kInvalidArgument.
  Result<void> decode_bytes(size_t max_output_bytes);
  // Returns whether all of the body's text has been decoded.
  bool is_decoded() const { return is_decoded_; }

  // While this is true and the body is decoded, get_ready_text() is the whole body.
  bool may_be_single_event() const { return may_be_single_event_; }
  std::string_view get_ready_text() const;
  void remove_text(size_t size_bytes);
  size_t get_buffer_bytes() const { return text_.capacity() + (gzip_ ? gzip_->get_buffer_bytes() : 0); }

 private:
  Result<void> verify_member(size_t max_output_bytes);
  void append_text(std::string_view text);

  std::optional<GzipDecoder> gzip_;
  std::optional<GzipDecoder> verifier_;  // Runs ahead to the end of a long member, while `gzip_` waits.
  bool is_member_verified_ = false;      // By `verifier_`.
  TextTranscoder transcoder_;
  std::string text_;
  uint64_t total_text_bytes_ = 0;
  uint64_t unverified_text_bytes_ = 0;  // Those of the current gzip member.
  bool may_be_single_event_ = false;
  bool is_streaming_ = false;
  bool has_all_bytes_ = false;
  bool is_decoded_ = false;
};

// Returns whether `text` is one JSON object, whatever its members.
bool is_json_object(std::string_view text);

}  // namespace storylog::http
