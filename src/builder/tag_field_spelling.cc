#include "builder/tag_field_spelling.h"

#include <algorithm>
#include <string_view>

#include "absl/strings/ascii.h"
#include "builder/row_metadata.h"

namespace lockstep::builder {
namespace {

bool AreSimilarNames(std::string_view left, std::string_view right) {
  if (std::ranges::equal(left, right, {}, absl::ascii_tolower, absl::ascii_tolower)) return true;
  while (!left.empty() && right.starts_with(left.front())) {
    left.remove_prefix(1);
    right.remove_prefix(1);
  }
  while (!left.empty() && right.ends_with(left.back())) {
    left.remove_suffix(1);
    right.remove_suffix(1);
  }
  return std::max(left.size(), right.size()) == 1 ||
         (left.size() == 2 && std::ranges::is_permutation(left, right));
}

// No tag has `field`.
absl::Status CheckUnusedField(std::string_view field, std::string_view tag,
                              std::span<const std::string> listed_fields) {
  const std::string_view name = tag.substr(0, tag.find('='));
  if (name == tag || !AreSimilarNames(field, name) || std::ranges::count(listed_fields, name) > 0)
    return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("--tag-field {0} matches no tag, but there is a tag {1}; correct it to "
                  "--tag-field {2}, or pass both",
                  field, tag, name));
}

}  // namespace

absl::Status CheckTagFieldSpelling(const BuildInput& input, std::span<const std::string> fields,
                                   std::span<const std::string> base_fields) {
  if (!input.tags.has_value()) return absl::OkStatus();
  for (const std::string& field : fields) {
    if (std::ranges::count(base_fields, field) > 0) continue;
    const auto is_of_field = [&](std::string_view tag) { return IsTagOfField(tag, field); };
    if (HasNoPrefix(field) || std::ranges::any_of(input.tags->names, is_of_field)) continue;
    for (const std::string& tag : input.tags->names)
      LOCKSTEP_RETURN_IF_ERROR(CheckUnusedField(field, tag, fields));
  }
  return absl::OkStatus();
}

}  // namespace lockstep::builder
