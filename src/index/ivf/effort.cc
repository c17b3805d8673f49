#include "index/ivf/effort.h"

#include <algorithm>
#include <cmath>

#include "index/ivf/binary_format.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kFormatVersion = 1;

bool IsBetween(float value, float minimum, float maximum) {
  return value >= minimum && value <= maximum;
}

}  // namespace

bool Effort::IsValid() const {
  return k >= 1 && IsBetween(log_tolerance, -200, 0) && IsBetween(spread_factor, 0.01F, 100) &&
         IsBetween(candidate_cell_count, 1, 1e6F) && IsBetween(log_filter_density, -100, 0) &&
         IsBetween(rescore_factor, 1, 1000);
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

Effort InterpolateEffort(std::span<const Effort> levels, uint32_t k) {
  const auto above = std::ranges::lower_bound(levels, k, {}, &Effort::k);
  if (above == levels.begin()) return levels.front();
  Effort effort = *std::prev(above);
  if (above == levels.end()) {
    // Hits become denser as k grows, so the same tolerance gives at least the same recall.
    effort.candidate_cell_count *= std::sqrt(std::min(static_cast<float>(k) / effort.k, 100.0F));
  } else {
    const float weight = (ApproximateLog2(k) - ApproximateLog2(effort.k)) /
                         (ApproximateLog2(above->k) - ApproximateLog2(effort.k));
    for (float Effort::* field : {&Effort::log_tolerance, &Effort::candidate_cell_count,
                                  &Effort::log_filter_density, &Effort::rescore_factor}) {
      effort.*field = std::lerp(effort.*field, (*above).*field, weight);
    }
  }
  effort.k = k;
  return effort;
}

}  // namespace lockstep::index
