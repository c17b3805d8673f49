#include "index/exact/segment_scanner.h"

#include <algorithm>
#include <bit>

#include "index/exact/exact_index.h"

namespace lockstep::index {
namespace {

// Above the magnitude of any product, which is at most 255 * 127 * kMaxDimension.
constexpr double kProductLimit = 1 << 30;

}  // namespace

void SegmentScanner::ScanSegment(const Segment& segment, ScanExtent extent,
                                 std::span<const ScanQuery> queries) {
  const auto& index = segment.GetExactIndex();
  const size_t stride = extent == ScanExtent::kSample ? kSampleStride : 1;
  const size_t end_tile = index.GetTileCount() / stride * stride;
  if (queries.empty() || end_tile == 0) return;
  QuantizeQueries(segment, queries);
  TileScan scan = {.group_count = GetGroupCount(segment.GetSchema().dimension),
                   .query_count = queries.size(),
                   .query_codes = query_codes_.data(),
                   .thresholds = product_thresholds_.data()};
  for (size_t tile = stride / 2; tile < end_tile; tile += stride) {
    scan.tile = index.GetTileCodes(tile);
    scan.later_tile = index.GetTileCodes(std::min(tile + stride, end_tile - 1));
    ComputeProductThresholds(index.GetTileBounds(tile));
    const size_t match_count = kernel_.scan_tile(scan, matches_.data());
    for (const TileMatch& match : std::span(matches_).first(match_count)) {
      AddCandidates(segment, tile, match, queries[match.query_index]);
    }
  }
}

void SegmentScanner::QuantizeQueries(const Segment& segment, std::span<const ScanQuery> queries) {
  const Schema& schema = segment.GetSchema();
  const size_t code_count = GetGroupCount(schema.dimension) * kGroupDimensionCount;
  query_codes_.assign(queries.size() * code_count, 0);
  query_bounds_.resize(queries.size());
  score_thresholds_.resize(queries.size());
  product_thresholds_.resize(queries.size());
  matches_.resize(std::max(matches_.size(), queries.size()));
  for (size_t i = 0; i < queries.size(); ++i) {
    query_bounds_[i] =
        QuantizeQuery(schema.metric, queries[i].vector, segment.GetExactIndex().GetCenter(),
                      kernel_.max_query_code, std::span(query_codes_).subspan(i * code_count));
    score_thresholds_[i] = queries[i].candidates->GetThreshold();
  }
}

void SegmentScanner::ComputeProductThresholds(const TileBounds& tile_bounds) {
  for (size_t i = 0; i < query_bounds_.size(); ++i) {
    const ScoreBounds bounds = ComputeScoreBounds(query_bounds_[i], tile_bounds);
    const double product = (score_thresholds_[i] - bounds.upper) / bounds.scale;
    // Truncation never passes the next integer above, so no matching product is lost.
    product_thresholds_[i] =
        static_cast<int32_t>(std::clamp(product, -kProductLimit, kProductLimit));
  }
}

void SegmentScanner::AddCandidates(const Segment& segment, size_t tile, const TileMatch& match,
                                   const ScanQuery& query) {
  const size_t first_row = tile * kTileRowCount;
  const size_t row_count = std::min(kTileRowCount, segment.GetRowCount() - first_row);
  uint64_t row_mask = match.row_mask & (~uint64_t{0} >> (kTileRowCount - row_count));
  if (!query.passing_rows.empty()) row_mask &= query.passing_rows[tile];
  const ScoreBounds bounds = ComputeScoreBounds(query_bounds_[match.query_index],
                                                segment.GetExactIndex().GetTileBounds(tile));
  for (; row_mask != 0; row_mask &= row_mask - 1) {
    const size_t row = std::countr_zero(row_mask);
    const double product = bounds.scale * match.products[row];
    // Rounding is monotonic and the score is a float32, so the rounded bounds still hold.
    query.candidates->AddCandidate({.row = {query.segment, static_cast<uint32_t>(first_row + row)},
                                    .lower_bound = static_cast<float>(bounds.lower + product),
                                    .upper_bound = static_cast<float>(bounds.upper + product)});
  }
  score_thresholds_[match.query_index] = query.candidates->GetThreshold();
}

}  // namespace lockstep::index
