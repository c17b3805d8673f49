#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "index/ivf/search/block_kernel.h"
#include "index/ivf/search/candidate_buffer.h"
#include "index/ivf/search/fine_kernel.h"

namespace lockstep::index {

// The scanned rows of one query whose coarse estimate may reach the threshold. It refines them: it
// gives their fine estimates to a CandidateBuffer, which raises the threshold. The error of the
// coarse estimates depends on the query and on the rows that it meets, so it is measured on the
// first refined ones. Not thread-safe.
class RowRefiner {
 public:
  explicit RowRefiner(InstructionSet instruction_set)
      : instruction_set_(instruction_set), kernel_(GetBlockKernel(instruction_set)) {}

  // A row is refined if its coarse estimate is within `deviation_count` errors of the threshold.
  // The arguments outlive the following calls.
  void StartQuery(const QueryCodes& coarse_query, const QueryCodes& fine_query,
                  float deviation_count, CandidateBuffer& candidates);

  const CodeFormat& GetCoarseFormat() const { return coarse_query_->GetFormat(); }

  // Scans the coarse codes in `blocks`, which are those of the table of `list`.
  void ScanBlocks(const FineList& list, const uint8_t* blocks,
                  std::span<const BlockReference> references, PrefetchQueue& prefetch_queue);
  // The next RefineBestRows refines all of these rows.
  void AddRows(const FineList& list, std::span<const BlockReference> references);

  // Refines enough rows to bring the threshold near its final value.
  void RefineBestRows();
  // Follows RefineBestRows.
  void RefineAllRows();

  // The lists that are added from now on belong to a new round, whose hits are counted.
  void StartRound();
  // Returns the refined rows of the current round whose estimate reaches the threshold; none if
  // StartRound has not been called after the first lists.
  size_t CountRoundHits() const;

  size_t GetRefinedCount() const { return refined_count_; }
  size_t GetCapacity() const { return rows_.size() + selected_rows_.size(); }

 private:
  // Refines the pending rows whose upper bound reaches `min_key`, and drops those that then cannot
  // reach the threshold.
  void RefinePendingRows(SortKey min_key);
  void RefineAddedRows();
  void RefineRows(std::span<const uint32_t> rows, const uint32_t* list_indexes);
  // Sets `error_factor_` from the pending rows at `indexes`, which were refined last, and adds the
  // errors to all pending estimates.
  void MeasureError(std::span<const uint32_t> indexes);
  void ReserveSelectedRows(size_t count);

  InstructionSet instruction_set_;
  BlockKernel kernel_;
  const QueryCodes* coarse_query_ = nullptr;
  const QueryCodes* fine_query_ = nullptr;
  CandidateBuffer* candidates_ = nullptr;
  float deviation_count_ = 0;
  // A coarse upper bound is the estimate plus this multiple of the row's error. Until it is known,
  // all scanned rows are pending, with their estimates as upper bounds.
  std::optional<float> error_factor_;
  std::vector<FineList> lists_;
  size_t refined_count_ = 0;
  size_t first_round_list_ = 0;
  // Those of the current round that reached the threshold when they were refined.
  std::vector<float> round_estimates_;

  // The pending rows, in the order of the scan.
  size_t size_ = 0;
  size_t max_size_ = 0;
  std::vector<uint32_t> rows_;
  std::vector<uint32_t> list_indexes_;
  std::vector<SortKey> upper_bounds_;
  // Valid until `error_factor_` is known.
  std::vector<float> errors_;

  // The rows to refine next.
  size_t added_count_ = 0;
  std::vector<uint32_t> indexes_;
  std::vector<uint32_t> selected_rows_;
  std::vector<uint32_t> selected_list_indexes_;
  std::vector<float> fine_estimates_;
  std::vector<float> fine_errors_;
};

}  // namespace lockstep::index
