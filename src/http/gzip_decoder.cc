#include "http/gzip_decoder.h"

#include <boost/algorithm/string/predicate.hpp>

#include "core/format.h"
#include "core/logging.h"
#include "core/units.h"

namespace storylog::http {

GzipDecoder::GzipDecoder() {
  constexpr int kGzipWindowBits = 16 + MAX_WBITS;
  STORYLOG_CHECK(inflateInit2(&stream_, kGzipWindowBits) == Z_OK);
}

GzipDecoder::GzipDecoder(const GzipDecoder& other)
    : input_(other.input_),
      input_bytes_(other.input_bytes_),
      has_pending_output_(other.has_pending_output_),
      is_complete_(other.is_complete_) {
  STORYLOG_CHECK(inflateCopy(&stream_, const_cast<z_stream*>(&other.stream_)) == Z_OK);
}

GzipDecoder::~GzipDecoder() { inflateEnd(&stream_); }

void GzipDecoder::add_bytes(std::string_view bytes) {
  constexpr size_t kMinPieceBytes = 16 * kKiB;  // Bounds the overhead of a body that arrives in tiny chunks.
  if (bytes.empty()) return;
  if (input_.empty() || input_.back().size() >= kMinPieceBytes) {
    if (!input_.empty()) input_.back().shrink_to_fit();
    input_.emplace_back();
  }
  input_.back() += bytes;
  input_bytes_ += bytes.size();
}

Result<std::string> GzipDecoder::decode_bytes(size_t max_output_bytes) {
  STORYLOG_CHECK(has_pending_bytes());
  if (is_complete_) inflateReset(&stream_);
  std::string output(max_output_bytes, '\0');
  const size_t piece_bytes = input_.empty() ? 0 : input_.front().size();
  stream_.next_in = input_.empty() ? nullptr : reinterpret_cast<Bytef*>(input_.front().data());
  stream_.avail_in = piece_bytes;
  stream_.next_out = reinterpret_cast<Bytef*>(output.data());
  stream_.avail_out = output.size();
  const int status = inflate(&stream_, Z_NO_FLUSH);
  if (status != Z_OK && status != Z_STREAM_END && status != Z_BUF_ERROR) {
    return make_error(ErrorCode::kInvalidArgument, "the gzip body is corrupt: {}",
                      stream_.msg != nullptr ? stream_.msg : zError(status));
  }
  is_complete_ = status == Z_STREAM_END;
  has_pending_output_ = !is_complete_ && stream_.avail_out == 0;
  const size_t consumed_bytes = piece_bytes - stream_.avail_in;
  input_bytes_ -= consumed_bytes;
  if (consumed_bytes > 0 && input_.front().erase(0, consumed_bytes).empty()) input_.pop_front();
  output.resize(output.size() - stream_.avail_out);
  return output;
}

Result<bool> is_gzip_encoded(const Request& request) {
  const std::string_view encoding = request.find_header("content-encoding").value_or("identity");
  if (boost::iequals(encoding, "gzip") || boost::iequals(encoding, "x-gzip")) return true;
  if (boost::iequals(encoding, "identity")) return false;
  return make_error(ErrorCode::kInvalidArgument, "Content-Encoding {:?} is not supported; use gzip", encoding);
}

}  // namespace storylog::http
