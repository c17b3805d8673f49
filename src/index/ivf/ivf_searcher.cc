#include "index/ivf/ivf_searcher.h"

#include <algorithm>
#include <cmath>

#include "index/excluded_ids.h"
#include "index/ivf/ivf_index.h"
#include "index/ivf/tune.h"

namespace lockstep::index {
namespace {

// A limit below k is a node's share of k plus a margin, and the margin does most of the work of
// the extra candidates.
#define kPartialRescoreWeight TUNE("PARTIAL", 0.35)
// A plan keeps its recall if exclusions remove at most this fraction of the best rows.
constexpr double kMaxExcludedFraction = 0.3;

absl::Status ValidateSegments(std::span<const Segment* const> segments,
                              const Quantizer* quantizer) {
  for (const Segment* segment : segments) {
    if (quantizer == nullptr || !segment->GetIndex<IvfIndex>().MatchesQuantizer(*quantizer)) {
      return absl::InvalidArgumentError(
          fmt::format("the segment of shard {} was not built with the search's quantizer",
                      segment->GetShard()));
    }
  }
  return absl::OkStatus();
}

// One more than the limit shows whether the result is truncated.
size_t GetCandidateCount(uint32_t limit, const Effort& effort, double extra_weight) {
  const size_t hit_count = std::max(limit, std::min<uint32_t>(effort.k, 10));
  return hit_count + 1 +
         static_cast<size_t>(hit_count * (effort.rescore_factor - 1) * extra_weight);
}

}  // namespace

absl::StatusOr<SearchResult> IvfSearcher::Search(const SearchQuery& query,
                                                 const Quantizer* quantizer) {
  LOCKSTEP_RETURN_IF_ERROR(ValidateSegments(query.segments, quantizer));
  LOCKSTEP_RETURN_IF_ERROR(ParsePlan(query.plan, *quantizer, plan_));
  scanned_row_count_ = 0;
  if (plan_.mode != ScanMode::kProbes || HasConditions(query.filter) ||
      !ScanProbes(query, *quantizer)) {
    ScanFilteredRows(query, *quantizer);
  }
  const SearchQuery unfiltered = {
      .vector = query.vector, .limit = query.limit, .minimum_score = query.minimum_score};
  rescorer_.StartQuery(unfiltered, quantizer->GetProjection().metric, instruction_set_);
  SearchResult result = rescorer_.FinishQueryWithRows(rows_);
  result.scanned_row_count = scanned_row_count_;
  return result;
}

bool IvfSearcher::ScanProbes(const SearchQuery& query, const Quantizer& quantizer) {
  const size_t required_count = GetCandidateCount(
      query.limit, plan_.effort, query.limit < plan_.effort.k ? kPartialRescoreWeight : 1);
  // Excluded ids are likely to be among the best rows, and blocked ids are spread evenly.
  const double blocked_count =
      required_count * (query.blocked_ids.size() / quantizer.GetRowCount());
  const size_t spare_count =
      std::min(query.exclude_ids.size() + (query.blocked_ids.empty() ? 0 : 2 + 2 * blocked_count),
               kMaxExcludedFraction * required_count);
  scanner_.StartQuery(quantizer, plan_.query, query.segments, required_count + spare_count,
                      nullptr);
  scanner_.ScanProbes(plan_.probes);
  CollectRows();
  const size_t candidate_count = rows_.size();
  EraseExcludedIds(query, rows_, 0, [](const RowReference& row) { return *row.id; });
  return candidate_count - rows_.size() <= spare_count;
}

void IvfSearcher::ScanFilteredRows(const SearchQuery& query, const Quantizer& quantizer) {
  const bool has_exclusions = !query.exclude_ids.empty() || !query.blocked_ids.empty();
  // Calibration measured the rescore factor on the best rows of the catalog. Other rows have closer
  // scores, and those far from the query have larger errors.
  const size_t candidate_count = GetCandidateCount(query.limit, plan_.effort, 2) + query.limit / 4;
  scanner_.StartQuery(quantizer, plan_.query, query.segments, candidate_count,
                      has_exclusions ? &query : nullptr);
  filtered_scan_.ScanRows(query, quantizer, plan_, scanner_);
  CollectRows();
}

void IvfSearcher::CollectRows() {
  const std::span<const EstimatedRow> candidates = scanner_.SelectCandidates();
  rows_.resize(candidates.size());
  std::ranges::transform(candidates, rows_.begin(), [](const EstimatedRow& candidate) {
    return GetRowReference(*candidate.segment, candidate.row);
  });
  scanned_row_count_ += scanner_.GetScannedRowCount();
}

}  // namespace lockstep::index
