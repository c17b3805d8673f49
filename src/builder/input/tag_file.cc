#include "builder/input/tag_file.h"

#include <fstream>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "manifest/names.h"

namespace lockstep::builder {
namespace {

absl::Status ValidateTag(const std::string& tag) {
  // A CSV writer quotes a field that has commas, so quotes could mean one tag or several.
  if (tag.find('"') != std::string::npos) {
    return absl::InvalidArgumentError(
        "a tag contains a double quote; write the tags unquoted, separated by commas");
  }
  return manifest::ValidateName("tag", tag, kMaxTagBytes);
}

}  // namespace

absl::StatusOr<index::RowTags> ReadTagFile(const std::filesystem::path& path) {
  std::ifstream stream(path);
  if (!stream) return MakeErrnoStatus("cannot open " + path.string());
  index::RowTags tags{.offsets = {0}};
  absl::flat_hash_map<std::string, uint32_t> name_indexes;
  std::string line;
  for (size_t row = 0; std::getline(stream, line); ++row) {
    const absl::string_view text = row == 0 ? absl::StripPrefix(line, "\xEF\xBB\xBF") : line;
    for (const absl::string_view field : absl::StrSplit(text, ',', absl::SkipWhitespace())) {
      const auto [entry, inserted] =
          name_indexes.try_emplace(absl::StripAsciiWhitespace(field), tags.names.size());
      if (inserted) {
        tags.names.push_back(entry->first);
        if (const absl::Status status = ValidateTag(entry->first); !status.ok()) {
          return AddContext(status,
                            fmt::format("{}: row {} (line {})", path.string(), row, row + 1));
        }
      }
      tags.name_indexes.push_back(entry->second);
    }
    tags.offsets.push_back(tags.name_indexes.size());
  }
  if (stream.bad()) return MakeErrnoStatus("cannot read " + path.string());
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
