#include "builder/tags/tag_field_spelling.h"

#include <algorithm>
#include <string_view>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/ascii.h"
#include "builder/segment/row_metadata.h"
#include "version/stored_shard.h"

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

bool IsUnusedField(std::string_view field, std::span<const std::string> tags) {
  const auto is_of_field = [&](std::string_view tag) { return IsTagOfField(tag, field); };
  return !HasNoPrefix(field) && std::ranges::none_of(tags, is_of_field);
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

absl::Status CheckTagNames(std::span<const std::string> tags, std::span<const std::string> fields,
                           std::span<const std::string> base_fields) {
  for (const std::string& field : fields) {
    if (std::ranges::count(base_fields, field) > 0 || !IsUnusedField(field, tags)) continue;
    for (const std::string& tag : tags)
      LOCKSTEP_RETURN_IF_ERROR(CheckUnusedField(field, tag, fields));
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status CheckTagFieldSpelling(const BuildInput& input, std::span<const std::string> fields,
                                   std::span<const std::string> base_fields) {
  if (!input.tags.has_value()) return absl::OkStatus();
  return CheckTagNames(input.tags->names, fields, base_fields);
}

absl::Status CheckStoredTagFieldSpelling(store::Store& store, const internal::Manifest& manifest,
                                         std::span<const std::string> fields) {
  if (!manifest.has_tags()) return absl::OkStatus();
  // One tag of each NAME.
  std::vector<std::string> example_tags;
  absl::flat_hash_set<std::string> names;
  const auto is_unused = [&](std::string_view field) { return IsUnusedField(field, example_tags); };
  for (const internal::SegmentReference& reference : manifest.segments()) {
    if (std::ranges::none_of(fields, is_unused)) break;
    version::StoredShard shard(store, reference);
    LOCKSTEP_ASSIGN_OR_RETURN(const index::Segment* const segment, shard.LoadMetadata());
    for (size_t index = 0; index < segment->GetTags().GetTagCount(); ++index) {
      const std::string_view tag = segment->GetTags().GetName(index);
      if (tag.find('=') != std::string_view::npos &&
          names.emplace(tag.substr(0, tag.find('='))).second)
        example_tags.emplace_back(tag);
    }
  }
  return CheckTagNames(example_tags, fields, /*base_fields=*/{});
}

}  // namespace lockstep::builder
