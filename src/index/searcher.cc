#include "index/searcher.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <utility>

#include "absl/synchronization/mutex.h"
#include "index/brute_force.h"
#include "index/exact/exact_searcher.h"
#include "index/ivf/planning/ivf_planner.h"
#include "index/ivf/search/ivf_search.h"
#include "index/kernels/score.h"
#include "index/segment/segment.h"

namespace lockstep::index {

absl::Status ValidateQuery(const SearchQuery& query, const Schema& schema,
                           const Quantizer* quantizer) {
  const bool needs_quantizer = schema.type == IndexType::kIvf && !query.is_brute_force;
  if (needs_quantizer) LOCKSTEP_RETURN_IF_ERROR(CheckQuantizer(quantizer, schema));
  for (const Segment* segment : query.segments) {
    // The written rows of an `ivf` version may be searched exactly.
    if (segment->GetChanges() != nullptr &&
        segment->GetSchema() == Schema{schema.metric, IndexType::kExact, schema.dimension}) {
      continue;
    }
    if (segment->GetSchema() != schema) {
      return absl::InvalidArgumentError(fmt::format(
          "the segment of shard {} differs from the batch in metric, index type or dimension",
          segment->GetShard()));
    }
    if (needs_quantizer) LOCKSTEP_RETURN_IF_ERROR(quantizer->CheckSegment(*segment));
  }
  if (query.vector.size() != schema.dimension) {
    return absl::InvalidArgumentError(fmt::format("the vector has dimension {}, expected {}",
                                                  query.vector.size(), schema.dimension));
  }
  if (std::isnan(query.minimum_score)) return absl::InvalidArgumentError("minimum_score is NaN");
  return ValidateVector(schema.metric, query.vector);
}

namespace {

// A paused search takes its thread's memory along, and displaces that of the thread that continues
// it. Returning that to the first spares the ordinary queries its page faults. Thread-safe.
class SpareSearches {
 public:
  static SpareSearches& GetInstance(InstructionSet instruction_set) {
    static auto& instances = *new std::array<SpareSearches, 3>;
    return instances[static_cast<size_t>(instruction_set)];
  }

  // Returns null if there is none.
  std::shared_ptr<IvfSearch> TakeSearch() {
    const absl::MutexLock lock(&mutex_);
    return count_ > 0 ? std::move(searches_[--count_]) : nullptr;
  }

  void AddSearch(std::shared_ptr<IvfSearch> search) {
    const absl::MutexLock lock(&mutex_);
    if (search != nullptr && count_ < searches_.size()) searches_[count_++] = std::move(search);
  }

