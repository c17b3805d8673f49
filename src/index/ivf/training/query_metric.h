#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "index/types.h"

namespace lockstep::index {

// Returns the multiple of the identity to add to a second moment of `queries` whose mean diagonal
// is 1.
double GetShrinkage(MatrixView queries);

// A linear map W after which the distance of two rows is the typical difference of their scores:
// W W^T is the second moment of the sample queries. Cells that are compact in this metric hold the
// hits of a query in fewer rows. Immutable and thread-safe.
class QueryMetric {
 public:
  // The identity.
  QueryMetric() = default;
  // `queries` have unit norm.
  explicit QueryMetric(MatrixView queries);

  bool IsIdentity() const { return matrix_.empty(); }

  // Returns each of `rows` times W, and times its transpose. They use oneTBB.
  std::vector<float> MultiplyRows(MatrixView rows) const { return Multiply(rows, false); }
  std::vector<float> MultiplyRowsByTranspose(MatrixView rows) const { return Multiply(rows, true); }

 private:
  std::vector<float> Multiply(MatrixView rows, bool is_transposed) const;

  // Row-major; empty for the identity.
  std::vector<float> matrix_;
  std::vector<float> transpose_;
};

}  // namespace lockstep::index
