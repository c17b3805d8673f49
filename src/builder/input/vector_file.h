// Readers of the input files. Errors name the file and, where there is one, the row.

#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <vector>

#include "builder/input/row_source.h"
#include "common/status.h"

namespace lockstep::builder {

// Opens a .npy, .fvecs, .bvecs or big-ann file and checks its size against its header. ReadRows
// converts to float32 and refuses values that are not finite. A one-dimensional .npy array is one
// row.
absl::StatusOr<std::unique_ptr<RowSource>> OpenVectorFile(const std::filesystem::path& path);

// Reads an integer .npy array of shape (n,) or (n, 1). Refuses negative values.
absl::StatusOr<std::vector<uint64_t>> ReadIntegerFile(const std::filesystem::path& path);

}  // namespace lockstep::builder
