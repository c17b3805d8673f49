// Calibration finds the least search effort that meets the recall gates. It has two steps, so that
// segments stream through bounded memory and can be built on different machines.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "index/ivf/quantizer.h"
#include "index/types.h"

namespace lockstep::index {

// Sample queries beyond this count are ignored.
inline constexpr size_t kMaxCalibrationQueryCount = 3000;

// Recall on the sample queries that neither training nor the fit of the effort used. If they miss
// the gates, the effort is raised until they meet them.
struct HeldOutRecall {
  uint32_t k = 0;
  uint32_t query_count = 0;
  double mean = 0;
  double first_percentile = 0;
  double worst_shard = 0;
};

struct Calibration {
  // The input of QueryPlanner::Create.
  std::string bytes;
  HeldOutRecall recall;
  // The mean fraction of the catalog that a query scans at `recall.k`.
  double scanned_fraction = 0;
  // On the held-out queries, at every calibrated k.
  bool meets_gates = false;
  // False if an exact index is the better choice: the gates need most of the catalog scanned, or
  // no effort meets them.
  bool beats_exact = false;
};

// Returns the true best rows of `segment` for each query, as opaque bytes (a few MB). They depend
// only on the arguments, so a refresh that keeps its base's queries can reuse the evidence of
// unchanged segments. Runs on all threads of the current oneTBB arena.
absl::StatusOr<std::string> CollectEvidence(const Segment& segment, const Quantizer& quantizer,
                                            MatrixView queries, uint32_t shard_count);

// `evidence` has one element per shard, collected with the same `quantizer` and `queries`.
absl::StatusOr<Calibration> CalibrateIndex(const Quantizer& quantizer, MatrixView queries,
                                           std::span<const std::string> evidence,
                                           double target_recall);

}  // namespace lockstep::index
