// Small in-memory segments, and the answers that a search of them must give.

#pragma once

#include <cstdint>
#include <memory>
#include <ostream>
#include <span>
#include <string>
#include <vector>

#include "common/page_buffer.h"
#include "index/segment/segment.h"
#include "index/segment/segment_builder.h"
#include "index/types.h"

namespace lockstep::index {

struct TestItem {
  uint64_t id = 0;
  std::vector<float> vector;
  std::vector<std::string> tags;
};

// A segment and the memory that it views.
struct TestSegment {
  PageBuffer bytes;
  std::unique_ptr<Segment> segment;
};

// The values are drawn from N(0, 1).
std::vector<float> MakeGaussianVector(uint32_t dimension, uint64_t seed);

// The ids are consecutive from `first_id`.
std::vector<TestItem> MakeGaussianItems(size_t item_count, uint32_t dimension, uint64_t seed,
                                        uint64_t first_id = 0);

// Stops the process if the input is invalid.
TestSegment BuildTestSegment(const Schema& schema, std::span<const TestItem> items,
                             uint32_t shard = 0, const Quantizer* quantizer = nullptr,
                             const Columns* columns = nullptr);

// The score in naive float64 arithmetic.
double ComputeReferenceScore(Metric metric, std::span<const float> query,
                             std::span<const float> item);

// Returns the maximum over the vectors of `query`.
float ComputeQueryScore(Metric metric, const SearchQuery& query, std::span<const float> item);

// Checks only the tags.
bool PassesFilter(const TestItem& item, const TagFilter& filter);

// Applies ComputeScore to all `items` that `query` admits, and sorts them. Ignores the query's
// segments.
SearchResult SearchByBruteForce(Metric metric, std::span<const TestItem> items,
                                const SearchQuery& query);

// For GoogleTest.
void PrintTo(const Hit& hit, std::ostream* stream);

// Searches valid `queries` together, with each pass divided among threads that take its partitions
// in descending order.
std::vector<SearchResult> SearchOnThreads(std::span<const SearchQuery> queries,
                                          const Quantizer* quantizer);

}  // namespace lockstep::index
