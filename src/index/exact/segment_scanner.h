#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/exact/candidate_set.h"
#include "index/exact/quantization.h"
#include "index/exact/scan_kernel.h"
#include "index/kernels/instruction_set.h"
#include "index/segment/segment.h"

namespace lockstep::index {

struct ScanQuery {
  // The scanned segment, with the changes that this query sees.
  const Segment* segment;
  std::span<const float> vector;
  // The rows that pass the query's filter, one word per tile. Empty without a filter.
  std::span<const uint64_t> passing_rows;
  CandidateSet* candidates;
};

// A sample is the middle tile of each complete run of this many tiles. Tiles are ordered by norm,
// so the sample is stratified, and holds at most 1 / kSampleStride of the rows.
inline constexpr size_t kSampleStride = 64;

enum class ScanExtent : uint8_t { kAllRows, kSample };

// Reads the codes of a segment once for many queries, and gives each query every row whose upper
// bound reaches its threshold. Not thread-safe.
class SegmentScanner {
 public:
  explicit SegmentScanner(InstructionSet instruction_set)
      : kernel_(GetScanKernel(instruction_set)) {}

  void ScanSegment(const Segment& segment, ScanExtent extent, std::span<const ScanQuery> queries);

 private:
  void QuantizeQueries(const Segment& segment, std::span<const ScanQuery> queries);
  void ComputeProductThresholds(const TileBounds& tile_bounds);
  void AddCandidates(const Segment& segment, size_t tile, const TileMatch& match,
                     const ScanQuery& query);

  ScanKernel kernel_;
  // All by query.
  std::vector<int8_t> query_codes_;
  std::vector<QueryBounds> query_bounds_;
  std::vector<double> score_thresholds_;
  std::vector<int32_t> product_thresholds_;
  std::vector<TileMatch> matches_;
};

}  // namespace lockstep::index
