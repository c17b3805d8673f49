#pragma once

#include <optional>
#include <set>
#include <string>

#include "cli/write_input.h"
#include "index/filter/tag_index.h"

namespace lockstep::cli {

// Decides which stored tags each row of `lockstep write` replaces. Tags of derived fields are not
// its concern, because they are replaced with the vector.
//
// --tag-field *COLUMN stands for a Parquet column without a prefix. Its tags may have any name, and
// do not record their column, so all such columns together own every tag of no declared field.
class TagReplacer {
 public:
  // Fails if `tags` has a tag that `input` does not replace. All arguments must outlive the result.
  static absl::StatusOr<TagReplacer> Create(const WriteInput& input, const index::RowTags& tags,
                                            const v1::CatalogSchema& schema);

  absl::Status SetClearedTags(size_t row, v1::UpdateItem& update) const;

 private:
  using FieldSet = std::set<std::string, std::less<>>;

  TagReplacer(const WriteInput& input, const index::RowTags& tags, const v1::CatalogSchema& schema);

  absl::Status ReadFieldNames();
  absl::Status CheckTags() const;
  absl::Status ReadRowFields();
  bool IsDerived(std::string_view field) const;
  // Returns those of `fields_` and `columns_` for which the row has a value.
  FieldSet ListRowFields(size_t row) const;

  const WriteInput* input_;
  const index::RowTags* tags_;
  const v1::CatalogSchema* schema_;
  // The values of --tag-field: those that are replaced alone, and those of the form *COLUMN.
  FieldSet fields_;
  FieldSet columns_;
  // The fields that `columns_` do not own.
  FieldSet declared_fields_;
  std::optional<index::RowTags> row_fields_;
};

}  // namespace lockstep::cli
