#include "client/read/scan/payload_reduction.h"

#include <array>

#include "json/payload_scanner.h"

namespace storylog {
namespace {

constexpr std::array kTextMembers = {&Event::story, &Event::operation_id, &Event::kind, &Event::run_id,
                                     &Event::payload};

}  // namespace

void reduce_payloads(EventBatch& batch, const std::vector<std::string>& fields) {
  if (fields.empty() || batch.events.empty()) return;
  const auto text = std::make_shared<std::string>();
  std::vector<size_t> end_offsets;
  end_offsets.reserve(kTextMembers.size() * batch.events.size());
  for (const Event& event : batch.events) {
    for (const auto member : kTextMembers) {
      if (member == &Event::payload) {
        append_reduced_payload(*text, event.payload, fields);
      } else {
        text->append(event.*member);
      }
      end_offsets.push_back(text->size());
    }
  }
  size_t offset = 0;
  auto end_offset = end_offsets.begin();
  for (Event& event : batch.events) {
    for (const auto member : kTextMembers) {
      event.*member = std::string_view(*text).substr(offset, *end_offset - offset);
      offset = *end_offset++;
    }
  }
  batch.buffers = {text};
}

}  // namespace storylog
