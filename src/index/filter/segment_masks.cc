#include "index/filter/segment_masks.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "index/kernels/instruction_set.h"

namespace lockstep::index {
namespace {

// Written at once, in a few microseconds.
constexpr size_t kChunkWordCount = 128;

}  // namespace

SegmentMasks::SegmentMasks(std::span<const uint32_t> row_sources, uint32_t source_shift,
                           size_t segment_count)
    : row_sources_(row_sources),
      source_shift_(source_shift),
      bit_count_(std::bit_width(segment_count - 1)) {
  const size_t chunk_count = row_sources.size() / 64 / kChunkWordCount + 1;
  lines_ = std::make_unique_for_overwrite<Line[]>(chunk_count * kChunkWordCount / kLineWordCount *
                                                  bit_count_);
  chunk_flags_ = std::make_unique<std::once_flag[]>(chunk_count);
}

void SegmentMasks::WriteChunk(size_t chunk) const {
  using Sources = uint32_t __attribute__((ext_vector_type(64)));
  using Mask = bool __attribute__((ext_vector_type(64)));
  CallVectorized(GetInstructionSet(), [&] {
    for (size_t word = chunk * kChunkWordCount; word < (chunk + 1) * kChunkWordCount; ++word) {
      Sources sources = 0;
      if (64 * word < row_sources_.size())
        std::memcpy(&sources, &row_sources_[64 * word], sizeof(sources));
      for (uint32_t bit = 0; bit < bit_count_; ++bit) {
        lines_[word / kLineWordCount * bit_count_ + bit].words[word % kLineWordCount] =
            __builtin_bit_cast(uint64_t, __builtin_convertvector(
                                             (sources & 1U << (source_shift_ + bit)) != 0, Mask));
      }
    }
  });
}

void SegmentMasks::WriteLines(std::span<const uint32_t> boundaries, size_t first_line,
                              std::span<Line> output) const {
  using Words = uint64_t __attribute__((ext_vector_type(kLineWordCount)));
  const size_t end_word = (first_line + output.size()) * kLineWordCount;
  for (size_t chunk = first_line * kLineWordCount / kChunkWordCount;
       chunk * kChunkWordCount < end_word; ++chunk) {
    std::call_once(chunk_flags_[chunk], [&] { WriteChunk(chunk); });
  }
  CallVectorized(GetInstructionSet(), [=, bit_count = bit_count_, all_lines = lines_.get()] {
    const Line* lines = all_lines + first_line * bit_count;
    for (Line& line : output) {
      Words selected = 0;
      for (const uint32_t boundary : boundaries) {
        // Compares the indexes with `boundary`, from their lowest bit on.
        Words reaching = ~Words();
#pragma nounroll
        for (uint32_t bit = 0; bit < bit_count; ++bit) {
          const auto bits = __builtin_bit_cast(Words, lines[bit]);
          const Words is_clear = uint64_t{boundary >> bit & 1} - 1;
          reaching = (reaching & bits) | (is_clear & (reaching | bits));
        }
        selected ^= reaching;
      }
      line = __builtin_bit_cast(Line, selected);
      lines += bit_count;
    }
  });
}

void SegmentMasks::PrefetchLines(size_t first_line, size_t line_count) const {
  // The hardware prefetcher takes over in a longer range.
  constexpr size_t kMaxLineCount = 24;
  const Line* const lines = lines_.get() + first_line * bit_count_;
  for (size_t i = 0; i < std::min(line_count * bit_count_, kMaxLineCount); ++i)
    __builtin_prefetch(lines + i);
}

void SegmentMasks::ClearOmittedSlots(std::span<const uint32_t> boundaries, size_t first_word,
                                     std::span<uint64_t> masks) const {
  Line line = {};
  for (size_t word = first_word; word < first_word + masks.size(); ++word) {
    if (word == first_word || word % kLineWordCount == 0)
      WriteLines(boundaries, word / kLineWordCount, {&line, 1});
    masks[word - first_word] &= line.words[word % kLineWordCount];
  }
}

}  // namespace lockstep::index
