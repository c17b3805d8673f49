// Operations on whole metric families, for labels whose values come and go. Thread-safe.

#pragma once

#include <prometheus/registry.h>

#include <map>
#include <span>
#include <string>

#include "common/metrics.h"

namespace lockstep {

prometheus::Registry& GetMetricRegistry();

// Sets the gauges of `name`, and removes those that are not in `values`. Nothing else may use
// `name`.
void ReplaceGauges(const std::string& name, const std::string& help,
                   const std::map<prometheus::Labels, double>& values);

// Observes all values with one update of a histogram from GetLatencyHistogram.
void ObserveLatencies(prometheus::Histogram& histogram, std::span<const float> latency_seconds);

}  // namespace lockstep
