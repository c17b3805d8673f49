#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/status.h"
#include "index/ivf/format1/filtered_scan.h"
#include "index/ivf/format1/plan.h"
#include "index/ivf/format1/row_scanner.h"
#include "index/kernels/instruction_set.h"
#include "index/rescorer.h"
#include "index/types.h"

namespace lockstep::index::format1 {

// Follows a plan in `ivf` segments, and rescores the rows with the best estimates. Not thread-safe.
class IvfSearcher {
 public:
  explicit IvfSearcher(InstructionSet instruction_set)
      : instruction_set_(instruction_set),
        scanner_(instruction_set),
        filtered_scan_(instruction_set) {}

  // `query` is valid but for its plan, and has at least one segment.
  absl::StatusOr<SearchResult> Search(const SearchQuery& query, const Quantizer* quantizer);

 private:
  // These return all rescored rows, whatever the limit. The first returns nothing if the exclusions
  // remove so many candidates that even a deeper plan has too few probes.
  std::optional<SearchResult> SearchProbes(const SearchQuery& query, const Quantizer& quantizer);
  SearchResult SearchFilteredRows(const SearchQuery& query, const Quantizer& quantizer);
  SearchResult RescoreCandidates(const SearchQuery& query, const Quantizer& quantizer,
                                 std::span<const EstimatedRow> candidates);

  InstructionSet instruction_set_;
  Plan plan_;
  RowScanner scanner_;
  FilteredScan filtered_scan_;
  std::vector<RowReference> rows_;
  Rescorer rescorer_;
  uint64_t scanned_row_count_ = 0;
  bool needs_brute_force_ = false;
};

}  // namespace lockstep::index::format1