 private:
  absl::Mutex mutex_;
  std::array<std::shared_ptr<IvfSearch>, 4> searches_;
  size_t count_ = 0;
};

absl::Status MakeScanLimitError(const SearchQuery& query) {
  return absl::ResourceExhaustedError(
      fmt::format("the search would scan more than {} rows", query.max_scanned_row_count));
}

SearchQuery MakeExactQuery(SearchQuery query, std::span<const Segment* const> segments) {
  query.segments = segments;
  // The exact search's lower bounds count the items of every group.
  query.max_group_count = 0;
  return query;
}

// Omits the hits that cannot join `result`, which is that of `query` for other segments.
void RaiseMinimumScore(const SearchResult& result, SearchQuery& query) {
  if (result.truncated && !result.hits.empty()) query.minimum_score = result.hits.back().score;
}

float CountLiveRows(std::span<const Segment* const> segments) {
  size_t row_count = 0;
  for (const Segment* segment : segments) row_count += segment->GetLiveRowCount();
  return static_cast<float>(row_count);
}

// Returns what the exact search of `segments` adds to SearchResult::GetCost.
uint64_t EstimateExactCost(std::span<const Segment* const> segments) {
  uint64_t cost = 0;
  for (const Segment* segment : segments) {
    cost += segment->GetRowCount() * (segment->HasIndex() ? 1 : SearchResult::kRefiningCost);
  }
  return cost;
}

}  // namespace

void MergeResults(const SearchQuery& query, const SearchResult& other, SearchResult& result) {
  std::vector<Hit> hits(result.hits.size() + other.hits.size());
  std::ranges::merge(result.hits, other.hits, hits.begin(), query.rank_order);
  result.truncated |= other.truncated || hits.size() > query.limit;
  hits.resize(std::min<size_t>(hits.size(), query.limit));
  result.hits = std::move(hits);
  result.scanned_row_count += other.scanned_row_count;
}

Searcher::Searcher(InstructionSet instruction_set)
    : instruction_set_(instruction_set),
      exact_searcher_(std::make_unique<ExactSearcher>(instruction_set)) {}
Searcher::Searcher(Searcher&&) noexcept = default;
Searcher& Searcher::operator=(Searcher&&) noexcept = default;
Searcher::~Searcher() = default;

std::vector<absl::StatusOr<SearchResult>> Searcher::Search(std::span<const SearchQuery> queries,
                                                           const Quantizer* quantizer) {
  std::vector<absl::StatusOr<SearchResult>> results(queries.size(), SearchResult());
  std::vector<SearchQuery> exact_queries;
  std::vector<size_t> result_indexes;
  // For an `ivf` query with written rows, its segments with lists and then the others.
  std::vector<std::vector<const Segment*>> ordered_segments;
  const Schema* schema = nullptr;
  for (size_t i = 0; i < queries.size(); ++i) {
    if (queries[i].segments.empty()) continue;
    if (schema == nullptr) schema = &queries[i].segments.front()->GetSchema();
    if (absl::Status status = ValidateQuery(queries[i], *schema, quantizer); !status.ok()) {
      results[i] = std::move(status);
    } else if (queries[i].is_brute_force) {
      results[i] = ScoreAllRows(queries[i], instruction_set_);
    } else if (ScoresAllRowsZero(schema->metric, queries[i].vector)) {
      results[i] = ScoreLowestIds(queries[i], instruction_set_);
    } else if (schema->type == IndexType::kIvf) {
      SearchQuery query = queries[i];
      const std::string plan = query.calibration != nullptr ? PlanSearch(query, *quantizer) : "";
      if (query.calibration != nullptr) query.plan = plan;
      results[i] =
          std::ranges::all_of(query.segments, &Segment::HasLists)
              ? SearchIvf(query, *quantizer, {})
              : SearchLiveIvf(query, *quantizer, ordered_segments.emplace_back(), exact_queries);
    } else {
      exact_queries.push_back(MakeExactQuery(queries[i], queries[i].segments));
    }
    result_indexes.resize(exact_queries.size(), i);
  }
  if (exact_queries.empty()) return results;
  auto exact_results = exact_searcher_->Search(exact_queries, *schema);
  for (size_t i = 0; i < result_indexes.size(); ++i) {
    absl::StatusOr<SearchResult>& result = results[result_indexes[i]];
    if (schema->type == IndexType::kIvf && exact_results[i].ok()) {
      MergeResults(exact_queries[i], *exact_results[i], *result);
    } else {
      result = std::move(exact_results[i]);
    }
  }
  return results;
}

absl::StatusOr<SearchResult> Searcher::SearchLiveIvf(const SearchQuery& query,
                                                     const Quantizer& quantizer,
                                                     std::vector<const Segment*>& segments,
                                                     std::vector<SearchQuery>& exact_queries) {
  segments.assign(query.segments.begin(), query.segments.end());
  SearchQuery exact_query =
      MakeExactQuery(query, std::ranges::stable_partition(segments, &Segment::HasLists));
  const uint64_t exact_cost = EstimateExactCost(exact_query.segments);
  if (exact_cost > query.max_scanned_row_count) return MakeScanLimitError(query);
  SearchQuery list_query = query;
  list_query.segments = std::span(segments).first(segments.size() - exact_query.segments.size());
  list_query.max_scanned_row_count -= exact_cost;
  SearchPlan plan;
  LOCKSTEP_RETURN_IF_ERROR(ParseSearchPlan(query.plan, quantizer.GetModel().GetCellCount(), plan));
  if (!plan.is_out_of_distribution) {
    LOCKSTEP_ASSIGN_OR_RETURN(SearchResult result, SearchIvf(list_query, quantizer, {}));
    RaiseMinimumScore(result, exact_queries.emplace_back(std::move(exact_query)));
    return result;
  }
  // The query may be for a topic that only written rows have. Their hits then spare it the lists.
  LOCKSTEP_ASSIGN_OR_RETURN(
      const SearchResult exact_result,
      std::move(exact_searcher_->Search({&exact_query, 1}, quantizer.GetSchema()).front()));
  RaiseMinimumScore(exact_result, list_query);
  WrittenHits written_hits = {.row_fraction = CountLiveRows(exact_query.segments) /
                                              std::max(CountLiveRows(segments), 1.0F)};
  for (const Hit& hit : exact_result.hits) written_hits.scores.push_back(hit.score);
  LOCKSTEP_ASSIGN_OR_RETURN(SearchResult result,
                            SearchIvf(list_query, quantizer, std::move(written_hits)));
  MergeResults(query, exact_result, result);
  return result;
}

absl::StatusOr<SearchResult> Searcher::SearchIvf(const SearchQuery& query,
                                                 const Quantizer& quantizer,
                                                 WrittenHits written_hits) {
  if (query.paused_search != nullptr && *query.paused_search != nullptr) {
    SpareSearches::GetInstance(instruction_set_)
        .AddSearch(std::exchange(ivf_search_, std::exchange(*query.paused_search, nullptr)));
  } else {
    if (ivf_search_ == nullptr)
      ivf_search_ = SpareSearches::GetInstance(instruction_set_).TakeSearch();
    if (ivf_search_ == nullptr) ivf_search_ = std::make_shared<IvfSearch>(instruction_set_);
    LOCKSTEP_RETURN_IF_ERROR(ivf_search_->StartQuery(query, quantizer, std::move(written_hits)));
  }
  std::optional<SearchResult> result = ivf_search_->ContinueQuery(query.max_scanned_row_count);
  if (!result.has_value()) {
    if (query.paused_search != nullptr) *query.paused_search = std::exchange(ivf_search_, nullptr);
    return MakeScanLimitError(query);
  }
  if (ivf_search_->IsOversized()) ivf_search_ = nullptr;
  return *std::move(result);
}

}  // namespace lockstep::index
