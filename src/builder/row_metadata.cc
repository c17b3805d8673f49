#include "builder/row_metadata.h"

#include <algorithm>

#include "builder/input/tag_file.h"
#include "index/columns/segment_columns.h"

namespace lockstep::builder {
namespace {

std::vector<uint64_t> SelectIds(std::span<const uint64_t> ids, std::span<const uint32_t> rows) {
  std::vector<uint64_t> selected;
  selected.reserve(rows.size());
  for (const uint32_t row : rows) selected.push_back(ids[row]);
  return selected;
}

bool IsKept(std::string_view tag, const TagFields& fields) {
  const auto has_tag = [&](std::string_view field) { return IsTagOfField(tag, field); };
  return std::ranges::none_of(fields.replaced, has_tag) &&
         (std::ranges::any_of(fields.kept, has_tag) ||
          std::ranges::any_of(fields.kept, HasNoPrefix));
}

// Returns `tags` with those of `old_tags`, which has the same rows, that the upsert keeps.
index::RowTags AddKeptTags(const index::RowTags& tags, const index::RowTags& old_tags,
                           const TagFields& fields) {
  index::RowTags result{.names = tags.names, .offsets = {0}};
  result.names.insert(result.names.end(), old_tags.names.begin(), old_tags.names.end());
  for (size_t row = 0; row + 1 < tags.offsets.size(); ++row) {
    for (uint64_t offset = tags.offsets[row]; offset < tags.offsets[row + 1]; ++offset) {
      result.name_indexes.push_back(tags.name_indexes[offset]);
    }
    for (uint64_t offset = old_tags.offsets[row]; offset < old_tags.offsets[row + 1]; ++offset) {
      const uint32_t index = old_tags.name_indexes[offset];
      if (IsKept(old_tags.names[index], fields))
        result.name_indexes.push_back(tags.names.size() + index);
    }
    result.offsets.push_back(result.name_indexes.size());
  }
  return result;
}

std::vector<std::string_view> ListKeptTags(const index::RowTags& tags, size_t row,
                                           const TagFields& fields) {
  std::vector<std::string_view> kept_tags;
  for (uint64_t offset = tags.offsets[row]; offset < tags.offsets[row + 1]; ++offset) {
    const std::string_view tag = tags.names[tags.name_indexes[offset]];
    if (IsKept(tag, fields)) kept_tags.push_back(tag);
  }
  return kept_tags;
}

// `tags` and `old_tags` are those of `input_rows`. A row may repeat its tags of a kept field, but
// its old value would remain beside a new one.
absl::Status CheckKeptTags(const BuildInput& input, std::span<const uint32_t> input_rows,
                           const index::RowTags& tags, const index::RowTags& old_tags,
                           const TagFields& fields) {
  for (size_t row = 0; row < input_rows.size(); ++row) {
    const std::vector<std::string_view> new_tags = ListKeptTags(tags, row, fields);
    if (new_tags.empty()) continue;
    for (const std::string_view old_tag : ListKeptTags(old_tags, row, fields)) {
      const std::string_view field = old_tag.substr(0, old_tag.find('='));
      if (field == old_tag || std::ranges::count(new_tags, old_tag) > 0) continue;
      const auto new_tag = std::ranges::find_if(
          new_tags, [&](std::string_view tag) { return IsTagOfField(tag, field); });
      if (new_tag == new_tags.end()) continue;
      return absl::InvalidArgumentError(fmt::format(
          "{}: row {}: id {} would keep its tag {} beside {}; add --tag-field {} to replace it",
          input.files.tags, input_rows[row], input.FormatId(input_rows[row]), old_tag, *new_tag,
          field));
    }
  }
  return absl::OkStatus();
}

}  // namespace

bool HasTagOutsideFields(const BuildInput& input, std::span<const std::string> fields) {
  if (!input.tags || fields.empty() || std::ranges::any_of(fields, HasNoPrefix)) return false;
  return std::ranges::any_of(input.tags->names, [&](std::string_view tag) {
    return std::ranges::none_of(fields,
                                [&](std::string_view field) { return IsTagOfField(tag, field); });
  });
}

RowMetadata SelectRows(const BuildInput& input, std::span<const uint32_t> rows) {
  RowMetadata selected{.ids = SelectIds(input.ids, rows),
                       .columns = input.columns.SelectRows(rows)};
  selected.tags.offsets.resize(rows.size() + 1);
  if (input.tags.has_value()) selected.tags = SelectRowTags(*input.tags, rows);
  return selected;
}

RowMetadata SelectRows(const index::Segment& segment, std::span<const uint32_t> rows) {
  return {.ids = SelectIds(segment.GetIds(), rows),
          .tags = SelectRowTags(segment.GetTags().DecodeTags(), rows),
          .columns = index::SelectColumns(segment, rows)};
}

void AppendRows(const RowMetadata& source, RowMetadata& target) {
  if (target.ids.empty()) target.columns = source.columns.SelectRows({});
  for (size_t row = 0; row < source.ids.size(); ++row)
    target.columns.AppendRow(source.columns, row);
  target.ids.insert(target.ids.end(), source.ids.begin(), source.ids.end());
  index::RowTags& tags = target.tags;
  for (const uint64_t offset : std::span(source.tags.offsets).subspan(1)) {
    tags.offsets.push_back(tags.name_indexes.size() + offset);
  }
  for (const uint32_t name_index : source.tags.name_indexes) {
    tags.name_indexes.push_back(tags.names.size() + name_index);
  }
  tags.names.insert(tags.names.end(), source.tags.names.begin(), source.tags.names.end());
}

absl::Status ReplaceFields(const BuildInput& input, std::span<const uint32_t> input_rows,
                           const TagFields& tag_fields, RowMetadata& target) {
  if (input.tags.has_value()) {
    const index::RowTags tags = SelectRowTags(*input.tags, input_rows);
    LOCKSTEP_RETURN_IF_ERROR(CheckKeptTags(input, input_rows, tags, target.tags, tag_fields));
    target.tags = AddKeptTags(tags, target.tags, tag_fields);
  }
  for (index::Attribute& attribute : target.columns.attributes) {
    if (const index::Attribute* const source = input.columns.FindAttribute(attribute.name)) {
      attribute.values = source->values.SelectRows(input_rows);
    }
  }
  return absl::OkStatus();
}

}  // namespace lockstep::builder
