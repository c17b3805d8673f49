#pragma once

#include "common/time.h"
#include "router/core/reporting/statistics.h"

namespace lockstep::router {

// Adds one worker's statistics to the process's Prometheus metrics. Thread-safe.
void ExportStatistics(const Statistics& statistics, Duration hedge_delay);

}  // namespace lockstep::router
