// The summaries of a run, for programs and for people. docs/reference/bench.md lists the fields.

#pragma once

#include <string>

#include "tools/bench/run_result.h"

namespace lockstep::bench {

// Both end with a newline.
std::string FormatJsonReport(const RunResult& result);
std::string FormatTextReport(const RunResult& result);

// Returns the progress line of the interval that starts `offset_seconds` into the run.
std::string FormatIntervalLine(const IntervalResult& interval, double offset_seconds,
                               double interval_seconds);

}  // namespace lockstep::bench
