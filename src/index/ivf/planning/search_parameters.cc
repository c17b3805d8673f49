#include "index/ivf/planning/search_parameters.h"

#include <algorithm>
#include <functional>

#include "index/binary_format.h"

namespace lockstep::index {
namespace {

// False for NaN.
bool IsValid(const SearchParameters& parameters) {
  const auto is_between = [](float value, float minimum, float maximum) {
    return value >= minimum && value <= maximum;
  };
  return is_between(parameters.miss_tolerance, 0, 100) &&
         is_between(parameters.spread_factor, 0.1F, 10) &&
         is_between(parameters.upper_bound_offset, 0.1F, 100) &&
         is_between(parameters.key_offset, -100, 0) &&
         is_between(parameters.coarse_offset, 0, 100) &&
         is_between(parameters.cell_count, 0, 1e6F) &&
         is_between(parameters.scanned_fraction, 0, 1);
}

}  // namespace

std::string SerializeSearchPlan(const SearchPlan& plan) {
  std::string bytes;
  AppendValue(bytes, plan.parameters);
  AppendValue(bytes, uint16_t{plan.is_unusual});
  AppendArray(bytes, plan.best_cells);
  return bytes;
}

absl::Status ParseSearchPlan(std::string_view bytes, uint32_t cell_count, SearchPlan& plan) {
  std::string_view rest = bytes;
  std::vector<uint16_t>& cells = plan.best_cells;
  uint16_t is_unusual = 0;
  if (ReadValue(rest, plan.parameters) && IsValid(plan.parameters) && ReadValue(rest, is_unusual) &&
      ReadArray(rest, rest.size() / sizeof(uint16_t), cells) && rest.empty() &&
      std::ranges::adjacent_find(cells, std::greater_equal()) == cells.end() &&
      (cells.empty() || cells.back() < cell_count)) {
    plan.is_unusual = is_unusual != 0;
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "the plan of {} bytes is not valid for a quantizer of {} cells", bytes.size(), cell_count));
}

std::string SerializeCalibration(const CalibratedParameters& parameters) {
  std::string bytes;
  AppendValue(bytes, parameters);
  return bytes;
}

absl::StatusOr<CalibratedParameters> ParseCalibration(std::string_view bytes) {
  CalibratedParameters parameters;
  std::string_view rest = bytes;
  if (ReadValue(rest, parameters) && rest.empty() &&
      std::ranges::all_of(parameters.vector_queries.levels, IsValid) &&
      std::ranges::all_of(parameters.item_queries.levels, IsValid) &&
      parameters.max_uncalibrated_tolerance >= 0) {
    return parameters;
  }
  return absl::DataLossError(fmt::format(
      "the calibration of {} bytes is not a valid set of search parameters", bytes.size()));
}

}  // namespace lockstep::index
