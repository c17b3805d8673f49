#include "index/filter/tag_index.h"

#include <algorithm>
#include <numeric>

#include "common/text.h"

namespace lockstep::index {
namespace {

static_assert(sizeof(TagIndex::Entry) == 24);

// A binary search costs about as much as testing the bits of this many rows.
constexpr size_t kSearchCostInRows = 32;

// A tag is stored in the smaller form: 1 bit per row of the segment, or 32 bits per tagged row.
bool UsesBitmap(size_t tagged_row_count, size_t row_count) {
  return tagged_row_count * 32 >= row_count;
}

bool IsRangeInside(uint64_t offset, uint64_t count, size_t size) {
  return offset <= size && count <= size - offset;
}

absl::Status ValidateRowTags(const RowTags& tags, size_t row_count) {
  if (tags.offsets.size() != row_count + 1 || !std::ranges::is_sorted(tags.offsets) ||
      tags.offsets.back() > tags.name_indexes.size()) {
    return absl::InvalidArgumentError(
        fmt::format("the tag offsets are not {} ascending values of at most {}", row_count + 1,
                    tags.name_indexes.size()));
  }
  for (const uint32_t name_index : tags.name_indexes) {
    if (name_index >= tags.names.size()) {
      return absl::InvalidArgumentError(fmt::format(
          "tag name index {} is not below the name count {}", name_index, tags.names.size()));
    }
  }
  return absl::OkStatus();
}

RowsByTag InvertTags(const RowTags& tags, std::span<const uint32_t> input_rows) {
  RowsByTag rows_by_tag;
  std::vector<std::vector<uint32_t>*> rows_by_name_index(tags.names.size());
  for (uint32_t row = 0; row < input_rows.size(); ++row) {
    for (size_t i = tags.offsets[input_rows[row]]; i < tags.offsets[input_rows[row] + 1]; ++i) {
      std::vector<uint32_t>*& rows = rows_by_name_index[tags.name_indexes[i]];
      if (rows == nullptr) rows = &rows_by_tag[tags.names[tags.name_indexes[i]]];
      if (rows->empty() || rows->back() != row) rows->push_back(row);
    }
  }
  return rows_by_tag;
}

}  // namespace

absl::StatusOr<std::vector<Section>> EncodeTags(const RowTags& tags,
                                                std::span<const uint32_t> input_rows) {
  RowsByTag rows_by_tag;
  if (!tags.offsets.empty()) {
    LOCKSTEP_RETURN_IF_ERROR(ValidateRowTags(tags, input_rows.size()));
    rows_by_tag = InvertTags(tags, input_rows);
  }
  return EncodeRowsByTag(std::move(rows_by_tag), input_rows.size());
}

std::vector<Section> EncodeRowsByTag(RowsByTag rows_by_tag, size_t row_count) {
  std::vector<TagIndex::Entry> entries;
  std::string names;
  std::vector<uint32_t> row_lists;
  std::vector<uint64_t> bitmaps;
  for (auto& [name, rows] : rows_by_tag) {
    const bool uses_bitmap = UsesBitmap(rows.size(), row_count);
    const size_t data_offset = uses_bitmap ? bitmaps.size() : row_lists.size();
    entries.push_back({.name_offset = names.size(),
                       .data_offset = data_offset,
                       .name_size = static_cast<uint32_t>(name.size()),
                       .row_count = static_cast<uint32_t>(rows.size())});
    names += name;
    if (uses_bitmap) {
      bitmaps.resize(data_offset + GetWordCount(row_count));
      SetBits(rows, std::span(bitmaps).subspan(data_offset));
    } else {
      std::ranges::sort(rows);
      row_lists.insert(row_lists.end(), rows.begin(), rows.end());
    }
  }
  return std::vector{MakeSection(SectionKind::kTagEntries, entries),
                     MakeSection(SectionKind::kTagNames, names),
                     MakeSection(SectionKind::kTagRows, row_lists),
                     MakeSection(SectionKind::kTagBitmaps, bitmaps)};
}

absl::StatusOr<TagIndex> TagIndex::Open(const SegmentFile& file) {
  TagIndex tags;
  tags.row_count_ = file.GetProperties().row_count;
  LOCKSTEP_ASSIGN_OR_RETURN(tags.entries_, file.GetArray<Entry>(SectionKind::kTagEntries));
  LOCKSTEP_ASSIGN_OR_RETURN(tags.names_, file.GetArray<char>(SectionKind::kTagNames));
  LOCKSTEP_ASSIGN_OR_RETURN(tags.rows_, file.GetArray<uint32_t>(SectionKind::kTagRows));
  LOCKSTEP_ASSIGN_OR_RETURN(tags.bitmaps_, file.GetArray<uint64_t>(SectionKind::kTagBitmaps));
  for (size_t i = 0; i < tags.entries_.size(); ++i) LOCKSTEP_RETURN_IF_ERROR(tags.ValidateEntry(i));
  for (const uint32_t row : tags.rows_) {
    if (row >= tags.row_count_) {
      return MakeDataLoss("a tag lists row {} of {} rows", row, tags.row_count_);
    }
  }
  for (size_t tag = 0; tag < tags.GetTagCount(); ++tag) {
    std::string name = NormalizeText(tags.GetName(tag));
    if (name != tags.GetName(tag)) tags.aliases_.push_back({std::move(name), tag});
  }
  std::ranges::sort(tags.aliases_);
  return tags;
}

absl::Status TagIndex::ValidateEntry(size_t index) const {
  const Entry& entry = entries_[index];
  if (!IsRangeInside(entry.name_offset, entry.name_size, names_.size())) {
    return MakeDataLoss("the name of tag {} ends after its section", index);
  }
  if (index > 0 && GetName(entries_[index - 1]) >= GetName(entry)) {
    return MakeDataLoss("the name of tag {} is not in ascending order", index);
  }
  if (entry.row_count > row_count_) {
    return MakeDataLoss("tag {} has {} of {} rows", index, entry.row_count, row_count_);
  }
  const bool uses_bitmap = UsesBitmap(entry.row_count, row_count_);
  if (uses_bitmap ? !IsRangeInside(entry.data_offset, GetWordCount(row_count_), bitmaps_.size())
                  : !IsRangeInside(entry.data_offset, entry.row_count, rows_.size())) {
    return MakeDataLoss("the rows of tag {} end after their section", index);
  }
  if (uses_bitmap && row_count_ % 64 != 0 &&
      bitmaps_[entry.data_offset + row_count_ / 64] >> (row_count_ % 64) != 0) {
    return MakeDataLoss("the bitmap of tag {} has a bit beyond the row count {}", index,
                        row_count_);
  }
  return absl::OkStatus();
}

std::string_view TagIndex::GetName(const Entry& entry) const {
  return {names_.data() + entry.name_offset, entry.name_size};
}

std::optional<size_t> TagIndex::FindTag(std::string_view name, size_t& next_tag) const {
  const auto get_name = [this](const Entry& entry) { return GetName(entry); };
  std::span<const Entry> range = entries_;
  if (next_tag > 0 && GetName(entries_[next_tag - 1]) < name) {
    range = range.subspan(next_tag);
    size_t step = 1;
    for (; step < range.size() && GetName(range[step - 1]) < name; step *= 2) {
      range = range.subspan(step);
    }
    range = range.first(std::min(step, range.size()));
  }
  const auto entry = std::ranges::lower_bound(range, name, {}, get_name);
  const bool is_found = entry != range.end() && GetName(*entry) == name;
  next_tag = std::to_address(entry) - entries_.data() + (is_found ? 1 : 0);
  return is_found ? std::optional(next_tag - 1) : std::nullopt;
}

TaggedRows TagIndex::GetRows(size_t tag) const {
  const Entry& entry = entries_[tag];
  if (UsesBitmap(entry.row_count, row_count_)) {
    return {.bitmap = bitmaps_.subspan(entry.data_offset, GetWordCount(row_count_)),
            .row_count = entry.row_count};
  }
  return {.rows = rows_.subspan(entry.data_offset, entry.row_count), .row_count = entry.row_count};
}

RowTags TagIndex::DecodeTags() const {
  RowTags tags = {.offsets = std::vector<uint64_t>(row_count_ + 1)};
  for (size_t tag = 0; tag < GetTagCount(); ++tag) {
    tags.names.emplace_back(GetName(tag));
    GetRows(tag).VisitRows([&](uint32_t row) { ++tags.offsets[row + 1]; });
  }
  for (const Alias& alias : aliases_) tags.names[alias.tag] = alias.normalized_name;
  std::partial_sum(tags.offsets.begin(), tags.offsets.end(), tags.offsets.begin());
  tags.name_indexes.resize(tags.offsets.back());
  std::vector<uint64_t> next_offsets = tags.offsets;
  for (size_t tag = 0; tag < GetTagCount(); ++tag) {
    GetRows(tag).VisitRows([&](uint32_t row) { tags.name_indexes[next_offsets[row]++] = tag; });
  }
  return tags;
}

std::vector<std::vector<std::string>> TagIndex::FindRowTags(std::span<const uint32_t> rows) const {
  std::vector<std::vector<std::string>> names(rows.size());
  // The index of a buffer of written rows has neither tags nor rows.
  if (rows.empty() || GetTagCount() == 0) return names;
  std::vector<uint64_t> requested_rows;
  if (rows.size() > 1) {
    requested_rows.resize(GetWordCount(row_count_));
    SetBits(rows, requested_rows);
  }
  for (size_t tag = 0; tag < GetTagCount(); ++tag) {
    const auto add_name = [&](size_t index) {
      const auto alias = std::ranges::find(aliases_, tag, &Alias::tag);
      names[index].emplace_back(alias != aliases_.end() ? alias->normalized_name : GetName(tag));
    };
    const TaggedRows tagged = GetRows(tag);
    if (tagged.bitmap.empty() && rows.size() > 1 &&
        tagged.row_count < kSearchCostInRows * rows.size()) {
      for (const uint32_t row : tagged.rows) {
        if (HasBit(requested_rows, row))
          add_name(std::ranges::lower_bound(rows, row) - rows.begin());
      }
      continue;
    }
    for (size_t i = 0; i < rows.size(); ++i) {
      if (tagged.bitmap.empty() ? std::ranges::binary_search(tagged.rows, rows[i])
                                : HasBit(tagged.bitmap, rows[i])) {
        add_name(i);
      }
    }
  }
  return names;
}

size_t TagIndex::EstimateRowTagsCost(size_t row_count) const {
  return GetTagCount() + std::min(rows_.size(), GetTagCount() * row_count * kSearchCostInRows);
}

}  // namespace lockstep::index
