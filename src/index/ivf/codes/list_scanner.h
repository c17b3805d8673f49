#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "index/ivf/codes/code_layout.h"
#include "index/ivf/codes/query_tables.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {

inline constexpr float kMaxMarginChange = 0.6F;

// A row's score by its fine code. The true score is normally distributed around it.
struct FineEstimate {
  uint32_t slot;
  float score;
  // The standard deviation of the error.
  float error;
};

// One query's part of a list. Scores are those of code_layout.h, and both limits may be -infinity.
struct ScanRange {
  const QueryTables* tables = nullptr;
  // A result of ListScanner::AddList.
  uint32_t list = 0;
  // Any slots that have rows of the list; ranges that start at the same block are faster.
  uint32_t begin_slot = 0;
  uint32_t end_slot = 0;
  // A row is refined if its coarse estimate plus `coarse_margin` standard deviations of its error
  // reaches `threshold`. So a row with a score of `threshold` is lost with a probability of about
  // Phi(-coarse_margin). The margin is up to kMaxMarginChange wider in blocks whose rows are near
  // the threshold, which have most of the hits, and as much narrower in those far below it.
  float threshold = 0;
  float coarse_margin = 0;
  // A refined row is appended to `estimates` if its score plus `fine_margin` errors reaches this.
  float min_score = 0;
  float fine_margin = 0;
  // Multiplies the errors of both codes.
  float error_factor = 1;
  // Added to the slots of the estimates.
  uint32_t slot_offset = 0;
  // Null, or one word per block from that of `begin_slot` on, with a bit set for each slot to scan.
  // If very few bits are set, all of their rows are refined.
  const uint64_t* slot_masks = nullptr;
  std::vector<FineEstimate>* estimates = nullptr;
};

// Scans lists for many queries at once, and reads each block once. The set of a range's estimates
// depends on neither the other ranges nor the instruction set; their order does. Not thread-safe.
class ListScanner {
 public:
  explicit ListScanner(InstructionSet instruction_set = GetInstructionSet());
  ~ListScanner();

  // Returns the number of lists that have been added since the last ScanLists.
  uint32_t AddList(const CodeList& list);
  // Returns a copy of `range`, which may be changed until the next call. What it and its list point
  // to must stay valid until ScanLists returns. Consecutive ranges of one query are faster.
  ScanRange& AddRange(const ScanRange& range);
  // Scans and removes all added lists, and returns the number of refined rows. Many lists per call
  // are faster, because each is prefetched during the scan of the previous ones.
  size_t ScanLists();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lockstep::index
