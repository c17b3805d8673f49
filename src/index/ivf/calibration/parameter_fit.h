// Finds the cheapest SearchParameters that meet the recall gates at one k.

#pragma once

#include <cstddef>
#include <cstdint>

#include "index/ivf/calibration/recall_meter.h"
#include "index/ivf/planning/search_parameters.h"

namespace lockstep::index {

// The lowest acceptable recalls.
struct RecallGates {
  // The promise of `--recall target`.
  static RecallGates ForTarget(double target);

  // Returns gates that a sample must meet for other queries to meet these. They allow `miss_factor`
  // times the mean miss.
  RecallGates AddMargin(double miss_factor) const;
  // Returns the gates for `query_count` sample queries, whose worst may be above the first
  // percentile of others.
  RecallGates ForQueryCount(size_t query_count) const;
  bool IsMet(const RecallMeasurement& measurement) const;

  double mean = 0;
  // At most `max_low_fraction` of the queries may be below it.
  double low_recall = 0;
  double max_low_fraction = 0.01;
  double worst_segment = 0;
  // In standard errors: how far above its gate the measured mean must be.
  double mean_margin = 0;
};

// Fits them to the queries of `meter` that are not held out. If no parameters meet `gates`, the
// result scans all lists.
SearchParameters FitParameters(const RecallMeter& meter, const SearchedSegments& searched,
                               uint32_t k, const RecallGates& gates);

}  // namespace lockstep::index
