#pragma once

#include <cstdint>
#include <optional>

#include "index/ivf/format/ivf_model.h"
#include "index/ivf/training/model_fit.h"

namespace lockstep::index {

// Sets the projections of `model` to those that keep the most of the variance of the sample
// queries' scores, within its cells and between them. Without a `coarse_dimension`, it chooses the
// cheapest for a search that scans `rows_per_hit`.
void FitProjections(const TrainingSample& sample, double rows_per_hit,
                    std::optional<uint32_t> coarse_dimension, IvfModel& model);

}  // namespace lockstep::index
