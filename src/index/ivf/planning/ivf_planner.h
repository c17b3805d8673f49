#pragma once

#include <memory>
#include <string_view>

#include "common/status.h"
#include "index/quantizer.h"
#include "index/query_planner.h"

namespace lockstep::index {

absl::StatusOr<std::unique_ptr<QueryPlanner>> CreateIvfPlanner(
    std::shared_ptr<const Quantizer> quantizer, std::string_view calibration);

}  // namespace lockstep::index
