#include "index/types.h"

#include "common/status.h"

namespace lockstep::index {

absl::StatusOr<Metric> ParseMetric(std::string_view name) {
  for (const Metric metric : {Metric::kDot, Metric::kCosine, Metric::kL2}) {
    if (name == GetMetricName(metric)) return metric;
  }
  return absl::InvalidArgumentError(fmt::format("metric '{}' is not dot, cosine or l2", name));
}

absl::StatusOr<IndexType> ParseIndexType(std::string_view name) {
  for (const IndexType type : {IndexType::kExact, IndexType::kIvf}) {
    if (name == GetIndexTypeName(type)) return type;
  }
  return absl::InvalidArgumentError(fmt::format("index type '{}' is not exact or ivf", name));
}

absl::StatusOr<VectorType> ParseVectorType(std::string_view name) {
  for (const VectorType type : {VectorType::kFloat32, VectorType::kFloat16}) {
    if (name == GetVectorTypeName(type)) return type;
  }
  return absl::InvalidArgumentError(
      fmt::format("vector type '{}' is not float32 or float16", name));
}

std::string_view GetVectorTypeName(VectorType type) {
  return type == VectorType::kFloat32 ? "float32" : "float16";
}

std::string_view GetMetricName(Metric metric) {
  switch (metric) {
    case Metric::kDot:
      return "dot";
    case Metric::kCosine:
      return "cosine";
    case Metric::kL2:
      return "l2";
  }
  FailCheck("metric is an enumerator");
}

std::string_view GetIndexTypeName(IndexType type) {
  return type == IndexType::kExact ? "exact" : "ivf";
}

}  // namespace lockstep::index
