#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "bench/events/payload_header.h"
#include "bench/workload.h"

namespace storylog::bench {

// Returns the event's caller-chosen operation id as a view of `buffer`, or nothing if the client generates it.
// The result depends on the arguments alone, so a duplicate gets the id of its original.
std::optional<std::string_view> make_operation_id(const Workload& workload, const PayloadHeader& header,
                                                  std::string_view run_id, std::string& buffer);

}  // namespace storylog::bench
