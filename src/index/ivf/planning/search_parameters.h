// What calibration decides about a search, and what the router adds for one query. The router ranks
// the cells. A node chooses the lists, because only it sees the filter's rows and the scores found
// so far, unless many nodes would repeat that choice.

#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/ivf/planning/plan_parameters.h"

namespace lockstep::index {

struct SearchParameters {
  // The most cells of a first ranking.
  size_t GetRankingSize() const { return static_cast<size_t>(4 * cell_count) + 64; }
  // Returns the fraction of its `hit_count` hits that a search of `row_count` rows may miss.
  float GetTolerance(float scanned_row_count, float row_count, float hit_count) const;

  // A search ends when the lists that it has not scanned are expected to hold this fraction of the
  // hits. 0 scans all lists.
  float miss_tolerance = 0;
  // Multiplies the standard deviations of the lists' scores.
  float spread_factor = 1;
  // A row is rescored if its fine estimate is within this many standard errors of the threshold.
  float fine_margin = 0;
  // From EstimateResidualCosine, in a plan. If it is not positive, the node estimates it.
  float residual_cosine = 0;
  // Added to `fine_margin` for the coarse estimate.
  float coarse_offset = 0;
  // What a typical search needs, which sets the size of the first ranking and of the first round.
  float cell_count = 0;
  float scanned_fraction = 0;
};

struct PlannedCell {
  uint16_t cell;
  // Its first bands are scanned.
  uint16_t band_count;
  // See CellTerms.
  float centroid_product;
};

struct SearchPlan {
  SearchParameters parameters;
  // The first ranking, without repetitions: best first. If it is empty, each node ranks the cells
  // itself.
  std::vector<uint16_t> best_cells;
  // The query is unlike those of calibration.
  bool is_out_of_distribution = false;
  // It is also so far from every cell that a node scans all lists, unless the outlier cell has most
  // of its hits.
  bool is_distant = false;
  // The router has found that the other cells hold too few hits, so no node ranks them.
  bool is_ranking_complete = false;
  // If the router has chosen the lists, these replace `best_cells`. In ascending order of cell.
  std::vector<PlannedCell> planned_cells;
  // Hits in the outlier cell do not extend the search, although they may be the only evidence of
  // similar rows in the lists. Only for cost estimates, and never with `is_out_of_distribution`.
  bool ignores_outlier_hits = false;
};

// A longer ranking would multiply the size of every sub-query.
inline constexpr size_t kMaxPlannedRankingSize = 1024;
// The best cells are probed for any number of rows, such as the few that a refresh moved there.
inline constexpr size_t kFreeCellCount = 4;

std::string SerializeSearchPlan(const SearchPlan& plan);
// Reuses the memory of `plan`. Any bytes that a search could not follow give INVALID_ARGUMENT.
absl::Status ParseSearchPlan(std::string_view bytes, uint32_t cell_count, SearchPlan& plan);

using ParametersByK = std::array<SearchParameters, kCalibratedKs.size()>;

// For one kind of request.
struct RequestParameters {
  ParametersByK levels;
  // A query whose best centroid scores lower is out of distribution.
  float min_centroid_score = 0;
};

// For plain queries at one k whose lists the router chooses.
struct SplitParameters {
  SearchParameters search;
  // The k-th score is typically the one that is predicted for the first multiple of k, and nearly
  // always above that for the second.
  float depth_factor = 0;
  float max_depth_factor = 0;
  // Fewer nodes are faster if they choose their own lists.
  float min_node_count = std::numeric_limits<float>::infinity();
};
using SplitParametersByK = std::array<SplitParameters, kCalibratedKs.size()>;

// The values of QueryTerms::alpha that calibration has measured. A query outside them, such as the
// mean of several others, is out of distribution.
struct AlphaRange {
  bool operator==(const AlphaRange&) const = default;
  bool Contains(float alpha) const { return alpha >= min && alpha <= max; }

  float min = -std::numeric_limits<float>::infinity();
  float max = std::numeric_limits<float>::infinity();
};

// The content of Manifest.calibration.
struct CalibratedParameters {
  RequestParameters vector_queries;
  // For searches by item id, whose vectors may be unlike the sample queries.
  RequestParameters item_queries;
  // The highest miss tolerance of a request that calibration does not measure.
  float max_uncalibrated_tolerance = 0;
  // Stored only if a level uses them, or the ranges follow.
  SplitParametersByK split_queries;
  // Stored only for a model with a prior.
  AlphaRange vector_alphas;
  AlphaRange item_alphas;
  RequestCalibration vector_requests;
  RequestCalibration item_requests;
};

std::string SerializeCalibration(const CalibratedParameters& parameters);
absl::StatusOr<CalibratedParameters> ParseCalibration(std::string_view bytes);

}  // namespace lockstep::index
