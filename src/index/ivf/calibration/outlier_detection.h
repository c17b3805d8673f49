// Checks rows that neither training nor calibration has seen against the quantizer's model. A
// search skips the lists for which the model predicts few hits, so rows whose scores it
// underestimates belong in the outlier cell, which every search scans. See
// journal/bug-upserted-rows-missed.md.

#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "index/ivf/calibration/streamed_catalog.h"
#include "index/quantizer.h"
#include "index/types.h"

namespace lockstep::index {

// The caller owns everything referenced.
struct OutlierDetectionInput {
  // Has cells.
  const Quantizer* quantizer = nullptr;
  std::string_view calibration;
  double target_recall = 0;
  MatrixView sample_queries;
  size_t row_count = 0;
  // Returns the valid vectors of the ascending `rows`. Thread-safe.
  std::function<absl::StatusOr<std::vector<float>>(std::span<const uint32_t> rows)> read_vectors;
  // Optional. Its search gives the k-th score of each query, which is otherwise the model's
  // prediction.
  StreamedCatalog* catalog = nullptr;
};

struct DetectedOutliers {
  // The ascending rows that must be in the outlier cell for the recall on the input to hold.
  std::vector<uint32_t> rows;
  // How many of them their residual or priority puts there, whatever the queries miss.
  size_t assigned_count = 0;
};

// Finds the true hits among the rows, for sample queries and for the rows' own vectors, and counts
// those outside the lists that the calibrated parameters select. Uses oneTBB.
absl::StatusOr<DetectedOutliers> DetectOutliers(const OutlierDetectionInput& input);

}  // namespace lockstep::index
