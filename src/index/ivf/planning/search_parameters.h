// What calibration decides about a search.

#pragma once

#include <array>
#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

#include "common/status.h"

namespace lockstep::index {

// The defaults give a high recall on most catalogs.
struct SearchParameters {
  // The unscanned lists are predicted to hold at most this fraction of the hits. 0 scans all lists.
  float miss_tolerance = 0.02F;
  // Multiplies the cells' deviations, so that a typical query has its predicted number of hits.
  float spread_factor = 1;
  // Multiplies all deviations in the prediction of the misses. The tails of most catalogs are
  // thinner than normal ones, because a row that resembles the query is in a cell that does.
  float tail_factor = 1;
  // A search scans at least this fraction of the rows, however few the model selects.
  float min_scanned_fraction = 0;
  // See PassPlan.
  float coarse_margin = 2.2F;
  float fine_margin = 2.3F;
  // Few sample queries have this many times fewer or more hits than predicted.
  float max_count_error = 4;
  // Of the rows, for a typical query.
  float scanned_fraction = 0.02F;
};

inline constexpr std::array<uint32_t, 5> kCalibratedKs = {10, 30, 100, 300, 1000};

// The values that calibration has measured of some property of a query.
struct FeatureRange {
  bool Contains(float value) const { return value >= min && value <= max; }

  float min = -std::numeric_limits<float>::infinity();
  float max = std::numeric_limits<float>::infinity();
};

// For one kind of request.
struct RequestParameters {
  // By element of kCalibratedKs.
  std::array<SearchParameters, kCalibratedKs.size()> levels;
  // Of QueryTerms::alpha and of CellDistributions::distance.
  FeatureRange alphas;
  FeatureRange distances;
  // Of QueryTerms::norm. With a prior, it is high for a direction that the samples lack.
  float max_norm = std::numeric_limits<float>::infinity();
  // 1 less the target recall.
  float allowed_miss = 0.05F;
};

// The content of Manifest.calibration.
struct CalibratedParameters {
  RequestParameters vector_queries;
  // For searches by item id, whose vectors may be unlike the sample queries.
  RequestParameters item_queries;
};

// Raises those members of `parameters` that set the recall to the ones of `other`, where these are
// stricter.
void TightenParameters(const SearchParameters& other, SearchParameters& parameters);

// Each unit of `amount` removes about 3% of the misses. The maximum scans all lists.
inline constexpr float kMaxRecallAmount = 126;
SearchParameters RaiseRecall(SearchParameters parameters, float amount);

std::string SerializeCalibration(const CalibratedParameters& parameters);
absl::StatusOr<CalibratedParameters> ParseCalibration(std::string_view bytes);
// Returns whether the calibration has measured searches that a router plans. With any other, those
// can miss their recall.
bool IsCalibratedForPlans(std::string_view bytes);

}  // namespace lockstep::index
