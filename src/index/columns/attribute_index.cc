#include "index/columns/attribute_index.h"

#include <algorithm>
#include <numeric>

#include "absl/container/flat_hash_map.h"
#include "index/filter/bitmap.h"

namespace lockstep::index {
namespace {

// The sections of one attribute.
enum class Part : uint8_t { kHeader, kCodes, kRows, kRowOffsets, kValueOffsets, kValueBytes };
constexpr uint32_t kKindsPerAttribute = 8;

SectionKind GetKind(size_t position, Part part) {
  // NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange): a range of kinds.
  return static_cast<SectionKind>(static_cast<uint32_t>(SectionKind::kFirstAttribute) +
                                  kKindsPerAttribute * position + static_cast<uint32_t>(part));
}

template <typename Offset>
bool AreOffsetsValid(std::span<const Offset> offsets, size_t total_size) {
  return offsets.size() >= 2 && offsets.front() == 0 && offsets.back() == total_size &&
         std::ranges::is_sorted(offsets);
}

// Values with their indexes, in any order and with repetitions. One of them is the missing value.
using IndexedValues = std::vector<std::pair<std::string_view, uint32_t>>;

// Returns the distinct values in ascending order, and replaces each of `codes`, an index of
// `values`, by the index of that value in the result.
std::vector<std::string_view> SortDictionary(IndexedValues values, std::span<uint32_t> codes) {
  std::ranges::sort(values);
  std::vector<std::string_view> dictionary;
  std::vector<uint32_t> sorted_indexes(values.size());
  for (const auto& [value, index] : values) {
    if (dictionary.empty() || dictionary.back() != value) dictionary.push_back(value);
    sorted_indexes[index] = dictionary.size() - 1;
  }
  for (uint32_t& code : codes) code = sorted_indexes[code];
  return dictionary;
}

// `codes` has each row's index of `values`.
void EncodeSections(std::string_view name, ValueType type, size_t position, IndexedValues values,
                    std::vector<uint32_t> codes, std::vector<Section>& sections) {
  const size_t row_count = codes.size();
  const std::vector<std::string_view> dictionary = SortDictionary(std::move(values), codes);
  codes.resize(64 * GetWordCount(row_count), AttributeIndex::kMissingCode);

  std::vector<uint32_t> row_offsets(dictionary.size() + 1);
  for (size_t row = 0; row < row_count; ++row) ++row_offsets[codes[row] + 1];
  std::partial_sum(row_offsets.begin(), row_offsets.end(), row_offsets.begin());
  std::vector<uint32_t> next_offsets = row_offsets;
  std::vector<uint32_t> rows(row_count);
  for (uint32_t row = 0; row < row_count; ++row) rows[next_offsets[codes[row]]++] = row;

  std::string value_bytes;
  std::vector<uint64_t> value_offsets = {0};
  for (const std::string_view value : dictionary) {
    value_offsets.push_back(value_bytes.append(value).size());
  }
  // Written fractions in an int64 column are longer, so they need the layout of strings.
  if (value_bytes.size() != kNumberBytes * (dictionary.size() - 1)) type = ValueType::kString;
  if (type != ValueType::kString) value_offsets.clear();

  const auto add_section = [&](Part part, const auto& elements) {
    sections.push_back(MakeSection(GetKind(position, part), elements));
  };
  add_section(Part::kHeader, static_cast<char>(type) + std::string(name));
  add_section(Part::kCodes, codes);
  add_section(Part::kRows, rows);
  add_section(Part::kRowOffsets, row_offsets);
  add_section(Part::kValueOffsets, value_offsets);
  add_section(Part::kValueBytes, value_bytes);
}

}  // namespace

void EncodeAttribute(const Attribute& attribute, size_t position,
                     std::span<const uint32_t> input_rows, std::vector<Section>& sections) {
  absl::flat_hash_map<std::string_view, uint32_t> indexes = {{"", 0}};
  std::vector<uint32_t> codes(input_rows.size());
  std::ranges::transform(input_rows, codes.begin(), [&](uint32_t row) {
    return indexes.try_emplace(attribute.values.GetValue(row), indexes.size()).first->second;
  });
  EncodeSections(attribute.name, attribute.type, position, {indexes.begin(), indexes.end()},
                 std::move(codes), sections);
}

void MergeAttribute(std::span<const AttributeSource> sources, size_t position, size_t row_count,
                    std::vector<Section>& sections) {
  IndexedValues values = {{"", 0}};
  std::vector<uint32_t> codes(row_count);
  for (const auto& [attribute, merged_rows] : sources) {
    const uint32_t first_index = values.size();
    for (uint32_t code = 0; code < attribute->GetCodeCount(); ++code) {
      values.emplace_back(attribute->GetCodeValue(code), first_index + code);
    }
    for (size_t row = 0; row < merged_rows.size(); ++row) {
      if (merged_rows[row] == kOmittedRow) continue;
      codes[merged_rows[row]] = first_index + attribute->GetCodes()[row];
    }
  }
  const AttributeIndex& first = *sources.front().attribute;
  EncodeSections(first.GetName(), first.GetType(), position, std::move(values), std::move(codes),
                 sections);
}

absl::StatusOr<std::vector<AttributeIndex>> AttributeIndex::OpenAll(const SegmentFile& file) {
  std::vector<AttributeIndex> attributes;
  while (attributes.size() < kMaxAttributeCount &&
         file.HasSection(GetKind(attributes.size(), Part::kHeader))) {
    LOCKSTEP_ASSIGN_OR_RETURN(const AttributeIndex attribute, Open(file, attributes.size()));
    if (!attributes.empty() && attributes.back().name_ >= attribute.name_) {
      return MakeDataLoss("the name of attribute {} is out of order", attributes.size());
    }
    attributes.push_back(attribute);
  }
  return attributes;
}

absl::StatusOr<AttributeIndex> AttributeIndex::Open(const SegmentFile& file, size_t position) {
  const size_t row_count = file.GetProperties().row_count;
  const auto get_kind = [position](Part part) { return GetKind(position, part); };
  LOCKSTEP_ASSIGN_OR_RETURN(const auto header, file.GetArray<char>(get_kind(Part::kHeader)));
  if (header.empty() ||
      static_cast<uint8_t>(header[0]) > static_cast<uint8_t>(ValueType::kFloat64)) {
    return MakeDataLoss("attribute {} has an unknown type", position);
  }
  AttributeIndex index;
  index.type_ = static_cast<ValueType>(header[0]);
  index.name_ = {header.begin() + 1, header.end()};
  LOCKSTEP_ASSIGN_OR_RETURN(
      index.codes_, file.GetArray<uint32_t>(get_kind(Part::kCodes), 64 * GetWordCount(row_count)));
  LOCKSTEP_ASSIGN_OR_RETURN(index.rows_, file.GetArray<uint32_t>(get_kind(Part::kRows), row_count));
  LOCKSTEP_ASSIGN_OR_RETURN(index.row_offsets_,
                            file.GetArray<uint32_t>(get_kind(Part::kRowOffsets)));
  LOCKSTEP_ASSIGN_OR_RETURN(
      index.value_offsets_,
      file.GetArray<uint64_t>(get_kind(Part::kValueOffsets),
                              index.type_ == ValueType::kString ? index.row_offsets_.size() : 0));
  LOCKSTEP_ASSIGN_OR_RETURN(index.value_bytes_, file.GetArray<char>(get_kind(Part::kValueBytes)));
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(index.ValidateSections(), fmt::format("attribute {}", position)));
  return index;
}

