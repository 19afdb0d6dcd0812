#pragma once

#include <span>

#include "fault/checker/report.h"
#include "fault/checker/stored_log.h"

namespace storylog::fault {

// Checks every promise. `histories` must be those of all recorders that used one chronicle.
Report check_histories(std::span<const History> histories);

// The parts of check_histories that compare one history with the log.
void check_appends(const History& history, const StoredLog& log, Report& report);
void check_reads(const History& history, const StoredLog& log, Report& report);

}  // namespace storylog::fault
