#include "index/searcher.h"

#include <array>
#include <cmath>
#include <optional>
#include <utility>

#include "absl/synchronization/mutex.h"
#include "index/brute_force.h"
#include "index/exact/exact_searcher.h"
#include "index/ivf/search/ivf_search.h"
#include "index/kernels/score.h"
#include "index/segment/segment.h"

namespace lockstep::index {
namespace {

// `query` has at least one segment.
absl::Status ValidateQuery(const SearchQuery& query, const Schema& schema,
                           const Quantizer* quantizer) {
  const bool needs_quantizer = schema.type == IndexType::kIvf && !query.is_brute_force;
  if (needs_quantizer) LOCKSTEP_RETURN_IF_ERROR(CheckQuantizer(quantizer, schema));
  for (const Segment* segment : query.segments) {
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

}  // namespace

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
      results[i] = SearchIvf(queries[i], *quantizer);
    } else {
      // The exact search's lower bounds count the items of every group.
      exact_queries.emplace_back(queries[i]).max_group_count = 0;
      result_indexes.push_back(i);
    }
  }
  if (exact_queries.empty()) return results;
  auto exact_results = exact_searcher_->Search(exact_queries, *schema);
  for (size_t i = 0; i < result_indexes.size(); ++i) {
    results[result_indexes[i]] = std::move(exact_results[i]);
  }
  return results;
}

absl::StatusOr<SearchResult> Searcher::SearchIvf(const SearchQuery& query,
                                                 const Quantizer& quantizer) {
  if (!quantizer.HasCells()) {
    uint64_t cost = 0;
    for (const Segment* segment : query.segments) {
      cost += SearchResult::kRefiningCost * segment->GetRowCount();
    }
    if (cost > query.max_scanned_row_count) return MakeScanLimitError(query);
    return ScoreAllRows(query, instruction_set_);
  }
  if (query.paused_search != nullptr && *query.paused_search != nullptr) {
    SpareSearches::GetInstance(instruction_set_)
        .AddSearch(std::exchange(ivf_search_, std::exchange(*query.paused_search, nullptr)));
  } else {
    if (ivf_search_ == nullptr)
      ivf_search_ = SpareSearches::GetInstance(instruction_set_).TakeSearch();
    if (ivf_search_ == nullptr) ivf_search_ = std::make_shared<IvfSearch>(instruction_set_);
    LOCKSTEP_RETURN_IF_ERROR(ivf_search_->StartQuery(query, quantizer));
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
