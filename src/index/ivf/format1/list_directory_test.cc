#include "index/ivf/format1/list_directory.h"

#include <gtest/gtest.h>

#include <future>
#include <vector>

namespace lockstep::index::format1 {
namespace {

constexpr uint32_t kCellCount = 50;

// Has empty lists, lists too long for an entry, and rows beyond 2^24.
std::vector<uint32_t> MakeOffsets(uint32_t band_count, uint32_t seed) {
  std::vector<uint32_t> offsets = {0};
  for (uint32_t list = 0; list < kCellCount * band_count; ++list) {
    const uint32_t cell = list / band_count;
    offsets.push_back(offsets.back() + (cell == 40 ? 1 << 24 : (list * seed + list) % (cell + 1)));
  }
  return offsets;
}

void ExpectRanges(const DirectoryColumn& column, std::span<const uint32_t> offsets,
                  uint32_t band_count) {
  for (uint32_t cell = 0; cell < kCellCount; ++cell) {
    for (uint32_t count = 1; count <= band_count; ++count) {
      const RowRange range = column.GetDirectory().FindRows(cell, count);
      ASSERT_EQ(range.begin, offsets[cell * band_count]);
      ASSERT_EQ(range.begin + range.row_count, offsets[cell * band_count + count]);
    }
  }
}

TEST(ListDirectoryTest, ColumnsStayCorrectWhileOthersAreCreatedAndDestroyed) {
  std::vector<std::future<void>> tasks(20);
  for (uint32_t seed = 0; seed < tasks.size(); ++seed) {
    tasks[seed] = std::async(std::launch::async, [seed] {
      const uint32_t band_count = seed % 4 == 0 ? 1 : 8;
      const std::vector<uint32_t> offsets = MakeOffsets(band_count, seed);
      const DirectoryColumn column(band_count, offsets, band_count);
      for (uint32_t round = 0; round < 20; ++round) {
        const std::vector<uint32_t> other_offsets = MakeOffsets(band_count, seed + round);
        ExpectRanges(DirectoryColumn(band_count, other_offsets, band_count), other_offsets,
                     band_count);
        ExpectRanges(column, offsets, band_count);
      }
    });
  }
}

}  // namespace
}  // namespace lockstep::index::format1
