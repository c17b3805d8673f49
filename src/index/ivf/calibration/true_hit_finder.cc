#include "index/ivf/calibration/true_hit_finder.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "index/segment/segment.h"
#include "index/segment/segment_builder.h"

namespace lockstep::index {
namespace {

// The values in one temporary exact segment, and in those of one step of an exact search.
constexpr uint64_t kMaxChunkValueCount = 1 << 21;
constexpr uint64_t kMinStepValueCount = 1 << 19;
constexpr uint64_t kMaxStepValueCount = 1 << 25;
// A step holds each value as float32 and in an exact segment. It takes a sixth of the memory limit.
constexpr uint64_t kLimitBytesPerStepValue = 6 * (4 + 5);
constexpr size_t kBatchSize = 64;

struct ExactChunk {
  PageBuffer bytes;
  std::unique_ptr<Segment> segment;
};

ExactChunk BuildExactChunk(const Segment& segment, const SegmentRows& rows, uint32_t shard) {
  const Schema& schema = segment.GetSchema();
  std::vector<float> values(size_t{rows.row_count} * schema.dimension);
  segment.ReadVectors(rows.first_row, values);
  ExactChunk chunk;
  chunk.bytes = BuildSegment({.schema = {schema.metric, IndexType::kExact, schema.dimension},
                              .shard = shard,
                              .ids = segment.GetIds().subspan(rows.first_row, rows.row_count),
                              .vectors = {values, schema.dimension}})
                    .value();
  chunk.segment = Segment::Open(chunk.bytes.GetBytes()).value();
  return chunk;
}

// Merges the hits of `queries` in `chunks`, which have the rows of `ranges`, into `true_hits`.
void SearchBatch(Searcher& searcher, std::span<const Segment* const> chunks,
                 std::span<const SegmentRows> ranges, std::vector<SearchQuery> queries,
                 std::span<std::vector<Hit>> true_hits) {
  for (size_t i = 0; i < queries.size(); ++i) {
    queries[i].segments = chunks;
    if (true_hits[i].size() == queries[i].limit)
      queries[i].minimum_score = true_hits[i].back().score;
  }
  auto results = searcher.Search(queries, nullptr);
  std::vector<Hit> merged;
  for (size_t i = 0; i < queries.size(); ++i) {
    std::vector<Hit>& hits = results[i].value().hits;
    for (Hit& hit : hits) hit.location = ranges[hit.location % kLocationShardModulus].segment;
    merged.clear();
    std::ranges::merge(true_hits[i], hits, std::back_inserter(merged), RanksBefore);
    merged.resize(std::min<size_t>(merged.size(), queries[i].limit));
    true_hits[i] = merged;
  }
}

}  // namespace

TrueHitFinder::TrueHitFinder(std::span<const Segment* const> segments,
                             std::span<const SearchQuery> queries, uint64_t memory_limit_bytes)
    : segments_(segments),
      queries_(queries),
      step_value_count_(std::clamp(memory_limit_bytes / kLimitBytesPerStepValue, kMinStepValueCount,
                                   kMaxStepValueCount)),
      true_hits_(queries.size()) {}

void TrueHitFinder::SearchRows(std::span<const SegmentRows> ranges) {
  std::vector<SegmentRows> chunks;
  uint64_t value_count = 0;
  for (const SegmentRows& range : ranges) {
    const uint64_t dimension = segments_[range.segment]->GetSchema().dimension;
    const auto max_row_count =
        static_cast<uint32_t>(std::min(step_value_count_, kMaxChunkValueCount) / dimension);
    for (uint32_t offset = 0; offset < range.row_count; offset += max_row_count) {
      const uint32_t row_count = std::min(max_row_count, range.row_count - offset);
      // Hit::location identifies a chunk of a step.
      if (value_count + row_count * dimension > step_value_count_ ||
          chunks.size() == kLocationShardModulus) {
        SearchChunks(std::exchange(chunks, {}));
        value_count = 0;
      }
      chunks.push_back({range.segment, range.first_row + offset, row_count});
      value_count += row_count * dimension;
    }
  }
  if (!chunks.empty()) SearchChunks(chunks);
}

void TrueHitFinder::SearchChunks(std::span<const SegmentRows> chunk_ranges) {
  std::vector<ExactChunk> chunks(chunk_ranges.size());
  std::vector<const Segment*> chunk_segments(chunks.size());
  tbb::parallel_for(size_t{0}, chunks.size(), [&](size_t i) {
    chunks[i] = BuildExactChunk(*segments_[chunk_ranges[i].segment], chunk_ranges[i], i);
    chunk_segments[i] = chunks[i].segment.get();
  });
  tbb::parallel_for(size_t{0}, queries_.size(), kBatchSize, [&](size_t first) {
    const std::span batch = queries_.subspan(first, std::min(kBatchSize, queries_.size() - first));
    SearchBatch(searchers_.local(), chunk_segments, chunk_ranges, {batch.begin(), batch.end()},
                std::span(true_hits_).subspan(first));
  });
}

}  // namespace lockstep::index
