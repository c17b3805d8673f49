#include "builder/input/tag_file.h"

#include <optional>

#include "absl/container/flat_hash_map.h"
#include "builder/input/text_lines.h"
#include "common/text.h"
#include "manifest/names.h"

namespace lockstep::builder {

absl::StatusOr<index::RowTags> ReadTagFile(const std::filesystem::path& path) {
  index::RowTags tags{.offsets = {0}};
  absl::flat_hash_map<std::string, uint32_t> name_indexes;
  std::vector<std::string> fields;
  bool has_separator = false;
  std::optional<size_t> first_row_with_comma;
  LOCKSTEP_RETURN_IF_ERROR(ReadTextLines(path, [&](std::string_view line) {
    LOCKSTEP_RETURN_IF_ERROR(SplitFields(line, fields));
    has_separator |= fields.size() > 1;
    for (const std::string& field : fields) {
      const std::string tag = NormalizeText(field);
      if (tag.empty()) continue;
      const auto [entry, inserted] = name_indexes.try_emplace(tag, tags.names.size());
      if (inserted) {
        LOCKSTEP_RETURN_IF_ERROR(manifest::ValidateName("tag", tag, kMaxTagBytes));
        tags.names.push_back(tag);
        if (!first_row_with_comma && tag.find(',') != std::string::npos) {
          first_row_with_comma = tags.offsets.size() - 1;
        }
      }
      tags.name_indexes.push_back(entry->second);
    }
    tags.offsets.push_back(tags.name_indexes.size());
    return absl::OkStatus();
  }));
  // A CSV export of one column of comma-separated lists has the same form.
  if (first_row_with_comma && !has_separator) {
    return absl::InvalidArgumentError(
        fmt::format("{}: row {} (line {}): the quoted field could be one tag or several; remove "
                    "the quotes for several, or add a comma after the closing quote for one",
                    path.string(), *first_row_with_comma, *first_row_with_comma + 1));
  }
  return tags;
}

index::RowTags SelectRowTags(const index::RowTags& tags, std::span<const uint32_t> rows) {
  index::RowTags selected{.offsets = {0}};
  absl::flat_hash_map<uint32_t, uint32_t> selected_indexes;
  for (const uint32_t row : rows) {
    for (uint64_t offset = tags.offsets[row]; offset < tags.offsets[row + 1]; ++offset) {
      const uint32_t name_index = tags.name_indexes[offset];
      const auto [entry, inserted] =
          selected_indexes.try_emplace(name_index, selected.names.size());
      if (inserted) selected.names.push_back(tags.names[name_index]);
      selected.name_indexes.push_back(entry->second);
    }
    selected.offsets.push_back(selected.name_indexes.size());
  }
  return selected;
}

}  // namespace lockstep::builder
