#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>

#include "absl/status/statusor.h"
#include "index/ivf/quantizer.h"
#include "index/types.h"

namespace lockstep::index {

// Of every three sample queries one is held out: only the final measurement of recall uses it.
inline bool IsHeldOutQuery(size_t query_index) { return query_index % 3 == 2; }

struct TrainingInput {
  Schema schema;
  // A uniform sample of GetTrainingRowCount() rows of the catalog, in any order.
  MatrixView rows;
  // The sample queries that are later given to CollectEvidence and CalibrateIndex.
  MatrixView queries;
  uint64_t total_row_count = 0;
  uint32_t shard_count = 0;
};

// Returns the sample size for TrainQuantizer: at most `total_row_count` rows and 1 GiB.
size_t GetTrainingRowCount(uint64_t total_row_count, uint32_t dimension);

// Runs on all threads of the current oneTBB arena. Equal input gives an equal quantizer.
absl::StatusOr<std::shared_ptr<const Quantizer>> TrainQuantizer(const TrainingInput& input);

}  // namespace lockstep::index
