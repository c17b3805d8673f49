// The header of NumPy's .npy format, versions 1 to 3.

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/file.h"
#include "common/status.h"

namespace lockstep::builder {

struct ElementType {
  // NumPy's type character: 'f', 'i' or 'u'.
  char kind = 'f';
  uint32_t size_bytes = 4;
  bool big_endian = false;
};

struct NpyHeader {
  ElementType element_type;
  bool fortran_order = false;
  std::vector<uint64_t> shape;
  uint64_t data_offset = 0;
};

absl::StatusOr<NpyHeader> ReadNpyHeader(const File& file);

// Returns the bytes before the data of a row-major array. `descriptor` is a dtype such as "<f4".
std::string FormatNpyHeader(std::string_view descriptor, std::span<const uint64_t> shape);

}  // namespace lockstep::builder
