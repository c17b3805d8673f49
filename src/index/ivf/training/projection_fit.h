#pragma once

#include <cstdint>
#include <optional>

#include "index/ivf/format/ivf_model.h"
#include "index/ivf/training/model_fit.h"

namespace lockstep::index {

// Returns the projection that keeps the most of the variance of the sample queries' scores within
// the cells of `model`. Without a `dimension`, it chooses the cheapest to search.
CoarseProjection FitCoarseProjection(const TrainingSample& sample, const IvfModel& model,
                                     std::optional<uint32_t> dimension);

}  // namespace lockstep::index
