#include "common/metric_families.h"

#include <algorithm>
#include <numeric>

namespace lockstep {

prometheus::Registry& GetMetricRegistry() {
  // Never destroyed, because threads may update metrics while the process exits.
  static auto* const registry = new prometheus::Registry();
  return *registry;
}

void ReplaceGauges(const std::string& name, const std::string& help,
                   const std::map<prometheus::Labels, double>& values) {
  auto& family = prometheus::BuildGauge().Name(name).Help(help).Register(GetMetricRegistry());
  for (const auto& [labels, value] : values) family.Add(labels).Set(value);
  for (const prometheus::MetricFamily& collected : family.Collect()) {
    for (const prometheus::ClientMetric& metric : collected.metric) {
      prometheus::Labels labels;
      for (const auto& label : metric.label) labels[label.name] = label.value;
      if (!values.contains(labels)) family.Remove(&family.Add(labels));
    }
  }
}

void ObserveLatencies(prometheus::Histogram& histogram, std::span<const float> latency_seconds) {
  const prometheus::Histogram::BucketBoundaries& boundaries = GetLatencyBuckets();
  std::vector<double> increments(boundaries.size() + 1);
  for (const float seconds : latency_seconds) {
    ++increments[std::ranges::lower_bound(boundaries, seconds) - boundaries.begin()];
  }
  histogram.ObserveMultiple(increments,
                            std::reduce(latency_seconds.begin(), latency_seconds.end(), 0.0));
}

}  // namespace lockstep
