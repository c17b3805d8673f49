#include "index/ivf/planning/search_parameters.h"

#include <algorithm>
#include <bitset>

#include "index/binary_format.h"
#include "index/types.h"

namespace lockstep::index {
namespace {

// Replaces the value 1 of the byte for SearchPlan::is_out_of_distribution.
constexpr uint8_t kDistantQueryCode = 2;
// That for SearchPlan::ignores_outlier_hits, which no router sends.
constexpr uint8_t kCostEstimateCode = 3;

uint8_t GetDistributionCode(const SearchPlan& plan) {
  if (plan.ignores_outlier_hits) return kCostEstimateCode;
  return plan.is_distant ? kDistantQueryCode : uint8_t{plan.is_out_of_distribution};
}

// The second flag of a plan.
enum class CellUse : uint8_t { kFirstRanking, kCompleteRanking, kChosenLists };

bool IsUsed(const SplitParameters& parameters) {
  return parameters.min_node_count < SplitParameters().min_node_count;
}

// False for NaN.
bool IsValid(const SearchParameters& parameters) {
  const auto is_between = [](float value, float minimum, float maximum) {
    return value >= minimum && value <= maximum;
  };
  return is_between(parameters.miss_tolerance, 0, 100) &&
         is_between(parameters.spread_factor, 0.1F, 10) &&
         is_between(parameters.fine_margin, 0.1F, 100) &&
         is_between(parameters.residual_cosine, -100, 100) &&
         is_between(parameters.coarse_offset, 0, 100) &&
         is_between(parameters.cell_count, 0, 1e6F) &&
         is_between(parameters.scanned_fraction, 0, 1);
}

// A repeated cell would return its hits twice.
bool AreCellsValid(std::span<const uint16_t> cells, uint32_t cell_count) {
  thread_local std::bitset<1 << 16> is_listed;
  bool are_valid = true;
  for (const uint16_t cell : cells) {
    are_valid &= cell < cell_count && !is_listed[cell];
    is_listed[cell] = true;
  }
  for (const uint16_t cell : cells) is_listed[cell] = false;
  return are_valid;
}

bool AreCellsValid(std::span<const PlannedCell> cells, uint32_t cell_count) {
  return std::ranges::adjacent_find(cells, std::greater_equal(), &PlannedCell::cell) ==
             cells.end() &&
         (cells.empty() || cells.back().cell < cell_count);
}

}  // namespace

float SearchParameters::GetTolerance(float scanned_row_count, float row_count,
                                     float hit_count) const {
  // A search that is cheaper than a typical one is cheap to extend, and the model overestimates
  // its misses less than the calibrated tolerance assumes.
  const float rescoring_cost = SearchResult::kRescoringCost * hit_count;
  const float typical_cost = scanned_fraction * row_count + rescoring_cost;
  return miss_tolerance * std::min((scanned_row_count + rescoring_cost) / typical_cost, 1.0F);
}

std::string SerializeSearchPlan(const SearchPlan& plan) {
  std::string bytes;
  AppendValue(bytes, plan.parameters);
  AppendValue(bytes, GetDistributionCode(plan));
  const CellUse ranking_use =
      plan.is_ranking_complete ? CellUse::kCompleteRanking : CellUse::kFirstRanking;
  AppendValue(bytes, plan.planned_cells.empty() ? ranking_use : CellUse::kChosenLists);
  AppendArray(bytes, plan.planned_cells);
  AppendArray(bytes, plan.best_cells);
  return bytes;
}

absl::Status ParseSearchPlan(std::string_view bytes, uint32_t cell_count, SearchPlan& plan) {
  std::string_view rest = bytes;
  std::vector<uint16_t>& cells = plan.best_cells;
  uint8_t distribution_code = 0;
  CellUse use = {};
  if (ReadValue(rest, plan.parameters) && IsValid(plan.parameters) &&
      ReadValue(rest, distribution_code) && ReadValue(rest, use) &&
      ReadArray(rest, use == CellUse::kChosenLists ? rest.size() / sizeof(PlannedCell) : 0,
                plan.planned_cells) &&
      AreCellsValid(plan.planned_cells, cell_count) &&
      ReadArray(rest, rest.size() / sizeof(uint16_t), cells) && rest.empty() &&
      AreCellsValid(cells, cell_count)) {
    plan.ignores_outlier_hits = distribution_code == kCostEstimateCode;
    plan.is_out_of_distribution = distribution_code != 0 && !plan.ignores_outlier_hits;
    plan.is_distant = distribution_code == kDistantQueryCode;
    plan.is_ranking_complete = use == CellUse::kCompleteRanking;
    return absl::OkStatus();
  }
  return absl::InvalidArgumentError(fmt::format(
      "the plan of {} bytes is not valid for a quantizer of {} cells", bytes.size(), cell_count));
}

std::string SerializeCalibration(const CalibratedParameters& parameters) {
  std::string bytes;
  AppendValue(bytes, parameters);
  bytes.resize(offsetof(CalibratedParameters, vector_requests));
  if (parameters.vector_alphas != AlphaRange()) return bytes;
  bytes.resize(offsetof(CalibratedParameters, vector_alphas));
  if (std::ranges::none_of(parameters.split_queries, IsUsed))
    bytes.resize(offsetof(CalibratedParameters, split_queries));
  return bytes;
}

absl::StatusOr<CalibratedParameters> ParseCalibration(std::string_view bytes) {
  CalibratedParameters parameters;
  std::string_view rest = bytes;
  const auto is_valid_split = [](const SplitParameters& split) {
    return !IsUsed(split) ||
           (IsValid(split.search) && split.depth_factor > 0 && split.max_depth_factor > 0);
  };
  if (ReadValue(rest, parameters.vector_queries) && ReadValue(rest, parameters.item_queries) &&
      ReadValue(rest, parameters.max_uncalibrated_tolerance) &&
      (rest.empty() || ReadValue(rest, parameters.split_queries)) &&
      (rest.empty() ||
       (ReadValue(rest, parameters.vector_alphas) && ReadValue(rest, parameters.item_alphas))) &&
      rest.empty() && std::ranges::all_of(parameters.split_queries, is_valid_split) &&
      std::ranges::all_of(parameters.vector_queries.levels, IsValid) &&
      std::ranges::all_of(parameters.item_queries.levels, IsValid) &&
      parameters.max_uncalibrated_tolerance >= 0) {
    return parameters;
  }
  return absl::DataLossError(fmt::format(
      "the calibration of {} bytes is not a valid set of search parameters", bytes.size()));
}

}  // namespace lockstep::index
