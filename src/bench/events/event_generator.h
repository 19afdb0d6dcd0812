#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "bench/events/payload_header.h"
#include "storylog/event.h"

namespace storylog::bench {

// The kind of 1% of the events.
constexpr std::string_view kRareKind = "crash";

inline EventFilter make_rare_kind_filter() { return {.kinds = {std::string(kRareKind)}}; }

constexpr size_t kMinPayloadBytes = 128;

struct EventGeneratorOptions {
  uint64_t seed = 0;
  // At least kMinPayloadBytes. Sizes vary by up to 25% around this mean, and never exceed kMaxPayloadBytes.
  size_t payload_bytes = 1024;
  bool is_incompressible = false;  // Random bytes follow the payload header, instead of JSON.
};

struct GeneratedEvent {
  NewEvent event;  // Has no operation id and no timestamp.
  uint32_t checksum = 0;
};

// Generates the JSON events of machine learning runs. Each story has its own metric names for each kind, each writer
// is one run with its own host and configuration, and measured values are new in every event. Not thread-safe.
class EventGenerator {
 public:
  explicit EventGenerator(const EventGeneratorOptions& options = {});

  // The result depends on the options and the arguments alone. Its views are valid until the next call.
  GeneratedEvent generate_event(uint32_t story_index, const PayloadHeader& header);

 private:
  EventGeneratorOptions options_;
  std::string buffer_;
  std::string run_id_;
};

}  // namespace storylog::bench
