#include "cli/write_tags.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "builder/input/tag_file.h"
#include "common/text.h"
#include "index/live/item_change.h"

namespace lockstep::cli {
namespace {

bool IsColumn(std::string_view name) { return name.size() > 1 && name.starts_with('*'); }

std::span<const uint32_t> GetNameIndexes(const index::RowTags& tags, size_t row) {
  return std::span(tags.name_indexes)
      .subspan(tags.offsets[row], tags.offsets[row + 1] - tags.offsets[row]);
}

}  // namespace

absl::StatusOr<TagReplacer> TagReplacer::Create(const WriteInput& input, const index::RowTags& tags,
                                                const v1::CatalogSchema& schema) {
  TagReplacer replacer(input, tags, schema);
  LOCKSTEP_RETURN_IF_ERROR(replacer.ReadFieldNames());
  LOCKSTEP_RETURN_IF_ERROR(replacer.CheckTags());
  LOCKSTEP_RETURN_IF_ERROR(replacer.ReadRowFields());
  return replacer;
}

TagReplacer::TagReplacer(const WriteInput& input, const index::RowTags& tags,
                         const v1::CatalogSchema& schema)
    : input_(&input), tags_(&tags), schema_(&schema) {}

absl::Status TagReplacer::ReadFieldNames() {
  FieldSet known(schema_->tag_fields().begin(), schema_->tag_fields().end());
  for (const std::string& tag : tags_->names) known.emplace(index::GetTagField(tag));
  for (const std::string& given_name : input_->tag_fields) {
    const std::string name = NormalizeText(given_name);
    if (!IsColumn(name) && name != index::kUnnamedTagField && !known.contains(name)) {
      return absl::InvalidArgumentError(fmt::format(
          "--tag-field {}: neither the catalog nor {} has that field; the fields are {}",
          QuoteText(name), input_->files.tags, fmt::join(known, ", ")));
    }
    (IsColumn(name) ? columns_ : fields_).insert(name);
  }
  if (columns_.empty() || input_->adds_vectors) return absl::OkStatus();
  // A leader that sets no `space_tag_fields` also discards `keep_tag_fields`.
  if (schema_->space_tag_fields().empty()) {
    return absl::FailedPreconditionError(
        "the cluster's release cannot replace a tag column without a prefix; upgrade it first");
  }
  declared_fields_ = fields_;
  for (const std::string& name : schema_->declared_tag_fields()) {
    if (!IsColumn(name)) {
      declared_fields_.insert(name);
    } else if (!columns_.contains(name)) {
      return absl::InvalidArgumentError(
          fmt::format("tags without a prefix are replaced together, so the write also needs "
                      "--tag-field {}, the Parquet column {}",
                      name, name.substr(1)));
    }
  }
  return absl::OkStatus();
}

absl::Status TagReplacer::CheckTags() const {
  for (const std::string& tag : tags_->names) {
    const std::string_view field = index::GetTagField(tag);
    if (IsDerived(field) && input_->files.vectors.empty()) {
      return absl::InvalidArgumentError(
          fmt::format("{} has the tag {}, whose field is derived, so it needs --vectors",
                      input_->files.tags, QuoteText(tag)));
    }
    const bool is_given = input_->tag_fields.empty() || fields_.contains(field) ||
                          (!columns_.empty() && !declared_fields_.contains(field));
    if (!IsDerived(field) && !input_->adds_vectors && !is_given) {
      return absl::InvalidArgumentError(fmt::format("{} has the tag {}; add --tag-field '{}'",
                                                    input_->files.tags, QuoteText(tag), field));
    }
  }
  return absl::OkStatus();
}

absl::Status TagReplacer::ReadRowFields() {
  const std::string& path = input_->row_tag_field_file;
  if (path.empty()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(index::RowTags row_fields, builder::ReadTagFile(path, ','));
  if (row_fields.offsets.size() != tags_->offsets.size()) {
    return absl::InvalidArgumentError(fmt::format("{} has {} lines, but {} has {}", path,
                                                  row_fields.offsets.size() - 1, input_->files.tags,
                                                  tags_->offsets.size() - 1));
  }
  for (const std::string& name : row_fields.names) {
    if (!fields_.contains(name) && !columns_.contains(name)) {
      return absl::InvalidArgumentError(
          fmt::format("{} has {}, which is not a value of --tag-field", path, QuoteText(name)));
    }
    if (IsDerived(name) && input_->files.vectors.empty()) {
      return absl::InvalidArgumentError(fmt::format(
          "{} replaces the derived field {}, so it needs --vectors", path, QuoteText(name)));
    }
  }
  row_fields_ = std::move(row_fields);
  return absl::OkStatus();
}

bool TagReplacer::IsDerived(std::string_view field) const {
  return std::ranges::count(schema_->derived_tag_fields(), field) > 0;
}

TagReplacer::FieldSet TagReplacer::ListRowFields(size_t row) const {
  FieldSet names;
  if (row_fields_) {
    for (const uint32_t index : GetNameIndexes(*row_fields_, row)) {
      names.insert(row_fields_->names[index]);
    }
  }
  const bool lists_column = std::ranges::any_of(names, IsColumn);
  for (const uint32_t index : GetNameIndexes(*tags_, row)) {
    const std::string_view field = index::GetTagField(tags_->names[index]);
    if (!fields_.contains(field)) {
      if (!lists_column) names.insert(columns_.begin(), columns_.end());
    } else {
      names.emplace(field);
    }
  }
  return names;
}

absl::Status TagReplacer::SetClearedTags(size_t row, v1::UpdateItem& update) const {
  if (input_->adds_vectors) return absl::OkStatus();
  if (input_->tag_fields.empty()) {
    update.set_clear_tags(input_->clears_missing || !GetNameIndexes(*tags_, row).empty());
    return absl::OkStatus();
  }
  const FieldSet row_fields = ListRowFields(row);
  const auto is_replaced = [&](const std::string& name) {
    return input_->clears_missing || row_fields.contains(name);
  };
  for (const std::string& field : fields_) {
    if (is_replaced(field) && !IsDerived(field)) update.add_clear_tag_fields(field);
  }
  const auto replaced_column = std::ranges::find_if(columns_, is_replaced);
  if (replaced_column == columns_.end()) return absl::OkStatus();
  if (const auto kept_column = std::ranges::find_if_not(columns_, is_replaced);
      kept_column != columns_.end()) {
    return absl::InvalidArgumentError(fmt::format(
        "{}: row {}: {} is null and {} is not, but tags without a prefix are replaced together; "
        "give both a value, or pass --clear-missing if a null means no tags",
        input_->row_tag_field_file, row, kept_column->substr(1), replaced_column->substr(1)));
  }
  update.set_clear_tags(true);
  update.mutable_keep_tag_fields()->Add(declared_fields_.begin(), declared_fields_.end());
  // A version that is built later may have further prefixed columns, and still replay this change.
  update.set_keep_declared_tag_fields(true);
  update.mutable_tag_columns()->Add(columns_.begin(), columns_.end());
  return absl::OkStatus();
}

}  // namespace lockstep::cli
