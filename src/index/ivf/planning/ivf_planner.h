#pragma once

#include <memory>
#include <string_view>

#include "common/status.h"
#include "index/ivf/format/ivf_quantizer.h"
#include "index/query_planner.h"

namespace lockstep::index {

// Returns a planner that gives each request the calibrated SearchParameters of its kind and k,
// and its best cells. A query unlike the calibrated ones gets stricter parameters.
absl::StatusOr<std::unique_ptr<QueryPlanner>> CreateIvfPlanner(
    std::shared_ptr<const IvfQuantizer> quantizer, std::string_view calibration);

}  // namespace lockstep::index
