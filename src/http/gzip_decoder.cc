#include "http/gzip_decoder.h"

#include <boost/algorithm/string/predicate.hpp>

#include "core/format.h"
#include "core/logging.h"

namespace storylog::http {

GzipDecoder::GzipDecoder() {
  constexpr int kGzipWindowBits = 16 + MAX_WBITS;
  STORYLOG_CHECK(inflateInit2(&stream_, kGzipWindowBits) == Z_OK);
}

GzipDecoder::~GzipDecoder() { inflateEnd(&stream_); }

Result<std::string> GzipDecoder::decode_bytes(size_t max_output_bytes) {
  STORYLOG_CHECK(has_pending_bytes());
  if (is_complete_) inflateReset(&stream_);
  std::string output(max_output_bytes, '\0');
  stream_.next_in = reinterpret_cast<Bytef*>(input_.data());
  stream_.avail_in = input_.size();
  stream_.next_out = reinterpret_cast<Bytef*>(output.data());
  stream_.avail_out = output.size();
  const int status = inflate(&stream_, Z_NO_FLUSH);
  if (status != Z_OK && status != Z_STREAM_END && status != Z_BUF_ERROR) {
    return make_error(ErrorCode::kInvalidArgument, "the gzip body is corrupt: {}",
                      stream_.msg != nullptr ? stream_.msg : zError(status));
  }
  is_complete_ = status == Z_STREAM_END;
  has_pending_output_ = !is_complete_ && stream_.avail_out == 0;
  input_.erase(0, input_.size() - stream_.avail_in);
  if (input_.empty()) input_.shrink_to_fit();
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
