// The frames of a connection. The first byte is the size of each socket read.
#include "fuzz/targets/fuzz_target.h"
#include "rpc/frame.h"

namespace storylog::fuzz {
namespace {

using rpc::Frame;
using rpc::FrameHeader;

// Returns the frames that precede the first error, encoded again.
std::string reencode_frames(std::string_view stream, size_t read_size_bytes) {
  rpc::FrameDecoder decoder;
  std::string output;
  for (size_t offset = 0; offset < stream.size(); offset += read_size_bytes) {
    for (std::string_view bytes = stream.substr(offset, read_size_bytes); !bytes.empty();) {
      const Result<std::optional<Frame>> frame = decoder.decode_frame(bytes);
      if (!frame) return output;
      if (!*frame) continue;
      const auto& [header, message] = **frame;
      output += encode_frame_prefix(header, message.body.view(), message.attachment.view());
      output += message.attachment.view();
    }
  }
  return output;
}

}  // namespace

std::string generate_seed(ValueGenerator& generator) {
  std::string input(1, generator.draw_value<char>());
  do {
    const std::string attachment = generator.draw_bytes(50);
    const FrameHeader header{.method = generator.draw_value<MethodId>(), .call_id = generator.draw_value<uint64_t>()};
    input += encode_frame_prefix(header, generator.draw_bytes(50), attachment) + attachment;
  } while (generator.draw_bool());
  return input;
}

bool check_input(std::string_view input) {
  if (input.size() <= sizeof(FrameHeader)) return false;
  // Only the first header gets a valid checksum, so that both outcomes of that check are reached.
  constexpr size_t kChecksumOffset = offsetof(FrameHeader, header_checksum);
  std::string stream(input.substr(1));
  stream.replace(kChecksumOffset, sizeof(uint32_t), view_bytes(compute_hash32(stream.substr(0, kChecksumOffset))));
  const std::string output = reencode_frames(stream, stream.size());
  STORYLOG_CHECK(stream.starts_with(output));
  STORYLOG_CHECK(output == reencode_frames(stream, load_value<uint8_t>(input.data()) + 1));
  return output == stream;
}

}  // namespace storylog::fuzz
