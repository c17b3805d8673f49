#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/filter/tag_index.h"
#include "index/ivf/format1/plan.h"
#include "index/ivf/format1/row_scanner.h"
#include "index/kernels/instruction_set.h"
#include "index/types.h"

namespace lockstep::index::format1 {

// Chooses the rows of a query whose hits the router cannot predict, because a filter or exclusions
// remove many rows. It scans the best cells until it has `limit` passing rows, and then every list
// that may hold a better one, so a filter may be correlated with the vectors in any way. Where that
// is cheaper, it scans all passing rows. Not thread-safe.
class FilteredScan {
 public:
  explicit FilteredScan(InstructionSet instruction_set) : instruction_set_(instruction_set) {}

  // `scanner` has been started for `query`.
  void ScanRows(const SearchQuery& query, const Quantizer& quantizer, const Plan& plan,
                RowScanner& scanner);

 private:
  // Up to 64 consecutive rows of one cell.
  struct RowRun {
    // Bit i is set if row `first_row` + i passes.
    uint64_t passing_bits;
    uint32_t first_row;
    float cell_term;
  };

  // The lists of a cell from `first_band` up to, but not including, `end_band`.
  struct BandRange {
    uint32_t first_band;
    uint32_t end_band;
  };

  // Returns the fraction of the rows that pass.
  double EvaluateFilter();
  // Returns false if it found too few passing rows at less cost than a scan of all.
  bool ScanBestCells(double selectivity);
  // Returns the estimate of the last hit so far, if there are enough hits.
  std::optional<float> FindHitThreshold();
  // Returns false if scanning all passing rows would be cheaper.
  bool ScanProbes(std::span<const Probe> probes);
  // Returns the passing rows of `band_ranges_` in one segment.
  std::span<const RowRun> FindPassingRuns(const IvfIndex& index, std::span<const uint64_t> bitmap);
  void ScanAllPassingRows();
  void ScanListedRows(const IvfIndex& index);

  InstructionSet instruction_set_;
  const SearchQuery* query_ = nullptr;
  const Quantizer* quantizer_ = nullptr;
  RowScanner* scanner_ = nullptr;
  const Plan* plan_ = nullptr;
  std::vector<uint32_t> cells_;
  std::vector<uint32_t> rows_;
  std::vector<float> cell_terms_;
  std::vector<BandRange> band_ranges_;
  std::vector<RowRun> runs_;
  // By cell.
  std::vector<uint8_t> scanned_band_counts_;
  // Both by segment.
  std::vector<std::span<const uint64_t>> passing_bitmaps_;
  std::vector<std::vector<uint64_t>> scratch_bitmaps_;
  size_t passing_row_count_ = 0;
};

}  // namespace lockstep::index::format1
