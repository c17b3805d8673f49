#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>

namespace lockstep::index {

// Finds the slots of merged lists that belong to some of their segments. It keeps each bit of the
// slots' segment indexes as a bitmap, which for 8 segments has a tenth of the bytes of the row
// sources. A part of the bitmaps is written at its first use, so lists that are only searched whole
// take neither time nor memory for them. Thread-safe.
class SegmentMasks {
 public:
  static constexpr size_t kLineWordCount = 8;

  // The masks of 64 * kLineWordCount slots.
  struct alignas(64) Line {
    uint64_t words[kLineWordCount];
  };

  SegmentMasks() = default;
  // See MergedLists::GetRowSources. `row_sources` has a multiple of 64 elements, outlives this
  // object, and is constant from the first use of a mask on.
  SegmentMasks(std::span<const uint32_t> row_sources, uint32_t source_shift, size_t segment_count);

  // Writes the lines from `first_line` on, with a bit set for each slot whose segment index reaches
  // an odd number of the `boundaries`, which are below the segment count.
  void WriteLines(std::span<const uint32_t> boundaries, size_t first_line,
                  std::span<Line> output) const;
  void PrefetchLines(size_t first_line, size_t line_count) const;
  // Clears the other bits in `masks`, which starts at slot 64 * `first_word`.
  void ClearOmittedSlots(std::span<const uint32_t> boundaries, size_t first_word,
                         std::span<uint64_t> masks) const;

 private:
  void WriteChunk(size_t chunk) const;

  std::span<const uint32_t> row_sources_;
  uint32_t source_shift_ = 0;
  // Of a segment index.
  uint32_t bit_count_ = 0;
  // By line of slots, and then by bit.
  std::unique_ptr<Line[]> lines_;
  std::unique_ptr<std::once_flag[]> chunk_flags_;
};

}  // namespace lockstep::index
