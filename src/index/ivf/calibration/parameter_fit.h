// Finds the cheapest SearchParameters that meet the recall gates at one k.

#pragma once

#include <cstdint>

#include "index/ivf/calibration/recall_meter.h"
#include "index/ivf/planning/search_parameters.h"

namespace lockstep::index {

// The lowest acceptable recalls.
struct RecallGates {
  // The promise of `--recall target`.
  static RecallGates ForTarget(double target);
  static RecallGates ForMean(double target) { return {.mean = target}; }

  // Returns gates that a sample must meet for other queries to meet these.
  RecallGates AddMargin() const;
  bool IsMet(const RecallMeasurement& measurement) const;

  double mean = 0;
  // At most `max_low_fraction` of the queries may be below it.
  double low_recall = 0;
  double max_low_fraction = 0.01;
  double worst_segment = 0;
  // In standard errors: how far above its gate the measured mean must be.
  double mean_margin = 0;
};

struct ParameterFit {
  // With the work of the measurement.
  SearchParameters parameters;
  RecallMeasurement measurement;
  bool meets_gates = false;
};

// Of high recall for any catalog.
SearchParameters GetThoroughParameters();

// Starts from the spread factor, the coarse offset and the work of `hint`.
ParameterFit FitParameters(const RecallMeter& meter, const SearchedSegments& searched, uint32_t k,
                           const RecallGates& gates, QuerySubset subset,
                           const SearchParameters& hint = {});

// As FitParameters, but also changes the spread factor as long as that lowers the cost. Real scores
// are not normally distributed, and the factor makes the model's tails fit theirs.
ParameterFit FitParametersAndSpread(const RecallMeter& meter, const SearchedSegments& searched,
                                    uint32_t k, const RecallGates& gates, QuerySubset subset,
                                    const SearchParameters& hint = {});

// Returns the lowest SearchParameters::coarse_offset above which more lists are the cheaper way to
// raise the recall.
float FitCoarseOffset(const RecallMeter& meter, const SearchedSegments& searched, uint32_t k,
                      const RecallGates& gates, QuerySubset subset);

// Returns the nanoseconds that `work` takes in a batch of a loaded node, on the hardware of
// journal/ivf-partitioning.md.
double EstimateSearchCost(const Quantizer& quantizer, const SearchWork& work);

}  // namespace lockstep::index
