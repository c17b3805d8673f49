#include "version/probes.h"

#include <algorithm>
#include <cmath>
#include <cstring>

namespace lockstep::version {
namespace {

double ComputeRelativeDistance(std::span<const float> recorded, std::span<const float> given) {
  double squared_distance = 0;
  double squared_norm = 0;
  for (size_t i = 0; i < recorded.size(); ++i) {
    const double difference = static_cast<double>(given[i]) - recorded[i];
    squared_distance += difference * difference;
    squared_norm += static_cast<double>(recorded[i]) * recorded[i];
  }
  return std::sqrt(squared_distance / squared_norm);
}

}  // namespace

absl::Status ValidateProbes(std::span<const float> values, uint32_t dimension) {
  if (dimension == 0 || values.size() % dimension != 0 ||
      values.size() > kMaxProbeCount * dimension) {
    return absl::InvalidArgumentError(
        fmt::format("the probes have {} values; expected {} to {} vectors of dimension {}",
                    values.size(), kMinProbeCount, kMaxProbeCount, dimension));
  }
  std::vector<std::span<const float>> distinct_rows;
  for (size_t offset = 0; offset < values.size(); offset += dimension) {
    const std::span<const float> row = values.subspan(offset, dimension);
    if (!std::isfinite(ComputeRelativeDistance(row, row))) {
      return absl::InvalidArgumentError(
          fmt::format("probe {} is zero or has a value that is not finite", offset / dimension));
    }
    if (std::ranges::all_of(distinct_rows, [&](std::span<const float> other) {
          return ComputeRelativeDistance(other, row) > kProbeTolerance;
        })) {
      distinct_rows.push_back(row);
    }
  }
  if (distinct_rows.size() >= kMinProbeCount) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("the probes have {} distinct vectors; a space needs {}", distinct_rows.size(),
                  kMinProbeCount));
}

absl::Status CheckProbes(std::span<const float> recorded, std::span<const float> given,
                         uint32_t dimension) {
  if (given.empty() || given.size() % recorded.size() != 0) {
    return absl::FailedPreconditionError(
        fmt::format("the space has {} probes of dimension {}, but {} probe values were given",
                    recorded.size() / dimension, dimension, given.size()));
  }
  for (size_t offset = 0; offset < given.size(); offset += dimension) {
    const double distance = ComputeRelativeDistance(
        recorded.subspan(offset % recorded.size(), dimension), given.subspan(offset, dimension));
    if (!(distance <= kProbeTolerance)) {
      return absl::FailedPreconditionError(
          fmt::format("probe {} differs from the space's by {:.1f}% of its norm, and the limit is "
                      "{:.0f}%: the vectors are from another encoder",
                      offset / dimension, 100 * distance, 100 * kProbeTolerance));
    }
  }
  return absl::OkStatus();
}

std::vector<float> GetProbeValues(const internal::Manifest& manifest) {
  std::vector<float> values(manifest.probes().size() / sizeof(float));
  if (!values.empty()) {
    std::memcpy(values.data(), manifest.probes().data(), values.size() * sizeof(float));
  }
  return values;
}

}  // namespace lockstep::version
