#include "index/searcher.h"

#include <cmath>
#include <optional>

#include "index/brute_force.h"
#include "index/exact/exact_searcher.h"
#include "index/ivf/format1/ivf_searcher.h"
#include "index/ivf/search/ivf_searcher.h"
#include "index/kernels/score.h"
#include "index/segment/segment.h"

namespace lockstep::index {
namespace {

// `query` has at least one segment.
absl::Status ValidateQuery(const SearchQuery& query, const Schema& schema) {
  for (const Segment* segment : query.segments) {
    if (segment->GetSchema() != schema) {
      return absl::InvalidArgumentError(fmt::format(
          "the segment of shard {} differs from the batch in metric, index type or dimension",
          segment->GetShard()));
    }
  }
  if (query.vector.size() != schema.dimension) {
    return absl::InvalidArgumentError(fmt::format("the vector has dimension {}, expected {}",
                                                  query.vector.size(), schema.dimension));
  }
  if (std::isnan(query.minimum_score)) return absl::InvalidArgumentError("minimum_score is NaN");
  return ValidateVector(schema.metric, query.vector);
}

}  // namespace

struct Searcher::IndexSearchers {
  IndexSearchers(InstructionSet instruction_set, const IvfOptions& ivf_options)
      : instruction_set(instruction_set),
        exact(instruction_set),
        ivf(instruction_set, ivf_options) {}

  // The queries are valid and have segments of `schema`.
  std::vector<absl::StatusOr<SearchResult>> Search(std::span<const SearchQuery> queries,
                                                   const Schema& schema,
                                                   const Quantizer* quantizer) {
    if (schema.type == IndexType::kExact) return exact.Search(queries, schema);
    std::vector<absl::StatusOr<SearchResult>> results;
    if (const absl::Status status = CheckQuantizer(quantizer, schema); !status.ok()) {
      results.assign(queries.size(), status);
      return results;
    }
    if (quantizer->GetFormatVersion() == IvfQuantizer::kFormatVersion) {
      return ivf.Search(queries, static_cast<const IvfQuantizer&>(*quantizer));
    }
    if (!format1_ivf.has_value()) format1_ivf.emplace(instruction_set);
    for (const SearchQuery& query : queries) {
      results.push_back(
          format1_ivf->Search(query, static_cast<const format1::Quantizer*>(quantizer)));
    }
    return results;
  }

  InstructionSet instruction_set;
  ExactSearcher exact;
  IvfSearcher ivf;
  std::optional<format1::IvfSearcher> format1_ivf;
};

Searcher::Searcher(InstructionSet instruction_set, const IvfOptions& ivf_options)
    : searchers_(std::make_unique<IndexSearchers>(instruction_set, ivf_options)) {}
Searcher::Searcher(Searcher&&) noexcept = default;
Searcher& Searcher::operator=(Searcher&&) noexcept = default;
Searcher::~Searcher() = default;

std::vector<absl::StatusOr<SearchResult>> Searcher::Search(std::span<const SearchQuery> queries,
                                                           const Quantizer* quantizer) {
  std::vector<absl::StatusOr<SearchResult>> results(queries.size(), SearchResult());
  std::vector<SearchQuery> valid_queries;
  std::vector<size_t> result_indexes;
  const Schema* schema = nullptr;
  for (size_t i = 0; i < queries.size(); ++i) {
    if (queries[i].segments.empty()) continue;
    if (schema == nullptr) schema = &queries[i].segments.front()->GetSchema();
    if (absl::Status status = ValidateQuery(queries[i], *schema); !status.ok()) {
      results[i] = std::move(status);
    } else if (queries[i].is_brute_force) {
      results[i] = ScoreAllRows(queries[i], searchers_->instruction_set);
    } else if (ScoresAllRowsZero(schema->metric, queries[i].vector)) {
      results[i] = ScoreLowestIds(queries[i], searchers_->instruction_set);
    } else {
      valid_queries.push_back(queries[i]);
      result_indexes.push_back(i);
    }
  }
  if (valid_queries.empty()) return results;
  auto valid_results = searchers_->Search(valid_queries, *schema, quantizer);
  for (size_t i = 0; i < result_indexes.size(); ++i) {
    results[result_indexes[i]] = std::move(valid_results[i]);
  }
  return results;
}

}  // namespace lockstep::index
