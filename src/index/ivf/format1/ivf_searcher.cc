#include "index/ivf/format1/ivf_searcher.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "index/brute_force.h"
#include "index/filter/excluded_ids.h"
#include "index/filter/filter_matcher.h"
#include "index/filter/passing_rows.h"
#include "index/ivf/format1/estimate_check.h"
#include "index/ivf/format1/ivf_index.h"
#include "index/ivf/format1/ivf_planner.h"

namespace lockstep::index::format1 {
namespace {

// For a k this small, shares vary too much to predict.
constexpr uint32_t kMinSharedK = 10;
// A plan's mean recall falls by about a tenth of the fraction of the best rows that exclusions
// remove, so calibration's margin covers this fraction (journal/interface-costs.md).
constexpr double kMaxExcludedFraction = 0.08;
constexpr double kUsualBlockedFraction = 0.025;
// With more exclusions the node plans again, for a k that is higher by this fraction.
constexpr double kDeeperPlanFraction = 0.4;

absl::Status ValidateSegments(std::span<const Segment* const> segments,
                              const Quantizer* quantizer) {
  for (const Segment* segment : segments) {
    if (!segment->HasIndex<IvfIndex>() ||
        !segment->GetIndex<IvfIndex>().MatchesQuantizer(*quantizer)) {
      return absl::InvalidArgumentError(
          fmt::format("the segment of shard {} was not built with the search's quantizer",
                      segment->GetShard()));
    }
  }
  return absl::OkStatus();
}

// A search by item id excludes that item.
bool IsUncalibrated(const SearchQuery& query) {
  return HasConditions(query.filter) || !query.exclude_ids.empty();
}

// Returns the number of rows to rescore if `hit_count` of the query's k hits are expected here.
size_t GetCandidateCount(const SearchQuery& query, double hit_count, const Effort& effort) {
  // One more than the limit shows whether the result is truncated.
  return std::max<size_t>(
      {query.limit + size_t{1}, static_cast<size_t>(std::ceil(hit_count * effort.rescore_factor)),
       IsUncalibrated(query) ? GetMinCheckedCandidateCount(effort.rescore_factor) : 0});
}

}  // namespace

absl::StatusOr<SearchResult> IvfSearcher::Search(const SearchQuery& query,
                                                 const Quantizer* quantizer) {
  LOCKSTEP_RETURN_IF_ERROR(ValidateSegments(query.segments, quantizer));
  LOCKSTEP_RETURN_IF_ERROR(ParsePlan(query.plan, *quantizer, plan_));
  // Only a plan's probes bound the work of a search.
  const bool is_bounded = query.max_scanned_row_count < quantizer->GetRowCount();
  if (is_bounded && (plan_.mode != ScanMode::kProbes ||
                     plan_.probes.size() * quantizer->GetRowCount() / quantizer->GetCells().size() >
                         query.max_scanned_row_count))
    return MakeScanLimitError(query);
  scanned_row_count_ = 0;
  std::optional<SearchResult> result;
  if (plan_.mode == ScanMode::kProbes &&
      std::ranges::none_of(query.segments, [&](const Segment* segment) {
        return CanRejectRows(*segment, query.filter);
      })) {
    result = SearchProbes(query, *quantizer);
  }
  if (!result.has_value()) result = SearchFilteredRows(query, *quantizer);
  if (needs_brute_force_) {
    if (is_bounded) return MakeScanLimitError(query);
    return ScoreAllRows(query, instruction_set_);
  }
  result->truncated = result->hits.size() > query.limit;
  if (result->truncated) result->hits.resize(query.limit);
  result->scanned_row_count = scanned_row_count_;
  return *std::move(result);
}

std::optional<SearchResult> IvfSearcher::SearchProbes(const SearchQuery& query,
                                                      const Quantizer& quantizer) {
  // A limit below k is the segments' share of k plus a margin. If they hold more of the hits than
  // the limit, the router asks again with a higher one.
  const double share = static_cast<double>(query.segments.size()) / quantizer.GetShardCount();
  const uint32_t k = plan_.effort.k;
  const double hit_count =
      query.limit >= k || k <= kMinSharedK
          ? std::max(query.limit, std::min(k, kMinSharedK))
          : std::clamp(k * share, kMinLimitUse * query.limit, 1.0 * query.limit);
  const size_t required_count = GetCandidateCount(query, hit_count, plan_.effort);
  const auto search_with_spares = [&](size_t spare_count) -> std::optional<SearchResult> {
    scanner_.StartQuery(quantizer, plan_.query, query.segments, required_count + spare_count,
                        nullptr);
    scanner_.ScanProbes(plan_.probes);
    const auto candidates = HasExclusions(query)
                                ? scanner_.SelectAllowedCandidates(query, required_count)
                                : scanner_.SelectCandidates();
    scanned_row_count_ += scanner_.GetScannedRowCount();
    if (!candidates.has_value()) return std::nullopt;
    return RescoreCandidates(query, quantizer, *candidates);
  };
  // Spare candidates replace excluded ones. A request's ids are likely to be among the best rows,
  // and blocked ids are not, so a blocklist gets the full number only in a second scan.
  const size_t max_spare_count =
      std::min<size_t>(query.exclude_ids.size() + query.blocked_ids.size(),
                       2 + kMaxExcludedFraction * required_count);
  const size_t spare_count = std::min<size_t>(
      query.exclude_ids.size() + 1 + kUsualBlockedFraction * required_count, max_spare_count);
  if (auto result = search_with_spares(spare_count)) return result;
  if (spare_count < max_spare_count) {
    if (auto result = search_with_spares(max_spare_count)) return result;
  }
  const double deeper_k = (1 + kDeeperPlanFraction) * k;
  if (2 * deeper_k >= quantizer.GetRowCount()) return std::nullopt;
  plan_.effort = GeneralizeEffort(plan_.effort);
  plan_.effort.k = std::min<double>(deeper_k, std::numeric_limits<uint32_t>::max());
  ChooseProbes(instruction_set_, quantizer, {&plan_, 1});
  plan_.effort.k = k;
  return search_with_spares(kDeeperPlanFraction * required_count);
}

SearchResult IvfSearcher::SearchFilteredRows(const SearchQuery& query, const Quantizer& quantizer) {
  plan_.effort = GeneralizeEffort(plan_.effort);
  // Calibration measured the rescore factor on the best rows of the catalog. Other rows have closer
  // scores, most of all those that follow the excluded best rows.
  const double hit_count =
      (query.exclude_ids.empty() && HasConditions(query.filter) ? 1.5 : 4) * query.limit +
      kMinSharedK;
  const size_t candidate_count = GetCandidateCount(query, hit_count, plan_.effort);
  scanner_.StartQuery(quantizer, plan_.query, query.segments, candidate_count,
                      HasExclusions(query) ? &query : nullptr);
  filtered_scan_.ScanRows(query, quantizer, plan_, scanner_);
  const std::span<const EstimatedRow> candidates = scanner_.SelectCandidates();
  scanned_row_count_ += scanner_.GetScannedRowCount();
  return RescoreCandidates(query, quantizer, candidates);
}

SearchResult IvfSearcher::RescoreCandidates(const SearchQuery& query, const Quantizer& quantizer,
                                            std::span<const EstimatedRow> candidates) {
  rows_.resize(candidates.size());
  std::ranges::transform(candidates, rows_.begin(), [](const EstimatedRow& candidate) {
    return RowReference{candidate.segment, candidate.row};
  });
  const SearchQuery unlimited = {.vector = query.vector,
                                 .limit = static_cast<uint32_t>(rows_.size()),
                                 .minimum_score = query.minimum_score};
  rescorer_.StartQuery(unlimited, quantizer.GetProjection().metric, instruction_set_);
  SearchResult result = rescorer_.FinishQueryWithRows(rows_);
  needs_brute_force_ =
      IsUncalibrated(query) &&
      !AreEstimatesInformative(query.vector, candidates, plan_.effort.rescore_factor);
  return result;
}

}  // namespace lockstep::index::format1
