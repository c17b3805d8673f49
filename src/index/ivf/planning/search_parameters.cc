#include "index/ivf/planning/search_parameters.h"

#include <algorithm>
#include <cmath>

#include "index/binary_format.h"

namespace lockstep::index {
namespace {

// Follows the parameters; see IsCalibratedForPlans.
constexpr char kPlansMarker = 'P';

// False for NaN.
bool IsValid(const RequestParameters& request) {
  const auto is_valid_level = [](const SearchParameters& level) {
    return FeatureRange{0, 100}.Contains(level.miss_tolerance) &&
           FeatureRange{0.1F, 10}.Contains(level.spread_factor) &&
           FeatureRange{0.1F, 100}.Contains(level.tail_factor) &&
           FeatureRange{0.1F, 100}.Contains(level.coarse_margin) &&
           FeatureRange{0.1F, 100}.Contains(level.fine_margin) &&
           FeatureRange{0, 1}.Contains(level.min_scanned_fraction) &&
           FeatureRange{1, 100}.Contains(level.max_count_error) &&
           FeatureRange{0, 1}.Contains(level.scanned_fraction);
  };
  return std::ranges::all_of(request.levels, is_valid_level) &&
         request.alphas.min <= request.alphas.max && request.max_norm >= 0 &&
         request.distances.min <= request.distances.max &&
         FeatureRange{0, 1}.Contains(request.allowed_miss);
}

}  // namespace

void TightenParameters(const SearchParameters& other, SearchParameters& parameters) {
  parameters.miss_tolerance = std::min(parameters.miss_tolerance, other.miss_tolerance);
  parameters.tail_factor = std::max(
      parameters.tail_factor, other.tail_factor * other.spread_factor / parameters.spread_factor);
  parameters.min_scanned_fraction =
      std::max(parameters.min_scanned_fraction, other.min_scanned_fraction);
  parameters.coarse_margin = std::max(parameters.coarse_margin, other.coarse_margin);
  parameters.fine_margin = std::max(parameters.fine_margin, other.fine_margin);
  parameters.max_count_error = std::max(parameters.max_count_error, other.max_count_error);
}

SearchParameters RaiseRecall(SearchParameters parameters, float amount) {
  parameters.miss_tolerance *= amount < kMaxRecallAmount ? std::pow(0.93F, amount) : 0;
  parameters.tail_factor *= 1 + 0.005F * amount;
  parameters.min_scanned_fraction =
      std::min(parameters.min_scanned_fraction * (1 + 0.04F * amount), 1.0F);
  parameters.coarse_margin += 0.015F * amount;
  parameters.fine_margin += 0.015F * amount;
  return parameters;
}

std::string SerializeCalibration(const CalibratedParameters& parameters) {
  std::string bytes;
  AppendValue(bytes, parameters);
  return bytes + kPlansMarker;
}

bool IsCalibratedForPlans(std::string_view bytes) {
  return bytes.size() == sizeof(CalibratedParameters) + 1 && bytes.back() == kPlansMarker;
}

absl::StatusOr<CalibratedParameters> ParseCalibration(std::string_view bytes) {
  CalibratedParameters parameters;
  std::string_view rest = bytes;
  if (ReadValue(rest, parameters) && (rest.empty() || IsCalibratedForPlans(bytes)) &&
      IsValid(parameters.vector_queries) && IsValid(parameters.item_queries)) {
    return parameters;
  }
  return absl::DataLossError(fmt::format(
      "the calibration of {} bytes is not a valid set of search parameters", bytes.size()));
}

}  // namespace lockstep::index
