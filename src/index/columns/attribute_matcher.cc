#include "index/columns/attribute_matcher.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "index/filter/bitmap.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {
namespace {

// Setting the bit of one listed row costs about as much as comparing the codes of this many rows.
constexpr size_t kListedRowCost = 16;

// Returns the mask of those of 64 `codes` that are from `begin` up to `begin + count`.
[[gnu::always_inline]] inline uint64_t FindCodesInRange(const uint32_t* codes, uint32_t begin,
                                                        uint32_t count) {
  using Codes = uint32_t __attribute__((ext_vector_type(64)));
  using Mask = bool __attribute__((ext_vector_type(64)));
  Codes block;
  std::memcpy(&block, codes, sizeof(block));
  return __builtin_bit_cast(uint64_t, __builtin_convertvector(block - begin < count, Mask));
}

// Returns an integer with the order of the encoded number at `bytes`.
uint64_t LoadNumberKey(const char* bytes) {
  uint64_t key = 0;
  std::memcpy(&key, bytes, kNumberBytes);
  return __builtin_bswap64(key);
}

// Returns those of the `rows` of `block` whose values are in `range`.
uint64_t FindValuesInRange(const ValueBlock& block, uint64_t rows, const ValueRange& range) {
  if (!block.offsets.empty() || range.min.size() != kNumberBytes ||
      range.max.size() != kNumberBytes) {
    return block.MatchValues(
        rows, [&](std::string_view value) { return value >= range.min && value <= range.max; });
  }
  const uint64_t min = LoadNumberKey(range.min.data());
  const uint64_t max = LoadNumberKey(range.max.data());
  if (min > max) return 0;
  uint64_t matches = 0;
  const char* bytes = block.bytes.data();
  for (uint64_t bits = block.value_mask; bits != 0; bits &= bits - 1, bytes += kNumberBytes) {
    matches |= uint64_t{LoadNumberKey(bytes) - min <= max - min} << std::countr_zero(bits);
  }
  return matches & rows;
}

size_t CountChangedRows(const ColumnChanges* changes) {
  return changes != nullptr ? changes->row_count : 0;
}

}  // namespace

size_t AttributeMatcher::StartFilter(std::span<const AttributeIndex> attributes, size_t row_count,
                                     const TagFilter* filter, const RowChanges* changes) {
  ranges_.clear();
  excluded_attribute_ = nullptr;
  excluded_changes_ = nullptr;
  if (filter == nullptr) return row_count;
  const auto find_changes = [changes](std::string_view name) {
    return changes != nullptr ? changes->FindAttribute(name) : nullptr;
  };
  size_t max_passing_count = row_count;
  for (const ValueRange& bounds : filter->ranges) {
    Range range = {&bounds, FindAttribute(attributes, bounds.attribute),
                   find_changes(bounds.attribute)};
    if (range.attribute != nullptr) {
      range.codes = range.attribute->FindCodes(bounds.min, bounds.max);
      range.passing_count = range.attribute->GetRows(range.codes).size();
    }
    if (range.passing_count < row_count || range.changes != nullptr) ranges_.push_back(range);
    max_passing_count =
        std::min(max_passing_count, range.passing_count + CountChangedRows(range.changes));
  }
  std::ranges::sort(ranges_, {}, &Range::passing_count);
  if (filter->excluded_values.empty()) return max_passing_count;
  excluded_changes_ = find_changes(filter->excluded_attribute);
  if (excluded_changes_ != nullptr) {
    excluded_values_ = {filter->excluded_values.begin(), filter->excluded_values.end()};
  }
  const AttributeIndex* const attribute = FindAttribute(attributes, filter->excluded_attribute);
  if (attribute == nullptr) return max_passing_count;
  return std::min(max_passing_count, row_count -
                                         ExcludeValues(*attribute, filter->excluded_values) +
                                         CountChangedRows(excluded_changes_));
}

size_t AttributeMatcher::ExcludeValues(const AttributeIndex& attribute,
                                       std::span<const std::string> values) {
  excluded_codes_.assign(attribute.GetCodeCount() / 32 + 1, 0);
  size_t row_count = 0;
  for (const std::string& value : values) {
    const CodeRange codes = attribute.FindCodes(value, value);
    if (codes.begin == codes.end) continue;
    uint32_t& word = excluded_codes_[codes.begin / 32];
    const uint32_t bit = 1U << (codes.begin % 32);
    if ((word & bit) != 0) continue;
    word |= bit;
    row_count += attribute.GetRows(codes).size();
    excluded_attribute_ = &attribute;
  }
  return row_count;
}

void AttributeMatcher::ApplyRange(const Range& range, size_t first_word,
                                  std::span<uint64_t> masks) {
  if (range.passing_count == 0) {
    std::ranges::fill(masks, 0);
    return;
  }
  const std::span<const uint32_t> codes = range.attribute->GetCodes();
  const std::span<const uint32_t> rows = range.attribute->GetRows(range.codes);
  if (64 * masks.size() == codes.size() && kListedRowCost * rows.size() < codes.size()) {
    MaskBuffer range_bitmap(masks.size(), 0);
    SetBits(rows, range_bitmap);
    for (size_t i = 0; i < masks.size(); ++i) masks[i] &= range_bitmap[i];
    return;
  }
  const uint32_t begin = range.codes.begin;
  const uint32_t code_count = range.codes.end - begin;
  CallVectorized(GetInstructionSet(), [&] {
    for (size_t i = 0; i < masks.size(); ++i) {
      if (masks[i] != 0)
        masks[i] &= FindCodesInRange(&codes[64 * (first_word + i)], begin, code_count);
    }
  });
}

void AttributeMatcher::ClearMasks(size_t first_word, std::span<uint64_t> masks) const {
  MaskBuffer candidates;
  for (const Range& range : ranges_) {
    if (range.changes != nullptr) candidates.assign(masks.begin(), masks.end());
    ApplyRange(range, first_word, masks);
    if (range.changes == nullptr) continue;
    range.changes->ReplaceMasks(first_word, candidates, masks,
                                [&](const ValueBlock& block, uint64_t rows) {
                                  return FindValuesInRange(block, rows, *range.bounds);
                                });
  }
  if (excluded_changes_ != nullptr) candidates.assign(masks.begin(), masks.end());
  ApplyExclusion(first_word, masks);
  if (excluded_changes_ == nullptr) return;
  excluded_changes_->ReplaceMasks(
      first_word, candidates, masks, [&](const ValueBlock& block, uint64_t rows) {
        return block.MatchValues(
            rows, [&](std::string_view value) { return !excluded_values_.contains(value); });
      });
}

void AttributeMatcher::ApplyExclusion(size_t first_word, std::span<uint64_t> masks) const {
  if (excluded_attribute_ == nullptr) return;
  const uint32_t* const codes = &excluded_attribute_->GetCodes()[64 * first_word];
  const uint32_t* const excluded_codes = excluded_codes_.data();
  CallVectorized(GetInstructionSet(), [&] {
    for (size_t i = 0; i < masks.size(); ++i) {
      if (masks[i] == 0) continue;
      std::array<uint32_t, 64> flags;
      for (size_t bit = 0; bit < 64; ++bit) {
        const uint32_t code = codes[64 * i + bit];
        flags[bit] = (excluded_codes[code / 32] >> (code % 32)) & 1;
      }
      masks[i] &= FindCodesInRange(flags.data(), 0, 1);
    }
  });
}

}  // namespace lockstep::index
