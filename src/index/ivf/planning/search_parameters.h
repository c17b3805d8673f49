// What calibration decides about a search. The router ranks the cells; the node chooses the
// lists, because only it sees the filter's rows and the scores found so far.

#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"

namespace lockstep::index {

struct SearchParameters {
  // A search ends when the lists that it has not scanned are expected to hold this fraction of the
  // hits. 0 scans all lists.
  float miss_tolerance = 0;
  // Multiplies the standard deviations of the lists' scores.
  float spread_factor = 1;
  // In standard deviations of an estimate's error. A row is rescored if its upper bound reaches the
  // threshold, which is the last hit's key.
  float upper_bound_offset = 0;
  float key_offset = 0;
  // Added to the standard deviations within which a coarse estimate must be of the threshold.
  float coarse_offset = 0;
  // What a typical search needs, which sets the size of the first ranking and of the first round.
  float cell_count = 0;
  float scanned_fraction = 0;
};

struct SearchPlan {
  SearchParameters parameters;
  // The first ranking, in ascending order. If it is empty, each node ranks the cells itself.
  std::vector<uint16_t> best_cells;
  // The query is unlike those of calibration, so the search checks its predictions in each round.
  bool is_unusual = false;
};

std::string SerializeSearchPlan(const SearchPlan& plan);
// Reuses the memory of `plan`. Any bytes that a search could not follow give INVALID_ARGUMENT.
absl::Status ParseSearchPlan(std::string_view bytes, uint32_t cell_count, SearchPlan& plan);

inline constexpr std::array<uint32_t, 5> kCalibratedKs = {10, 30, 100, 300, 1000};
using ParametersByK = std::array<SearchParameters, kCalibratedKs.size()>;

// For one kind of request.
struct RequestParameters {
  ParametersByK levels;
  // A query whose CellRanker::ScoreBestCentroid is lower is unlike those that were measured.
  float min_centroid_score = 0;
};

// The content of Manifest.calibration.
struct CalibratedParameters {
  RequestParameters vector_queries;
  // For searches by item id, whose vectors may be unlike the sample queries.
  RequestParameters item_queries;
  // The highest miss tolerance of a request that calibration does not measure.
  float max_uncalibrated_tolerance = 0;
};

std::string SerializeCalibration(const CalibratedParameters& parameters);
absl::StatusOr<CalibratedParameters> ParseCalibration(std::string_view bytes);

}  // namespace lockstep::index
