#include "index/ivf/planning/plan_codec.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "index/binary_format.h"
#include "index/ivf/format/second_cells.h"

namespace lockstep::index {
namespace {

constexpr uint8_t kFormatVersion = 1;
constexpr size_t kMaxMaskCount = 64;
// Lets each field be read as one unaligned word.
constexpr size_t kPaddingBytes = sizeof(uint32_t);
constexpr uint32_t kMaxGapBitCount = std::bit_width(kMaxCellCount);
static_assert(kMaxGapBitCount + std::bit_width(kMaxMaskCount - 1) + 7 <= 32);

// The distinct band masks and one bit field per selected cell follow it. A
// field has the number of cells that were skipped, and below that the index of the cell's mask.
struct Header {
  uint32_t GetMaskBitCount() const { return std::bit_width(mask_count - 1U); }
  uint32_t GetFieldBitCount() const { return gap_bit_count + GetMaskBitCount(); }
  size_t GetFieldBytes() const {
    return size_t{cell_count} * GetFieldBitCount() / 8 + kPaddingBytes;
  }

  // Its lower half.
  uint32_t quantizer_hash;
  float threshold;
  float floor;
  float coarse_margin;
  float fine_margin;
  float rank_error;
  NearestCells nearest_cells;
  uint32_t cell_count;
  uint8_t format_version;
  uint8_t has_nearest_cells;
  uint8_t mask_count;
  uint8_t gap_bit_count;
};
static_assert(sizeof(Header) == 44);

bool IsValid(const Header& header, const Quantizer& quantizer) {
  const uint32_t cell_count = quantizer.GetModel().GetCellCount();
  constexpr FeatureRange kMargins = {0, 100};
  return header.format_version == kFormatVersion &&
         header.quantizer_hash == static_cast<uint32_t>(quantizer.GetHash()) &&
         std::isfinite(header.threshold) && std::isfinite(header.floor) &&
         header.floor <= header.threshold && kMargins.Contains(header.coarse_margin) &&
         kMargins.Contains(header.fine_margin) && std::isfinite(header.rank_error) &&
         std::ranges::is_sorted(header.nearest_cells) && header.nearest_cells.back() < cell_count &&
         header.cell_count >= 1 && header.cell_count <= cell_count + 1 && header.mask_count >= 1 &&
         header.mask_count <= kMaxMaskCount && header.gap_bit_count <= kMaxGapBitCount;
}

}  // namespace

NearestCells FindNearestCells(InstructionSet instruction_set, const Quantizer& quantizer,
                              std::span<const float> vector) {
  thread_local std::vector<float> values;
  thread_local std::vector<float> point;
  values.assign(vector.begin(), vector.end());
  point.resize(quantizer.GetModel().centroids.dimension);
  RowTerms terms;
  quantizer.GetTransform().TransformRows(values, point, {&terms, 1});
  NearestCells cells;
  const CentroidTable& centroids = quantizer.GetCentroidTable();
  centroids.FindNearestCells(instruction_set, point, cells);
  DoubleResidual(quantizer.GetModel(), cells.front(), point);
  uint32_t second_cell = 0;
  centroids.FindNearestCells(instruction_set, point, {&second_cell, 1});
  if (std::ranges::count(cells, second_cell) == 0) cells.back() = second_cell;
  std::ranges::sort(cells);
  return cells;
}

void EncodePlan(const Quantizer& quantizer, const PassPlan& pass,
                const std::optional<NearestCells>& nearest_cells, std::string& bytes) {
  // By mask: its index in `masks`, if that has it there.
  thread_local std::vector<uint8_t> mask_indexes(1 << kBandCount);
  const std::span<uint8_t> indexes = mask_indexes;
  std::array<uint16_t, kMaxMaskCount> masks = {};
  uint8_t mask_count = 0;
  uint32_t gap_bits = 0;
  uint32_t next_cell = 0;
  for (const CellSelection& cell : pass.cells) {
    if (uint8_t& index = indexes[cell.bands]; masks[index] != cell.bands) {
      LOCKSTEP_CHECK(mask_count < kMaxMaskCount);
      index = mask_count++;
      masks[index] = cell.bands;
    }
    gap_bits |= cell.cell - std::exchange(next_cell, cell.cell + 1);
  }
  const Header header = {.quantizer_hash = static_cast<uint32_t>(quantizer.GetHash()),
                         .threshold = pass.threshold,
                         .floor = pass.floor,
                         .coarse_margin = pass.coarse_margin,
                         .fine_margin = pass.fine_margin,
                         .rank_error = pass.rank_error,
                         .nearest_cells = nearest_cells.value_or(NearestCells()),
                         .cell_count = static_cast<uint32_t>(pass.cells.size()),
                         .format_version = kFormatVersion,
                         .has_nearest_cells = nearest_cells.has_value(),
                         .mask_count = mask_count,
                         .gap_bit_count = static_cast<uint8_t>(std::bit_width(gap_bits))};
  bytes.clear();
  AppendValue(bytes, header);
  AppendArray(bytes, std::span(masks).first(mask_count));
  bytes.append(header.GetFieldBytes(), '\0');

  char* output = bytes.data() + bytes.size() - header.GetFieldBytes();
  const uint32_t mask_bit_count = header.GetMaskBitCount();
  const uint32_t field_bit_count = header.GetFieldBitCount();
  uint32_t word = 0;
  uint32_t bit_count = 0;
  next_cell = 0;
  for (const CellSelection cell : pass.cells) {
    const uint32_t gap = cell.cell - std::exchange(next_cell, cell.cell + 1);
    word |= (gap << mask_bit_count | indexes[cell.bands]) << bit_count;
    std::memcpy(output, &word, sizeof(word));
    bit_count += field_bit_count;
    output += bit_count / 8;
    word >>= bit_count / 8 * 8;
    bit_count %= 8;
  }
}

bool DecodePlan(std::string_view bytes, const Quantizer& quantizer, PassPlan& pass,
                std::optional<NearestCells>& nearest_cells) {
  Header header;
  if (!ReadValue(bytes, header) || !IsValid(header, quantizer) ||
      bytes.size() != header.mask_count * sizeof(uint16_t) + header.GetFieldBytes()) {
    return false;
  }
  pass.threshold = header.threshold;
  pass.floor = header.floor;
  pass.coarse_margin = header.coarse_margin;
  pass.fine_margin = header.fine_margin;
  pass.rank_error = header.rank_error;

  std::array<uint16_t, kMaxMaskCount> masks = {};
  std::memcpy(masks.data(), bytes.data(), header.mask_count * sizeof(uint16_t));
  const char* const fields = bytes.data() + header.mask_count * sizeof(uint16_t);
  const uint32_t mask_bit_count = header.GetMaskBitCount();
  const uint32_t field_bit_count = header.GetFieldBitCount();
  size_t position = 0;
  uint64_t next_cell = 0;
  pass.cells.resize(header.cell_count);
  for (CellSelection& cell : pass.cells) {
    uint32_t word = 0;
    std::memcpy(&word, fields + position / 8, sizeof(word));
    const uint32_t field = word >> position % 8 & ((1U << field_bit_count) - 1);
    position += field_bit_count;
    next_cell += (field >> mask_bit_count) + 1;
    cell = {static_cast<uint32_t>(next_cell - 1), masks[field & ((1U << mask_bit_count) - 1)]};
  }
  // Every first pass ends with the outlier cell.
  if (next_cell != quantizer.GetModel().GetOutlierCell() + 1) return false;
  if (header.has_nearest_cells != 0) nearest_cells = header.nearest_cells;
  return true;
}

void AppendVectorPlan(std::string_view plan, std::string& plans) {
  AppendValue(plans, static_cast<uint32_t>(plan.size()));
  plans += plan;
}

std::string_view TakeVectorPlan(std::string_view& plans) {
  std::string_view rest = plans;
  uint32_t size_bytes = 0;
  if (!ReadValue(rest, size_bytes) || size_bytes > rest.size()) return plans;
  plans = rest.substr(size_bytes);
  return rest.substr(0, size_bytes);
}

}  // namespace lockstep::index
