#include "peers/peer_connection.h"

#include <charconv>

#include "core/format.h"

namespace storylog::bench {

PeerConnection::PeerConnection(Runtime& runtime, const Address& address)
    : connection_(runtime.get_network().connect(address)) {
  const auto handle_data = [this](std::string_view bytes) {
    std::string_view remaining = input_.append(bytes);
    size_t consumed_bytes = 0;
    while (consume_frame(remaining)) consumed_bytes = input_.size() - remaining.size();
    input_.erase(0, consumed_bytes);
  };
  const auto handle_close = [&runtime, address](const Error& error) {
    runtime.terminate_process(make_error(error.code, "lost the connection to address={}: {}", address, error.message));
  };
  connection_->set_handlers({[] {}, handle_data, handle_close});
}

std::optional<std::string_view> take_line(std::string_view& input) {
  const size_t size_bytes = input.find("\r\n");
  return size_bytes == std::string_view::npos ? std::nullopt : take_bytes(input, size_bytes);
}

std::optional<std::string_view> take_bytes(std::string_view& input, size_t size_bytes) {
  if (input.size() < size_bytes + 2) return std::nullopt;
  return std::exchange(input, input.substr(size_bytes + 2)).substr(0, size_bytes);
}

uint64_t parse_leading_integer(std::string_view text) {
  uint64_t value = 0;
  std::from_chars(text.begin(), text.end(), value);
  return value;
}

}  // namespace storylog::bench
