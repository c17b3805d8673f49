#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "absl/status/statusor.h"
#include "index/quantizer.h"
#include "index/types.h"

namespace lockstep::index {

struct TrainingInput {
  Schema schema;
  // A uniform sample of up to GetTrainingRowCount() rows of the catalog, in random order.
  MatrixView rows;
  // The sample queries that are later given to CalibrateIndex.
  MatrixView queries;
  uint64_t total_row_count = 0;
  // These replace what training would measure to be cheapest; for experiments and tests.
  std::optional<uint32_t> cell_count;
  std::optional<bool> has_prior;
};

// Returns the sample size that TrainQuantizer can use: at most `total_row_count` rows and 1 GiB.
size_t GetTrainingRowCount(uint64_t total_row_count, uint32_t dimension);

// Chooses the prior, the metric of the cells and their number by searching a sample with each
// candidate. Runs on all threads of the current oneTBB arena. Equal input gives an equal
// quantizer.
absl::StatusOr<std::shared_ptr<const Quantizer>> TrainQuantizer(const TrainingInput& input);

}  // namespace lockstep::index
