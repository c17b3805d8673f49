#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/types.h"

namespace lockstep::index {

class Quantizer;

struct PlanRequest {
  // Accepted by ValidateVector, and of the schema's dimension.
  std::span<const float> vector;
  uint32_t k = 0;
  const TagFilter* filter = nullptr;
  // Above 1, asks for a more thorough search than the calibrated one.
  float search_depth_factor = 1;
  // `vector` is that of an item, and not from the encoder of the sample queries.
  bool is_item_vector = false;
  // Above 1, about this many nodes each have a part of every cell, and reject few rows.
  float node_count = 1;
};

struct QueryPlan {
  // For SearchQuery::plan.
  std::string bytes;
  // If not empty, a cheaper plan. Its hits are valid only if k of them reach `minimum_score`.
  std::string first_round_bytes;
  float minimum_score = -std::numeric_limits<float>::infinity();
};

// Does the work of a query that is the same for all segments of a version. Thread-safe.
class QueryPlanner {
 public:
  // For `exact`, `quantizer` and `calibration` are unused and all plans are empty.
  static absl::StatusOr<std::unique_ptr<QueryPlanner>> Create(
      const Schema& schema, const std::shared_ptr<const Quantizer>& quantizer,
      std::string_view calibration);

  virtual ~QueryPlanner() = default;

  // Returns one plan per request.
  virtual std::vector<QueryPlan> PlanQueries(std::span<const PlanRequest> requests) const = 0;
};

}  // namespace lockstep::index
