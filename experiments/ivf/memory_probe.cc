// Measures the memory limits of one core that bound an ivf search: the bandwidth of sequential
// reads (the scan), and the time to read a row at a random address that is known in advance
// (refining and rescoring).
//
//   build/release/memory_probe

#include <fmt/format.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "common/page_buffer.h"
#include "common/process.h"

namespace lockstep::experiments {
namespace {

constexpr size_t kBufferSize = size_t{1} << 30;
constexpr size_t kCacheLineSize = 64;
constexpr size_t kPrefetchedLineCount = 64;

// Reads one byte of every cache line of each row, in random order, and returns the seconds per row.
double MeasureRowTime(std::span<const std::byte> bytes, size_t row_size) {
  std::vector<size_t> row_offsets;
  for (size_t offset = 0; offset < bytes.size(); offset += row_size) row_offsets.push_back(offset);
  std::ranges::shuffle(row_offsets, std::mt19937_64(row_size));
  std::vector<uint32_t> line_offsets;
  for (const size_t row_offset : row_offsets) {
    for (size_t i = 0; i < row_size; i += kCacheLineSize) line_offsets.push_back(row_offset + i);
  }
  const volatile std::byte* const data = bytes.data();
  const Duration start_time = GetThreadCpuTime();
  for (size_t i = 0; i + kPrefetchedLineCount < line_offsets.size(); ++i) {
    __builtin_prefetch(&bytes[line_offsets[i + kPrefetchedLineCount]]);
    [[maybe_unused]] const std::byte value = data[line_offsets[i]];
  }
  return ToSeconds(GetThreadCpuTime() - start_time) / row_offsets.size();
}

void PrintRowTimes() {
  PageBuffer buffer = PageBuffer::Allocate(kBufferSize).value();
  std::ranges::fill(buffer.GetBytes(), std::byte{1});
  for (const size_t row_size : {64, 256, 512, 4096, 1 << 20}) {
    const double seconds = MeasureRowTime(buffer.GetBytes(), row_size);
    fmt::print("{} bytes: {:.0f} ns, {:.1f} GB/s\n", row_size, 1e9 * seconds,
               1e-9 * row_size / seconds);
  }
}

}  // namespace
}  // namespace lockstep::experiments

int main() { lockstep::experiments::PrintRowTimes(); }
