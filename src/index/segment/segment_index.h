// What an index type adds to a segment.

#pragma once

#include <cstdint>
#include <vector>

#include "index/segment/segment_file.h"

namespace lockstep::index {

// An index type's part of a segment that is being built.
struct EncodedIndex {
  // Row i of the segment is row `input_rows[i]` of the builder's input: a permutation.
  std::vector<uint32_t> input_rows;
  std::vector<Section> sections;
};

// The base of an index type's validated view of its sections.
class SegmentIndex {
 public:
  virtual ~SegmentIndex() = default;
};

}  // namespace lockstep::index
