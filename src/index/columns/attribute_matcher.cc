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

}  // namespace

size_t AttributeMatcher::StartFilter(std::span<const AttributeIndex> attributes, size_t row_count,
                                     const TagFilter* filter) {
  ranges_.clear();
  excluded_attribute_ = nullptr;
  if (filter == nullptr) return row_count;
  size_t max_passing_count = row_count;
  for (const ValueRange& range : filter->ranges) {
    const AttributeIndex* const attribute = FindAttribute(attributes, range.attribute);
    if (attribute == nullptr) return 0;
    const CodeRange codes = attribute->FindCodes(range.min, range.max);
    const size_t passing_count = attribute->GetRows(codes).size();
    if (passing_count < row_count) ranges_.push_back({attribute, codes});
    max_passing_count = std::min(max_passing_count, passing_count);
  }
  std::ranges::sort(
      ranges_, {}, [](const Range& range) { return range.attribute->GetRows(range.codes).size(); });
  if (filter->excluded_values.empty()) return max_passing_count;
  const AttributeIndex* const attribute = FindAttribute(attributes, filter->excluded_attribute);
  if (attribute == nullptr) return max_passing_count;
  return std::min(max_passing_count,
                  row_count - ExcludeValues(*attribute, filter->excluded_values));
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
  const std::span<const uint32_t> codes = range.attribute->GetCodes();
  const std::span<const uint32_t> rows = range.attribute->GetRows(range.codes);
  if (64 * masks.size() == codes.size() && kListedRowCost * rows.size() < codes.size()) {
    range_bitmap_.assign(masks.size(), 0);
    SetBits(rows, range_bitmap_);
    for (size_t i = 0; i < masks.size(); ++i) masks[i] &= range_bitmap_[i];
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

void AttributeMatcher::ClearMasks(size_t first_word, std::span<uint64_t> masks) {
  for (const Range& range : ranges_) ApplyRange(range, first_word, masks);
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
