#include "index/ivf/format1/effort.h"

#include <algorithm>
#include <cmath>

#include "index/binary_format.h"

namespace lockstep::index::format1 {
namespace {

constexpr uint32_t kFormatVersion = 1;

// What calibration finds if the hits are spread over many cells.
constexpr Effort kTypicalEffort = {
    .log_tolerance = -13, .spread_factor = 1.25F, .log_filter_density = -11};
constexpr float kMaxUncalibratedLogTolerance = -15;
constexpr float kMinUncalibratedRescoreFactor = 2;

bool IsBetween(float value, float minimum, float maximum) {
  return value >= minimum && value <= maximum;
}

}  // namespace

bool Effort::IsValid() const {
  return k >= 1 && IsBetween(log_tolerance, -200, 0) && IsBetween(spread_factor, 0.01F, 100) &&
         IsBetween(candidate_cell_count, 1, 1e7F) && IsBetween(log_filter_density, -100, 0) &&
         IsBetween(rescore_factor, 1, kMaxRescoreFactor);
}

std::string SerializeEfforts(std::span<const Effort> levels) {
  std::string bytes;
  AppendValue(bytes, kFormatVersion);
  AppendArray(bytes, levels);
  return bytes;
}

absl::StatusOr<std::vector<Effort>> ParseEfforts(std::string_view bytes) {
  const size_t size_bytes = bytes.size();
  uint32_t format_version = 0;
  std::vector<Effort> levels;
  if (!ReadValue(bytes, format_version) || format_version != kFormatVersion ||
      !ReadArray(bytes, bytes.size() / sizeof(Effort), levels) || !bytes.empty() ||
      levels.empty() || !std::ranges::all_of(levels, &Effort::IsValid) ||
      !std::ranges::is_sorted(levels, {}, &Effort::k)) {
    return absl::DataLossError(
        fmt::format("the calibration of {} bytes is not valid in format version {}", size_bytes,
                    kFormatVersion));
  }
  return levels;
}

Effort GetEffort(std::span<const Effort> levels, uint32_t k) {
  const auto above = std::ranges::lower_bound(levels, k, {}, &Effort::k);
  if (above != levels.end() && (above == levels.begin() || above->k == k)) return *above;
  Effort effort = *std::prev(above);
  if (above == levels.end()) {
    effort = GeneralizeEffort(effort);
    effort.log_tolerance = std::min(effort.log_tolerance, kMaxUncalibratedLogTolerance);
    effort.rescore_factor = std::max(effort.rescore_factor, kMinUncalibratedRescoreFactor);
    effort.candidate_cell_count *= 2 * std::sqrt(static_cast<float>(k) / effort.k);
  } else {
    // The effort can jump between two levels, where k passes the size of the clusters.
    effort.log_tolerance = std::min(effort.log_tolerance, above->log_tolerance);
    effort.log_filter_density = std::min(effort.log_filter_density, above->log_filter_density);
    effort.candidate_cell_count =
        std::max(effort.candidate_cell_count, above->candidate_cell_count);
    effort.rescore_factor = std::max(effort.rescore_factor, above->rescore_factor);
  }
  effort.k = k;
  return effort;
}

Effort GeneralizeEffort(Effort effort) {
  if (effort.spread_factor < kTypicalEffort.spread_factor) {
    effort.spread_factor = kTypicalEffort.spread_factor;
    effort.log_tolerance = kTypicalEffort.log_tolerance;
    effort.log_filter_density = kTypicalEffort.log_filter_density;
  }
  effort.log_tolerance = std::min(effort.log_tolerance, kTypicalEffort.log_tolerance);
  // A wider spread reaches the same lists at a higher density.
  const float ratio = kTypicalEffort.spread_factor / effort.spread_factor;
  effort.log_filter_density =
      std::min(effort.log_filter_density, kTypicalEffort.log_filter_density * ratio * ratio);
  return effort;
}

}  // namespace lockstep::index::format1
