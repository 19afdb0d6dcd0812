#include "http/body_text.h"

#include "core/format.h"
#include "json/event_decoder.h"
#include "json/line_splitter.h"

namespace storylog::http {
namespace {

constexpr std::string_view kWhitespace = " \t\r\n";

// Returns false if `text` has a whole object as its first line, or cannot be the start of one object.
bool may_start_multiline_object(std::string_view text) {
  text = remove_byte_order_mark(text);
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kWhitespace)));
  size_t line_end = text.find('\n');
  if (line_end == std::string_view::npos) return !text.starts_with('[');
  if (!text.starts_with('{') || is_json_object(text.substr(0, line_end))) return false;
  // No JSON string contains a line break, and no JSON value has two objects without a comma between them.
  while (line_end != std::string_view::npos) {
    const size_t next_start = text.find_first_not_of(kWhitespace, line_end);
    if (next_start == std::string_view::npos) break;
    if (text[next_start] == '{' && text[text.find_last_not_of(kWhitespace, line_end)] == '}') return false;
    line_end = text.find('\n', next_start);
  }
  return true;
}

}  // namespace

bool is_json_object(std::string_view text) {
  return ObjectScanner("payload").scan_object(text, [](const JsonMember&) { return Result<void>(); }).has_value();
}

BodyText::BodyText(const Request& request, bool is_gzip, bool is_raw) {
  const std::string_view content_type = request.find_header("content-type").value_or("");
  const bool is_json = content_type.substr(0, content_type.find(';')) == "application/json";
  may_be_single_event_ =
      !is_raw && (request.body_size_bytes ? *request.body_size_bytes <= kMaxEventJsonBytes : is_json);
  if (is_gzip) gzip_.emplace();
}

void BodyText::add_bytes(std::string_view bytes) {
  if (verifier_) verifier_->add_bytes(bytes);
  gzip_ ? gzip_->add_bytes(bytes) : append_text(transcoder_.convert_bytes(bytes));
}

void BodyText::enable_streaming() {
  is_streaming_ = true;
  may_be_single_event_ = may_be_single_event_ && may_start_multiline_object(text_);
}

bool BodyText::has_undecoded_bytes() const {
  const std::optional<GzipDecoder>& decoder = verifier_ ? verifier_ : gzip_;
  return !is_decoded_ && (has_all_bytes_ || (decoder && decoder->has_pending_bytes()));
}

Result<void> BodyText::verify_member(size_t max_output_bytes) {
  if (!verifier_->has_pending_bytes()) return Error{ErrorCode::kInvalidArgument, "the gzip body is truncated"};
  if (const Result<std::string> bytes = verifier_->decode_bytes(max_output_bytes); !bytes) return bytes.error();
  if (gzip_->get_buffer_bytes() - verifier_->get_buffer_bytes() > kMaxCompressedMemberBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a gzip member exceeds {} compressed bytes, and none of its events was stored; send several "
                      "members, or no Content-Encoding",
                      kMaxCompressedMemberBytes);
  }
  if (!verifier_->is_complete()) return {};
  verifier_.reset();
  is_member_verified_ = true;
  unverified_text_bytes_ = 0;
  return {};
}

Result<void> BodyText::decode_bytes(size_t max_output_bytes) {
  if (verifier_) return verify_member(max_output_bytes);
  if (gzip_ && gzip_->has_pending_bytes()) {
    const Result<std::string> bytes = gzip_->decode_bytes(max_output_bytes);
    if (!bytes) return bytes.error();
    const std::string_view text = transcoder_.convert_bytes(*bytes);
    unverified_text_bytes_ = gzip_->is_complete() || is_member_verified_ ? 0 : unverified_text_bytes_ + text.size();
    if (gzip_->is_complete()) is_member_verified_ = false;
    if (unverified_text_bytes_ > kMaxEventJsonBytes) verifier_.emplace(*gzip_);
    append_text(text);
    return {};
  }
  if (gzip_ && !gzip_->is_complete()) return Error{ErrorCode::kInvalidArgument, "the gzip body is truncated"};
  append_text(transcoder_.finish_input());
  is_decoded_ = true;
  return {};
}

std::string_view BodyText::get_ready_text() const {
  if (is_decoded_) return text_;
  if (may_be_single_event_ || (gzip_ && !is_streaming_ && total_text_bytes_ <= kMaxEventJsonBytes)) return {};
  return std::string_view(text_).substr(0, text_.size() - unverified_text_bytes_);
}

void BodyText::remove_text(size_t size_bytes) {
  may_be_single_event_ = false;
  if (text_.erase(0, size_bytes).size() <= text_.capacity() / 4) text_.shrink_to_fit();
}

void BodyText::append_text(std::string_view text) {
  text_ += text;
  total_text_bytes_ += text.size();
  if (total_text_bytes_ > kMaxEventJsonBytes) may_be_single_event_ = false;
}

}  // namespace storylog::http
