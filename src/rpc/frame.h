// The framing of messages on a connection; see docs/internals/wire-protocol.md.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/identifiers.h"
#include "core/public_fields.h"
#include "rpc/message.h"
#include "storylog/result.h"

namespace storylog::rpc {

constexpr std::array<char, 4> kFrameMagic = {'S', 'L', 'O', 'G'};
// The version of the oldest supported clients.
constexpr ClusterVersion kOldestFrameVersion = 6;

// The call id of a one-way request, and of an error that concerns the whole connection.
constexpr uint64_t kNoCallId = 0;

// A request without a body, which a server answers at once, and so after the replies that it has already sent.
constexpr MethodId kPingMethod = 280;

enum class FrameType : uint8_t { kRequest = 1, kReply = 2, kError = 3 };

struct FrameHeader {
  std::array<char, 4> magic = kFrameMagic;
  ClusterVersion version = kBaseClusterVersion;  // The one that a request needs. Its reply repeats it.
  FrameType type = FrameType::kRequest;
  MethodId method = 0;
  uint64_t call_id = kNoCallId;
  uint32_t body_size_bytes = 0;
  uint32_t attachment_size_bytes = 0;
  uint32_t payload_checksum = 0;
  uint32_t header_checksum = 0;
};

struct Frame {
  FrameHeader header;
  EncodedMessage message;
};

// The body of a kError frame.
struct ErrorBody {
  ErrorCode code = ErrorCode::kOutcomeUnknown;
  std::string message;
  std::vector<LostRange> lost_ranges;

  STORYLOG_FIELDS((1, code), (2, message), (3, lost_ranges))
};

// A one-way request that names the cluster for which the connection's later requests are meant. A stored address may
// belong to another cluster's node by now, whose "not found" would be taken for an answer about this cluster.
struct ExpectClusterRequest {
  static constexpr MethodId kMethod = 3;

  ClusterId cluster;
  // The last recovery of a node's metadata. A client omits it, so that it keeps its addresses across a recovery.
  std::optional<RecoveryId> recovery;
  ClusterVersion newest_version = kFirstClusterVersion;  // Of the replies that the sender can read.

  STORYLOG_FIELDS((1, cluster), (2, recovery), (95, newest_version))
};

// Returns kInvalidArgument if a body and attachment of `size_bytes` in total do not fit in a frame.
Result<void> validate_message_size(size_t size_bytes);

// Sets the sizes and checksums of `header` and returns it followed by `body`. The frame is the result followed by
// `attachment`, which is not copied.
std::string encode_frame_prefix(FrameHeader header, std::string_view body, std::string_view attachment);

// Splits an untrusted byte stream into frames. Memory use is proportional to the bytes received, whatever size a
// header declares.
class FrameDecoder {
 public:
  // Consumes `input` up to the end of the next frame and returns that frame, or consumes all of it and returns
  // nullopt. After an error the decoder must not be used again. The alert of a TLS server is kUnauthenticated,
  // and a version below kOldestFrameVersion kIncompatibleVersion. Frames of all later versions have the same layout.
  Result<std::optional<Frame>> decode_frame(std::string_view& input);

  bool has_partial_frame() const { return header_size_bytes_ > 0; }

  // Returns the version for which decode_frame has refused a header, or else kBaseClusterVersion.
  ClusterVersion get_refused_version() const { return refused_version_; }

 private:
  Result<void> consume_header(std::string_view& input);
  void consume_payload(std::string_view& input, size_t payload_size_bytes);

  std::array<char, sizeof(FrameHeader)> header_bytes_{};
  size_t header_size_bytes_ = 0;
  std::string payload_;
  ClusterVersion refused_version_ = kBaseClusterVersion;
};

}  // namespace storylog::rpc
