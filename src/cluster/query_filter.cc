#include "cluster/query_filter.h"

#include <algorithm>

#include "common/text.h"

namespace lockstep::cluster {
namespace {

std::vector<std::string> NormalizeTags(
    const google::protobuf::RepeatedPtrField<std::string>& field) {
  std::vector<std::string> values(field.size());
  std::ranges::transform(field, values.begin(), NormalizeText);
  std::ranges::sort(values);
  return values;
}

}  // namespace

index::TagFilter MakeIndexFilter(const v1::TagFilter& tags,
                                 const internal::AttributeQuery& attributes) {
  index::TagFilter filter = {.all_of = NormalizeTags(tags.all_of()),
                             .any_of = NormalizeTags(tags.any_of()),
                             .none_of = NormalizeTags(tags.none_of())};
  for (const v1::TagGroup& group : tags.any_of_groups()) {
    filter.any_of_groups.push_back(NormalizeTags(group.tags()));
  }
  for (const internal::AttributeQuery::Range& range : attributes.ranges()) {
    filter.ranges.push_back({range.attribute(), range.min(), range.max()});
  }
  if (!attributes.returned_attributes().empty() && !attributes.full_groups().empty()) {
    filter.excluded_attribute = attributes.returned_attributes(0);
    filter.excluded_values = {attributes.full_groups().begin(), attributes.full_groups().end()};
  }
  return filter;
}

}  // namespace lockstep::cluster
