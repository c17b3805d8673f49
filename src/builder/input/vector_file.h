// Readers of the input files. Errors name the file and, where there is one, the row.

#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <variant>
#include <vector>

#include "builder/input/npy.h"
#include "builder/input/row_source.h"
#include "common/status.h"

namespace lockstep::builder {

// Opens a .npy, .fvecs, .bvecs or big-ann file and checks its size against its header. ReadRows
// converts to float32 and refuses values that are not finite. A one-dimensional .npy array is one
// row.
absl::StatusOr<std::unique_ptr<RowSource>> OpenVectorFile(const std::filesystem::path& path);

struct NumberArray {
  ElementType element_type;
  std::variant<std::vector<double>, std::vector<int64_t>, std::vector<uint64_t>> values;
};

// Reads a .npy array of shape (n,) or (n, 1), without loss of precision.
absl::StatusOr<NumberArray> ReadNumberFile(const std::filesystem::path& path);

}  // namespace lockstep::builder
