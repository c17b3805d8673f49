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
// Comparing a code with this many ranges costs about as much as looking it up in a bitmap.
constexpr size_t kMaxComparedRangeCount = 6;

// Returns the mask of those of 64 `codes` that are from `begin` up to `begin + count`.
[[gnu::always_inline]] inline uint64_t FindCodesInRange(const uint32_t* codes, uint32_t begin,
                                                        uint32_t count) {
  using Codes = uint32_t __attribute__((ext_vector_type(64)));
  using Mask = bool __attribute__((ext_vector_type(64)));
  Codes block;
  std::memcpy(&block, codes, sizeof(block));
  return __builtin_bit_cast(uint64_t, __builtin_convertvector(block - begin < count, Mask));
}

// Returns the mask of those of 64 `codes` whose bit is set in `code_bitmap`.
[[gnu::always_inline]] inline uint64_t FindCodesInBitmap(const uint32_t* codes,
                                                         const uint32_t* code_bitmap) {
  std::array<uint32_t, 64> flags;
  for (size_t i = 0; i < 64; ++i) flags[i] = (code_bitmap[codes[i] / 32] >> (codes[i] % 32)) & 1;
  return FindCodesInRange(flags.data(), 1, 1);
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

}  // namespace

size_t AttributeMatcher::StartFilter(std::span<const AttributeIndex> attributes, size_t row_count,
                                     const TagFilter* filter, const RowChanges* changes) {
  conditions_.clear();
  if (filter == nullptr) return row_count;
  const auto add_condition = [&](std::string_view name) -> Condition& {
    Condition& condition = conditions_.emplace_back();
    condition.attribute = FindAttribute(attributes, name);
    condition.changes = changes != nullptr ? changes->FindAttribute(name) : nullptr;
    return condition;
  };
  for (const ValueRange& range : filter->ranges) {
    Condition& condition = add_condition(range.attribute);
    condition.range = &range;
    if (condition.attribute == nullptr) continue;
    condition.AddCodes(condition.attribute->FindCodes(range.min, range.max));
  }
  for (const ValueSet& value_set : filter->value_sets) {
    Condition& condition = add_condition(value_set.attribute);
    condition.value_set = &value_set;
    if (condition.attribute == nullptr) continue;
    for (const std::string& value : value_set.values) {
      condition.AddCodes(condition.attribute->FindCodes(value, value));
    }
    if (condition.code_ranges.size() <= kMaxComparedRangeCount) continue;
    condition.code_bitmap.resize(condition.attribute->GetCodeCount() / 32 + 1);
    for (const auto [begin, end] : condition.code_ranges) {
      for (uint32_t code = begin; code < end; ++code) {
        condition.code_bitmap[code / 32] |= 1U << (code % 32);
      }
    }
  }
  size_t max_passing_count = row_count;
  for (Condition& condition : conditions_) {
    condition.passing_count =
        condition.IsNegated() ? row_count - condition.named_row_count : condition.named_row_count;
    const size_t changed_count = condition.changes != nullptr ? condition.changes->row_count : 0;
    max_passing_count = std::min(max_passing_count, condition.passing_count + changed_count);
  }
  std::erase_if(conditions_, [&](const Condition& condition) {
    return condition.passing_count == row_count && condition.changes == nullptr;
  });
  std::ranges::sort(conditions_, {}, &Condition::passing_count);
  return max_passing_count;
}

void AttributeMatcher::Condition::AddCodes(CodeRange codes) {
  const uint32_t last_end = code_ranges.empty() ? 0 : code_ranges.back().end;
  // The second test skips a repeated value.
  if (codes.begin == codes.end || codes.begin < last_end) return;
  named_row_count += attribute->GetRows(codes).size();
  if (!code_ranges.empty() && codes.begin == last_end) {
    code_ranges.back().end = codes.end;
  } else {
    code_ranges.push_back(codes);
  }
}

void AttributeMatcher::Condition::ApplyStoredValues(size_t first_word,
                                                    std::span<uint64_t> masks) const {
  if (named_row_count == 0) {
    if (!IsNegated()) std::ranges::fill(masks, 0);
    return;
  }
  const uint64_t inversion = IsNegated() ? ~uint64_t{0} : 0;
  const std::span<const uint32_t> codes = attribute->GetCodes();
  if (64 * masks.size() == codes.size() && kListedRowCost * named_row_count < codes.size()) {
    MaskBuffer named_rows(masks.size(), 0);
    for (const CodeRange code_range : code_ranges) {
      SetBits(attribute->GetRows(code_range), named_rows);
    }
    for (size_t i = 0; i < masks.size(); ++i) masks[i] &= named_rows[i] ^ inversion;
    return;
  }
  const std::span<const CodeRange> ranges = code_ranges;
  const uint32_t* const bitmap = code_bitmap.empty() ? nullptr : code_bitmap.data();
  CallVectorized(GetInstructionSet(), [&] {
    for (size_t i = 0; i < masks.size(); ++i) {
      if (masks[i] == 0) continue;
      const uint32_t* const word_codes = &codes[64 * (first_word + i)];
      uint64_t named = 0;
      if (bitmap != nullptr) {
        named = FindCodesInBitmap(word_codes, bitmap);
      } else {
        for (const auto [begin, end] : ranges) {
          named |= FindCodesInRange(word_codes, begin, end - begin);
        }
      }
      masks[i] &= named ^ inversion;
    }
  });
}

void AttributeMatcher::Condition::ApplyAllValues(size_t first_word,
                                                 std::span<uint64_t> masks) const {
  if (changes == nullptr) return ApplyStoredValues(first_word, masks);
  const MaskBuffer candidates(masks.begin(), masks.end());
  ApplyStoredValues(first_word, masks);
  changes->ReplaceMasks(first_word, candidates, masks, [&](const ValueBlock& block, uint64_t rows) {
    if (range != nullptr) return FindValuesInRange(block, rows, *range);
    return block.MatchValues(rows, [&](std::string_view value) {
      return std::ranges::binary_search(value_set->values, value, std::less()) != IsNegated();
    });
  });
}

void AttributeMatcher::ClearMasks(size_t first_word, std::span<uint64_t> masks) const {
  for (const Condition& condition : conditions_) condition.ApplyAllValues(first_word, masks);
}

}  // namespace lockstep::index
