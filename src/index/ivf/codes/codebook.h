#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/ivf/codes/code_layout.h"
#include "index/ivf/format/rotation.h"
#include "index/types.h"

namespace lockstep::index {

// The codewords of the coarse code and the step of the fine code (code_layout.h).
struct Codebook {
  // Reads a codebook from the start of `bytes`, and removes it. Damaged bytes give DATA_LOSS.
  static absl::StatusOr<Codebook> Parse(std::string_view& bytes);
  void AppendTo(std::string& bytes) const;

  CodeLayout layout;
  // The first axis of each group, followed by the dimension.
  std::vector<uint32_t> group_starts;
  // By axis: its component in each codeword of its group.
  std::vector<std::array<float, kCodewordCount>> codewords;
  // By axis: the mean square of the codewords that rows use.
  std::vector<float> variances;
  // By axis: its share of the coarse code's squared error.
  std::vector<float> error_shares;
  float fine_step = 0;
  Rotation fine_rotation{0};
};

// More sample rows than this do not improve a codebook.
inline constexpr size_t kCodebookSampleRowCount = 32'768;

// Trains on `points`, of which there may be none; row i of `centers` is the center of point i's
// list. Their dimension is a multiple of 32. The codes are best if the axes are the principal axes
// of the residuals, in descending order. `query_variances` has the queries' mean square per axis,
// or is empty. Deterministic; runs on all threads of the current oneTBB arena.
Codebook TrainCodebook(MatrixView points, MatrixView centers,
                       std::span<const float> query_variances);

}  // namespace lockstep::index
