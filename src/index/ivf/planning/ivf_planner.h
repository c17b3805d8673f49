#pragma once

#include <memory>
#include <string_view>

#include "common/status.h"
#include "index/quantizer.h"
#include "index/query_planner.h"

namespace lockstep::index {

absl::StatusOr<std::unique_ptr<QueryPlanner>> CreateIvfPlanner(
    std::shared_ptr<const Quantizer> quantizer, std::string_view calibration);

// Returns SearchQuery::plan for a query with a calibration.
std::string PlanSearch(const SearchQuery& query, const Quantizer& quantizer);

}  // namespace lockstep::index
