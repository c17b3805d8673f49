#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/status.h"

namespace lockstep::builder {

// Random access to a matrix of vectors. Thread-safe.
class RowSource {
 public:
  virtual ~RowSource() = default;

  virtual uint64_t GetRowCount() const = 0;
  virtual uint32_t GetDimension() const = 0;
  // Fills `output`, whose size is a multiple of the dimension, with the rows from `first_row` on.
  virtual absl::Status ReadRows(uint64_t first_row, std::span<float> output) const = 0;

  // Returns the first `row_count` rows, or all rows if there are fewer.
  absl::StatusOr<std::vector<float>> ReadFirstRows(uint64_t row_count) const {
    std::vector<float> values(std::min(row_count, GetRowCount()) * GetDimension());
    LOCKSTEP_RETURN_IF_ERROR(ReadRows(0, values));
    return values;
  }
  absl::StatusOr<std::vector<float>> ReadAllRows() const { return ReadFirstRows(GetRowCount()); }
};

}  // namespace lockstep::builder
