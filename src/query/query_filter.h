#pragma once

#include <string>

#include "index/types.h"
#include "lockstep/internal/frames.pb.h"

namespace lockstep::query {

// Returns the tags of a filter, normalized as the builder normalizes those of the items, and
// sorted, because a segment finds them faster in that order. The largest filter takes tens of
// milliseconds.
index::TagFilter NormalizeFilterTags(const v1::TagFilter& tags);

// Returns the filter of a sub-query in the form of the index. `filter` is from NormalizeFilterTags.
index::TagFilter MakeIndexFilter(index::TagFilter filter,
                                 const internal::AttributeQuery& attributes);

// Lets each tag of `filter` also match its form without joiners and selectors, for a version that
// lacks SampleQueries.tags_keep_selectors.
void MatchStrippedTags(index::TagFilter& filter);

}  // namespace lockstep::query
