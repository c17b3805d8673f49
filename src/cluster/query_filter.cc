#include "cluster/query_filter.h"

#include <algorithm>

namespace lockstep::cluster {
namespace {

std::vector<std::string> CopySorted(const google::protobuf::RepeatedPtrField<std::string>& field) {
  std::vector<std::string> values(field.begin(), field.end());
  std::ranges::sort(values);
  return values;
}

}  // namespace

index::TagFilter MakeIndexFilter(const v1::TagFilter& tags,
                                 const internal::AttributeQuery& attributes) {
  index::TagFilter filter = {.all_of = CopySorted(tags.all_of()),
                             .any_of = CopySorted(tags.any_of()),
                             .none_of = CopySorted(tags.none_of())};
  for (const v1::TagGroup& group : tags.any_of_groups()) {
    filter.any_of_groups.push_back(CopySorted(group.tags()));
  }
  for (const internal::AttributeQuery::Range& range : attributes.ranges()) {
    filter.ranges.push_back({range.attribute(), range.min(), range.max()});
  }
  if (!attributes.returned_attributes().empty() && !attributes.full_groups().empty()) {
    filter.excluded_attribute = attributes.returned_attributes(0);
    filter.excluded_values = CopySorted(attributes.full_groups());
  }
  return filter;
}

}  // namespace lockstep::cluster
