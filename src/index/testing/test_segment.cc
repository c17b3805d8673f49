#include "index/testing/test_segment.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <random>
#include <thread>

#include "absl/random/gaussian_distribution.h"
#include "index/kernels/score.h"
#include "index/query_search.h"

namespace lockstep::index {
namespace {

std::vector<float> DrawGaussianVector(uint32_t dimension, std::mt19937_64& random) {
  absl::gaussian_distribution<float> distribution;
  std::vector<float> vector(dimension);
  for (float& value : vector) value = distribution(random);
  return vector;
}

}  // namespace

std::vector<float> MakeGaussianVector(uint32_t dimension, uint64_t seed) {
  // Inverted, so that the vector is not the first item of MakeGaussianItems with the same seed.
  std::mt19937_64 random(~seed);
  return DrawGaussianVector(dimension, random);
}

std::vector<TestItem> MakeGaussianItems(size_t item_count, uint32_t dimension, uint64_t seed,
                                        uint64_t first_id) {
  std::mt19937_64 random(seed);
  std::vector<TestItem> items(item_count);
  for (size_t i = 0; i < item_count; ++i) {
    items[i] = {.id = first_id + i, .vector = DrawGaussianVector(dimension, random)};
  }
  return items;
}

TestSegment BuildTestSegment(const Schema& schema, std::span<const TestItem> items, uint32_t shard,
                             const Quantizer* quantizer, const Columns* columns) {
  std::vector<uint64_t> ids;
  std::vector<float> values;
  RowTags tags = {.offsets = {0}};
  for (const TestItem& item : items) {
    ids.push_back(item.id);
    values.insert(values.end(), item.vector.begin(), item.vector.end());
    for (const std::string& tag : item.tags) {
      tags.name_indexes.push_back(tags.names.size());
      tags.names.push_back(tag);
    }
    tags.offsets.push_back(tags.name_indexes.size());
  }
  absl::StatusOr<PageBuffer> bytes = BuildSegment({.schema = schema,
                                                   .shard = shard,
                                                   .ids = ids,
                                                   .vectors = {values, schema.dimension},
                                                   .tags = &tags,
                                                   .quantizer = quantizer,
                                                   .columns = columns});
  if (!bytes.ok()) FailCheck(bytes.status().ToString());
  absl::StatusOr<std::unique_ptr<Segment>> segment = Segment::Open(bytes->GetBytes());
  if (!segment.ok()) FailCheck(segment.status().ToString());
  return {*std::move(bytes), *std::move(segment)};
}

double ComputeReferenceScore(Metric metric, std::span<const float> query,
                             std::span<const float> item) {
  double product = 0;
  double squared_distance = 0;
  double query_squared_norm = 0;
  double item_squared_norm = 0;
  for (size_t i = 0; i < query.size(); ++i) {
    const double query_value = query[i];
    const double item_value = item[i];
    product += query_value * item_value;
    squared_distance += (query_value - item_value) * (query_value - item_value);
    query_squared_norm += query_value * query_value;
    item_squared_norm += item_value * item_value;
  }
  if (metric == Metric::kL2) return -squared_distance;
  if (metric == Metric::kDot || product == 0) return product;
  return product / std::sqrt(query_squared_norm * item_squared_norm);
}

float ComputeQueryScore(Metric metric, const SearchQuery& query, std::span<const float> item) {
  float score = ComputeScore(metric, query.vector, item);
  for (size_t offset = 0; offset < query.further_vectors.size(); offset += item.size()) {
    const std::span<const float> vector = query.further_vectors.subspan(offset, item.size());
    score = std::max(score, ComputeScore(metric, vector, item));
  }
  return score;
}

bool PassesFilter(const TestItem& item, const TagFilter& filter) {
  const auto has_tag = [&](const std::string& tag) {
    return std::ranges::count(item.tags, tag) > 0;
  };
  return std::ranges::all_of(filter.all_of, has_tag) &&
         (filter.any_of.empty() || std::ranges::any_of(filter.any_of, has_tag)) &&
         std::ranges::none_of(filter.none_of, has_tag);
}

SearchResult SearchByBruteForce(Metric metric, std::span<const TestItem> items,
                                const SearchQuery& query) {
  SearchResult result;
  for (const TestItem& item : items) {
    if ((query.filter != nullptr && !PassesFilter(item, *query.filter)) ||
        std::ranges::binary_search(query.exclude_ids, item.id) ||
        std::ranges::binary_search(query.blocked_ids, item.id)) {
      continue;
    }
    const float score = ComputeQueryScore(metric, query, item.vector);
    if (score >= query.minimum_score) result.hits.push_back({item.id, score});
  }
  result.truncated = result.hits.size() > query.limit;
  const size_t hit_count = std::min<size_t>(result.hits.size(), query.limit);
  std::ranges::partial_sort(result.hits, result.hits.begin() + hit_count, RanksBefore);
  result.hits.resize(hit_count);
  return result;
}

void PrintTo(const Hit& hit, std::ostream* stream) {
  *stream << fmt::format("{}: {}", hit.id, hit.score);
}

std::vector<SearchResult> SearchOnThreads(std::span<const SearchQuery> queries,
                                          const Quantizer* quantizer) {
  std::array<SearchScratch, 3> scratches;
  std::vector<QuerySearch> searches(queries.size());
  std::vector<QuerySearch*> running;
  for (size_t i = 0; i < queries.size(); ++i) {
    LOCKSTEP_CHECK(searches[i].StartSearch(queries[i], quantizer, scratches[0]).ok());
    if (!searches[i].IsFinished()) running.push_back(&searches[i]);
  }
  while (!running.empty()) {
    std::atomic<int> partition_count = kPartitionCount;
    std::vector<std::jthread> threads;
    threads.reserve(scratches.size());
    for (SearchScratch& scratch : scratches) {
      threads.emplace_back([&] {
        for (int partition = --partition_count; partition >= 0; partition = --partition_count) {
          ScanPartition(running, partition, scratch);
        }
      });
    }
    threads.clear();
    for (QuerySearch* search : running) search->FinishPass(scratches[1]);
    std::erase_if(running, [](const QuerySearch* search) { return search->IsFinished(); });
  }
  std::vector<SearchResult> results(searches.size());
  std::ranges::transform(searches, results.begin(), &QuerySearch::TakeResult);
  return results;
}

}  // namespace lockstep::index
