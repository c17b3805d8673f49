#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/format/ivf_model.h"
#include "index/kernels/lanes.h"
#include "index/kernels/selection.h"
#include "index/kernels/table_memory.h"

namespace lockstep::index {

// Estimates every cell's mean score, and for dot and cosine a multiple of its spread, from the
// signs of its centroid. The signs are stored by component, so one bitwise operation serves 512
// cells (journal/ivf-planning.md). Immutable and thread-safe; all instruction sets give the same
// result.
class CellCodes {
 public:
  explicit CellCodes(const IvfModel& model);

  // Makes `cells` about the `count` with the highest estimates, and `keys` those estimates.
  // `vector` is that of QueryTerms.
  void FindBestCells(InstructionSet instruction_set, std::span<const float> vector,
                     float spread_weight, size_t count, std::vector<uint32_t>& cells,
                     std::vector<SortKey>& keys) const;

 private:
  static constexpr size_t kTileCellCount = 512;
  struct Query;

  // A centroid is `weight` times `axis_`, plus about `scale` times its signs.
  struct Factors {
    Floats weights;
    // The high halves of two floats. The bias ranks the cell beside its centroid's score.
    Integers scales_and_biases;
  };

  void EstimateTile(InstructionSet instruction_set, const Query& query, size_t tile,
                    SortKey* keys) const;

  bool is_l2_;
  size_t cell_count_;
  size_t tile_count_;
  // The direction of the mean row. Its product is exact, because it can dominate every score.
  std::vector<float> axis_;
  // By tile: one cache line per component, and one of zeros.
  TableMemory<uint8_t> signs_;
  TableMemory<Factors> factors_;
};

}  // namespace lockstep::index
