// The process's Prometheus metrics. All functions, and the metrics they return, are thread-safe.
//
// A lookup takes a lock, so a hot path keeps the returned reference, which stays valid until exit.
// Names start with "lockstep_". Label values must come from a bounded set.

#pragma once

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/labels.h>

#include <string>

namespace lockstep {

prometheus::Counter& GetCounter(const std::string& name, const std::string& help,
                                const prometheus::Labels& labels = {});
prometheus::Gauge& GetGauge(const std::string& name, const std::string& help,
                            const prometheus::Labels& labels = {});
// The buckets cover 250 microseconds to 10 seconds.
prometheus::Histogram& GetLatencyHistogram(const std::string& name, const std::string& help,
                                           const prometheus::Labels& labels = {});
const prometheus::Histogram::BucketBoundaries& GetLatencyBuckets();

// Returns all metrics in the Prometheus text format.
std::string SerializeMetrics();

}  // namespace lockstep
