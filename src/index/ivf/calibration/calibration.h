// Calibration finds the cheapest search parameters that meet the recall gates, by searching the
// whole catalog with the sample queries and with the vectors of its items. It runs on all threads
// of the current oneTBB arena.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "index/ivf/calibration/streamed_catalog.h"
#include "index/quantizer.h"
#include "index/types.h"

namespace lockstep::index {

// More sample queries add little.
inline constexpr size_t kMaxCalibrationQueryCount = 3000;

// Returns the rows of `queries` that are not held out.
std::vector<float> SelectFittingQueries(MatrixView queries);

// Recall on the sample queries that neither training nor the fit of the parameters used. If they
// miss the gates, the parameters are tightened until they meet them.
struct HeldOutRecall {
  uint32_t k = 0;
  uint32_t query_count = 0;
  double mean = 0;
  double first_percentile = 0;
  double worst_shard = 0;
  // The mean of searches by item id.
  double item_mean = 0;
};

struct Calibration {
  // The input of ParseCalibration.
  std::string bytes;
  HeldOutRecall recall;
  // The mean fraction of the catalog that a query scans at `recall.k`.
  double scanned_fraction = 0;
  // On the held-out queries and items, at every calibrated k, and for a refresh at a cost like
  // that of its base.
  bool meets_gates = false;
  // False if an exact index is the better choice: the gates need most of the catalog scanned, or
  // no parameters meet them.
  bool beats_exact = false;
};

// The caller owns everything referenced.
struct CalibrationInput {
  const Quantizer* quantizer = nullptr;
  // The rows of the first this many segments are searched by id.
  size_t item_segment_count = 0;
  MatrixView queries;
  double target_recall = 0;
  // For a refresh, the calibration of its base, which the result only tightens.
  std::string_view base_calibration;
};

// `catalog` has at least one segment.
absl::StatusOr<Calibration> CalibrateIndex(StreamedCatalog& catalog, const CalibrationInput& input);

}  // namespace lockstep::index