absl::Status AttributeIndex::ValidateSections() const {
  if (!AreOffsetsValid(row_offsets_, rows_.size())) return MakeDataLoss("bad row offsets");
  if (type_ == ValueType::kString ? !AreOffsetsValid(value_offsets_, value_bytes_.size())
                                  : value_bytes_.size() != kNumberBytes * (GetCodeCount() - 1)) {
    return MakeDataLoss("the dictionary does not have {} values", GetCodeCount());
  }
  for (uint32_t code = 0; code < GetCodeCount(); ++code) {
    const std::string_view value = GetCodeValue(code);
    if (value.size() > kMaxValueBytes ||
        (code == kMissingCode ? !value.empty() : value <= GetCodeValue(code - 1))) {
      return MakeDataLoss("value {} of the dictionary is too long or out of order", code);
    }
  }
  if (!std::ranges::all_of(codes_, [&](uint32_t code) { return code < GetCodeCount(); }) ||
      !std::ranges::all_of(rows_, [&](uint32_t row) { return row < rows_.size(); })) {
    return MakeDataLoss("a code or a row number is out of range");
  }
  return absl::OkStatus();
}

std::string_view AttributeIndex::GetCodeValue(uint32_t code) const {
  if (type_ == ValueType::kString) {
    return {value_bytes_.data() + value_offsets_[code],
            value_offsets_[code + 1] - value_offsets_[code]};
  }
  if (code == kMissingCode) return {};
  return {value_bytes_.data() + kNumberBytes * (code - 1), kNumberBytes};
}

CodeRange AttributeIndex::FindCodes(std::string_view min, std::string_view max) const {
  // The elements of `row_offsets_` stand for their indexes, which are the codes.
  const auto get_value = [&](const uint32_t& offset) {
    return GetCodeValue(&offset - row_offsets_.data());
  };
  const auto first = row_offsets_.begin();
  const auto last = row_offsets_.end() - 1;
  const auto begin = std::ranges::lower_bound(first, last, min, {}, get_value);
  const auto end = std::ranges::upper_bound(begin, last, max, {}, get_value);
  return {static_cast<uint32_t>(begin - first), static_cast<uint32_t>(end - first)};
}

const AttributeIndex* FindAttribute(std::span<const AttributeIndex> attributes,
                                    std::string_view name) {
  const auto found = std::ranges::find(attributes, name, &AttributeIndex::GetName);
  return found == attributes.end() ? nullptr : &*found;
}

}  // namespace lockstep::index
