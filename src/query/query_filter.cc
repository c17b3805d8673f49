#include "query/query_filter.h"

#include <algorithm>

#include "common/text.h"

namespace lockstep::query {
namespace {

std::vector<std::string> NormalizeTags(
    const google::protobuf::RepeatedPtrField<std::string>& field) {
  std::vector<std::string> values(field.size());
  std::ranges::transform(field, values.begin(),
                         [](const std::string& tag) { return NormalizeText(tag); });
  std::ranges::sort(values);
  return values;
}

// Returns whether it has appended a tag to `tags`.
bool AppendStrippedTags(std::vector<std::string>& tags) {
  const size_t tag_count = tags.size();
  for (size_t i = 0; i < tag_count; ++i) {
    std::string stripped = NormalizeText(tags[i], /*strips_selectors=*/true);
    if (stripped != tags[i]) tags.push_back(std::move(stripped));
  }
  return tags.size() > tag_count;
}

}  // namespace

index::TagFilter NormalizeFilterTags(const v1::TagFilter& tags) {
  index::TagFilter filter = {.all_of = NormalizeTags(tags.all_of()),
                             .any_of = NormalizeTags(tags.any_of()),
                             .none_of = NormalizeTags(tags.none_of())};
  for (const v1::TagGroup& group : tags.any_of_groups()) {
    filter.any_of_groups.push_back(NormalizeTags(group.tags()));
  }
  return filter;
}

index::TagFilter MakeIndexFilter(index::TagFilter filter,
                                 const internal::AttributeQuery& attributes) {
  for (const internal::AttributeQuery::Range& range : attributes.ranges()) {
    filter.ranges.push_back(
        {range.attribute(), range.min(), range.max(), range.exact_min(), range.exact_max()});
  }
  const auto add_value_set = [&](const std::string& name, const auto& values, bool is_negated) {
    filter.value_sets.push_back({name, {values.begin(), values.end()}, is_negated});
    std::vector<std::string>& sorted_values = filter.value_sets.back().values;
    if (!std::ranges::is_sorted(sorted_values)) std::ranges::sort(sorted_values);
  };
  for (const internal::AttributeQuery::ValueSet& value_set : attributes.value_sets()) {
    add_value_set(value_set.attribute(), value_set.values(), value_set.is_negated());
  }
  if (!attributes.returned_attributes().empty() && !attributes.full_groups().empty()) {
    add_value_set(attributes.returned_attributes(0), attributes.full_groups(), true);
  }
  return filter;
}

void MatchStrippedTags(index::TagFilter& filter) {
  AppendStrippedTags(filter.any_of);
  AppendStrippedTags(filter.none_of);
  for (std::vector<std::string>& group : filter.any_of_groups) AppendStrippedTags(group);
  std::erase_if(filter.all_of, [&](const std::string& tag) {
    std::vector group = {tag};
    if (!AppendStrippedTags(group)) return false;
    filter.any_of_groups.push_back(std::move(group));
    return true;
  });
}

}  // namespace lockstep::query
