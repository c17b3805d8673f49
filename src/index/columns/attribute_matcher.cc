#include "index/columns/attribute_matcher.h"

#include <algorithm>
#include <cstring>

#include "index/filter/bitmap.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index {
namespace {

// Setting the bit of one listed row costs about as much as comparing the codes of this many rows.
constexpr size_t kListedRowCost = 16;
// Comparing a code with this many ranges costs about as much as looking it up in a bitmap.
constexpr size_t kMaxComparedRangeCount = 6;
// With fewer passing rows than one in this many, a bitmap of all rows costs less than the lookups
// for the rows of a scan.
constexpr size_t kMinRowsPerSetBit = 64;
// A range of a scan ends before the processor's own prefetches are ahead of it.
constexpr size_t kPrefetchedWordCount = 8;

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
                                                         const uint64_t* code_bitmap) {
  uint64_t mask = 0;
  // A vector gather is slower.
#pragma clang loop vectorize(disable) unroll(full)
  for (size_t i = 0; i < 64; ++i) mask |= (code_bitmap[codes[i] / 64] >> codes[i] % 64 & 1) << i;
  return mask;
}

// Returns an integer with the order of the encoded number at `bytes`.
uint64_t LoadNumberKey(const char* bytes) {
  uint64_t key = 0;
  std::memcpy(&key, bytes, kNumberBytes);
  return __builtin_bswap64(key);
}

// Returns those of the `rows` of `block` whose values are in `range`.
uint64_t FindValuesInRange(const ValueBlock& block, uint64_t rows, const ValueRange& range) {
  if (!range.exact_min.empty()) {
    return block.MatchValues(rows, [&](std::string_view value) {
      return value >= range.min && value <= range.max &&
             (value == range.min || value == range.max ||
              (value >= range.exact_min && value <= range.exact_max));
    });
  }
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

// Raises `code` to the first one whose value is not below `value`, and returns whether those are
// equal. The time grows with the logarithm of the distance.
bool AdvanceCode(const AttributeIndex& attribute, std::string_view value, uint32_t& code) {
  const auto is_below = [&](uint32_t other) {
    return other < attribute.GetCodeCount() && attribute.GetCodeValue(other) < value;
  };
  uint32_t step = 1;
  for (; is_below(code + step - 1); step *= 2) code += step;
  for (step /= 2; step > 0; step /= 2) {
    if (is_below(code + step - 1)) code += step;
  }
  return code < attribute.GetCodeCount() && attribute.GetCodeValue(code) == value;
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
    if (range.exact_min.empty() || range.min > range.max) {
      condition.AddCodes(condition.attribute->FindCodes(range.min, range.max));
      continue;
    }
    // The first or the last of these is within the second if rounding has not moved that bound.
    if (range.min < range.exact_min)
      condition.AddCodes(condition.attribute->FindCodes(range.min, range.min));
    condition.AddCodes(condition.attribute->FindCodes(range.exact_min, range.exact_max));
    if (range.max > range.exact_max)
      condition.AddCodes(condition.attribute->FindCodes(range.max, range.max));
  }
  for (const ValueSet& value_set : filter->value_sets) {
    Condition& condition = add_condition(value_set.attribute);
    condition.value_set = &value_set;
    if (condition.attribute == nullptr) continue;
    uint32_t code = 0;
    for (const std::string& value : value_set.values) {
      if (AdvanceCode(*condition.attribute, value, code)) condition.AddCodes({code, code + 1});
    }
    condition.PrepareValueSet(row_count);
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

void AttributeMatcher::Condition::PrepareValueSet(size_t row_count) {
  // Few rows are then in each range of a scan, or the scan covers much of the index.
  const bool is_sparse = kListedRowCost * named_row_count < row_count;
  size_t code_count = 0;
  for (const auto [begin, end] : code_ranges) code_count += end - begin;
  has_row_lists = is_sparse && code_count <= kMaxComparedRangeCount;
  if (has_row_lists || code_ranges.size() <= kMaxComparedRangeCount) return;
  if (!IsNegated() && kMinRowsPerSetBit * named_row_count < row_count) {
    row_bitmap.resize(GetWordCount(row_count));
    for (const CodeRange codes : code_ranges) SetBits(attribute->GetRows(codes), row_bitmap);
    return;
  }
  code_bitmap.resize(GetWordCount(attribute->GetCodeCount()));
  for (const auto [begin, end] : code_ranges) {
    for (uint32_t code = begin; code < end; ++code) {
      code_bitmap[code / 64] |= uint64_t{1} << code % 64;
    }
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
  if (!row_bitmap.empty()) return IntersectMasks(&row_bitmap[first_word], inversion, masks);
  if (has_row_lists ||
      (64 * masks.size() == codes.size() && kListedRowCost * named_row_count < codes.size())) {
    const std::span<uint64_t> named_rows = GetClearedScratch(masks.size());
    for (const auto [begin, end] : code_ranges) {
      if (!has_row_lists) SetBits(attribute->GetRows({begin, end}), named_rows);
      for (uint32_t code = begin; has_row_lists && code < end; ++code) {
        SetBitsInRange(attribute->GetRows({code, code + 1}), first_word, named_rows);
      }
    }
    return IntersectMasks(named_rows.data(), inversion, masks);
  }
  const std::span<const CodeRange> ranges = code_ranges;
  const uint64_t* const bitmap = code_bitmap.empty() ? nullptr : code_bitmap.data();
  const auto prefetch_codes = [&](size_t i) {
    if (i >= masks.size() || masks[i] == 0) return;
    for (size_t row = 0; row < 64; row += 16)
      __builtin_prefetch(&codes[64 * (first_word + i) + row]);
  };
  CallVectorized(GetInstructionSet(), [&, masks] {
    for (size_t i = 0; i < kPrefetchedWordCount; ++i) prefetch_codes(i);
    for (size_t i = 0; i < masks.size(); ++i) {
      prefetch_codes(i + kPrefetchedWordCount);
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
