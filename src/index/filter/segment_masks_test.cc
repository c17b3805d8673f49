#include "index/filter/segment_masks.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace lockstep::index {
namespace {

TEST(SegmentMasksTest, KeepsTheSlotsOfTheSelectedSegments) {
  constexpr size_t kWordCount = 301;
  constexpr uint32_t kSourceShift = 24;
  std::mt19937_64 random(1);
  for (const uint32_t segment_count : {1, 2, 6, 8, 48, 256}) {
    std::vector<uint32_t> sources(64 * kWordCount);
    for (uint32_t& source : sources)
      source = random() % segment_count << kSourceShift | random() % (1 << kSourceShift);
    const SegmentMasks segment_masks(sources, kSourceShift, segment_count);
    for (size_t trial = 0; trial < 20; ++trial) {
      std::vector<bool> is_selected(segment_count);
      std::vector<uint32_t> boundaries;
      for (uint32_t segment = 0; segment < segment_count; ++segment) {
        if (random() % 2 == 0) boundaries.push_back(segment);
        is_selected[segment] = boundaries.size() % 2 == 1;
      }
      const size_t first_word = random() % kWordCount;
      const size_t max_count = kWordCount - first_word;
      std::vector<uint64_t> masks(trial % 4 == 0 ? max_count : random() % max_count);
      std::ranges::generate(masks, std::ref(random));
      std::vector<uint64_t> expected = masks;
      for (size_t slot = 0; slot < 64 * masks.size(); ++slot) {
        if (!is_selected[sources[64 * first_word + slot] >> kSourceShift])
          expected[slot / 64] &= ~(uint64_t{1} << slot % 64);
      }
      segment_masks.ClearOmittedSlots(boundaries, first_word, masks);
      ASSERT_EQ(masks, expected) << segment_count << " segments, trial " << trial;
    }
  }
}

}  // namespace
}  // namespace lockstep::index
