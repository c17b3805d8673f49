#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/ivf/format1/estimate_kernel.h"
#include "index/ivf/format1/ivf_index.h"
#include "index/ivf/format1/plan.h"
#include "index/ivf/format1/quantizer.h"
#include "index/kernels/instruction_set.h"
#include "index/segment/segment.h"

namespace lockstep::index::format1 {

struct EstimatedRow {
  const Segment* segment;
  uint32_t row;
  SortKey key;
};

// Estimates the scores of rows for one query, and keeps the best under one threshold for all
// segments. Memory is proportional to the number of rows kept. Not thread-safe.
class RowScanner {
 public:
  explicit RowScanner(InstructionSet instruction_set);

  // The arguments outlive the following calls, and the segments match `quantizer`. Rows whose ids
  // `exclusions` excludes are dropped; it may be null.
  void StartQuery(const Quantizer& quantizer, const ProjectedQuery& query,
                  std::span<const Segment* const> segments, size_t candidate_count,
                  const SearchQuery* exclusions);

  // Forgets the rows scanned so far, but for their count.
  void DiscardCandidates();

  // A row may be scanned once per query, or again after DiscardCandidates.
  void ScanProbes(std::span<const Probe> probes);
  void ScanRow(const uint8_t* code, float cell_term) {
    codes_[queued_count_] = code;
    cell_terms_[queued_count_] = cell_term;
    if (++queued_count_ >= kQueueSize) EstimateQueuedRows();
  }

  // Returns the `candidate_count` best rows so far and perhaps a few more, in the order of the
  // scan. The result is valid until the next call of any function.
  std::span<EstimatedRow> SelectCandidates();
  // As SelectCandidates, but drops the rows that `exclusions` excludes. Returns nothing if they are
  // more than the selection has room for beyond `count`, which is at most `candidate_count`.
  std::optional<std::span<EstimatedRow>> SelectAllowedCandidates(const SearchQuery& exclusions,
                                                                 size_t count);
  uint64_t GetScannedRowCount() const { return scanned_row_count_; }

 private:
  static constexpr size_t kQueueSize = 8192;

  void QueueLists(std::span<const Probe> probes, const IvfIndex& index, const IvfIndex& next_index);
  void EstimateQueuedRows();
  void AddCandidates(std::span<const uint32_t> indexes);
  void EraseExcludedCandidates(const SearchQuery& exclusions, size_t begin);
  void EraseBlockedCandidates(const IdSet& blocked_ids, size_t begin);
  void ShrinkCandidates();

  InstructionSet instruction_set_;
  const Quantizer* quantizer_ = nullptr;
  const ProjectedQuery* query_ = nullptr;
  std::span<const Segment* const> segments_;
  size_t candidate_count_ = 0;
  const SearchQuery* exclusions_ = nullptr;
  KernelQuery kernel_query_;
  std::vector<uint32_t> probe_cells_;
  std::vector<float> probe_terms_;
  // The queue of rows, and the scratch memory of their selection.
  size_t queued_count_ = 0;
  std::vector<const uint8_t*> codes_;
  std::vector<float> cell_terms_;
  std::vector<SortKey> keys_;
  std::vector<uint32_t> indexes_;
  uint64_t scanned_row_count_ = 0;
  // Rows below it cannot become candidates.
  SortKey threshold_ = kLowestKey;
  std::vector<EstimatedRow> candidates_;
  std::vector<SortKey> candidate_keys_;
  std::vector<EstimatedRow*> uncached_candidates_;
};

}  // namespace lockstep::index::format1
