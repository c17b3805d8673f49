#include "builder/input/tag_file.h"

#include <algorithm>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "builder/input/text_lines.h"
#include "common/text.h"
#include "version/names.h"

namespace lockstep::builder {

namespace {

using NameIndexes = absl::flat_hash_map<std::string, uint32_t>;

// Returns the first row of `tags` that has a tag with `character`, which some row must have.
std::pair<size_t, std::string_view> FindTagWith(const index::RowTags& tags, char character) {
  const auto has_character = [&](uint32_t index) {
    return absl::StrContains(tags.names[index], character);
  };
  const auto found = std::ranges::find_if(tags.name_indexes, has_character);
  const uint64_t offset = found - tags.name_indexes.begin();
  return {std::ranges::upper_bound(tags.offsets, offset) - tags.offsets.begin() - 1,
          tags.names[*found]};
}

// Returns whether `character` separates the tags of a file that was split at its `comma_count`
// commas: it is more frequent than those, and is in most tags or joins tags that also occur alone.
bool IsLikelySeparator(char character, const index::RowTags& tags, const NameIndexes& name_indexes,
                       uint64_t comma_count) {
  std::vector<uint32_t> counts_by_name;
  bool joins_tags = false;
  for (const std::string& name : tags.names) {
    counts_by_name.push_back(std::ranges::count(name, character));
    if (counts_by_name.back() == 0) continue;
    const std::vector<std::string> parts = absl::StrSplit(name, character, absl::SkipWhitespace());
    joins_tags |= std::ranges::any_of(
        parts, [&](const std::string& part) { return name_indexes.contains(NormalizeText(part)); });
  }
  uint64_t character_count = 0;
  uint64_t tag_count = 0;
  for (const uint32_t index : tags.name_indexes) {
    character_count += counts_by_name[index];
    tag_count += counts_by_name[index] > 0 ? 1 : 0;
  }
  return character_count > comma_count && (joins_tags || 2 * tag_count >= tags.name_indexes.size());
}

absl::Status CheckCommaIsSeparator(const std::filesystem::path& path, const index::RowTags& tags,
                                   const NameIndexes& name_indexes, uint64_t comma_count) {
  const auto make_error = [&](size_t row, std::string_view cause) {
    return absl::InvalidArgumentError(
        fmt::format("{}: row {} (line {}): {}", path.string(), row, row + 1, cause));
  };
  // A CSV export of one column of comma-separated lists has the same form.
  if (comma_count == 0 && std::ranges::any_of(tags.names, [](const std::string& name) {
        return absl::StrContains(name, ',');
      })) {
    return make_error(FindTagWith(tags, ',').first,
                      "the quoted field could be one tag or several; remove the quotes for "
                      "several, or add a comma after the closing quote for one");
  }
  for (const char character : {';', '|'}) {
    if (!IsLikelySeparator(character, tags, name_indexes, comma_count)) continue;
    const auto [row, tag] = FindTagWith(tags, character);
    return make_error(row, fmt::format("{} could be one tag or several; pass --tag-separator '{}' "
                                       "for several, or --tag-separator ',' for one",
                                       QuoteText(tag), character));
  }
  return absl::OkStatus();
}

absl::Status ValidateTag(const std::string& tag, bool has_declared_separator) {
  absl::Status status = version::ValidateName("tag", tag, kMaxTagBytes);
  if (status.ok() || has_declared_separator || tag.find_first_of("\t;|") == std::string_view::npos)
    return status;
  const char character = tag[tag.find_first_of("\t;|")];
  return absl::InvalidArgumentError(fmt::format(
      "{}; if the line has several tags, pass --tag-separator {}", std::string(status.message()),
      character == '\t' ? "tab" : fmt::format("'{}'", character)));
}

}  // namespace

absl::StatusOr<index::RowTags> ReadTagFile(const std::filesystem::path& path,
                                           std::optional<char> separator) {
  index::RowTags tags{.offsets = {0}};
  NameIndexes name_indexes;
  std::vector<std::string> fields;
  uint64_t separator_count = 0;
  LOCKSTEP_RETURN_IF_ERROR(ReadTextLines(path, [&](std::string_view line) {
    LOCKSTEP_RETURN_IF_ERROR(SplitFields(line, fields, separator.value_or(',')));
    separator_count += fields.size() - 1;
    for (const std::string& field : fields) {
      const std::string tag = NormalizeText(field);
      if (tag.empty()) continue;
      const auto [entry, inserted] = name_indexes.try_emplace(tag, tags.names.size());
      if (inserted) {
        LOCKSTEP_RETURN_IF_ERROR(ValidateTag(tag, separator.has_value()));
        tags.names.push_back(tag);
      }
      tags.name_indexes.push_back(entry->second);
    }
    tags.offsets.push_back(tags.name_indexes.size());
    return absl::OkStatus();
  }));
  if (!separator)
    LOCKSTEP_RETURN_IF_ERROR(CheckCommaIsSeparator(path, tags, name_indexes, separator_count));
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
