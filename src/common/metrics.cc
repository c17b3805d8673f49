#include "common/metrics.h"

#include <prometheus/text_serializer.h>

#include "common/metric_families.h"

namespace lockstep {

prometheus::Counter& GetCounter(const std::string& name, const std::string& help,
                                const prometheus::Labels& labels) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(GetMetricRegistry()).Add(labels);
}

prometheus::Gauge& GetGauge(const std::string& name, const std::string& help,
                            const prometheus::Labels& labels) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(GetMetricRegistry()).Add(labels);
}

const prometheus::Histogram::BucketBoundaries& GetLatencyBuckets() {
  static const prometheus::Histogram::BucketBoundaries buckets = {
      0.00025, 0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015,
      0.02,    0.03,   0.05,  0.1,   0.25,  0.5,   1,      2.5,  10};
  return buckets;
}

prometheus::Histogram& GetLatencyHistogram(const std::string& name, const std::string& help,
                                           const prometheus::Labels& labels) {
  return prometheus::BuildHistogram()
      .Name(name)
      .Help(help)
      .Register(GetMetricRegistry())
      .Add(labels, GetLatencyBuckets());
}

std::string SerializeMetrics() {
  return prometheus::TextSerializer().Serialize(GetMetricRegistry().Collect());
}

}  // namespace lockstep
