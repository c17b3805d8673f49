#pragma once

#include <string>

#include "absl/container/flat_hash_map.h"
#include "index/types.h"
#include "lockstep/internal/frames.pb.h"

namespace lockstep::cluster {

// The normal form of each tag that differs from it.
using TagReplacements = absl::flat_hash_map<std::string, std::string>;

// Adds the entries for `tags`, and returns their size in bytes.
size_t AddTagReplacements(const v1::TagFilter& tags, TagReplacements& replacements);

// Returns the tags of a filter, normalized as the builder normalizes those of the items, and
// sorted, because a segment finds them faster in that order. The largest filter takes tens of
// milliseconds, unless `replacements` is set. That must have the entries for `tags`.
index::TagFilter NormalizeFilterTags(const v1::TagFilter& tags,
                                     const TagReplacements* replacements = nullptr);

// Returns the filter of a sub-query in the form of the index. `filter` is from NormalizeFilterTags.
index::TagFilter MakeIndexFilter(index::TagFilter filter,
                                 const internal::AttributeQuery& attributes);

// Lets each tag of `filter` also match its form without joiners and selectors, for a version that
// lacks SampleSet.tags_keep_selectors.
void MatchStrippedTags(index::TagFilter& filter);

}  // namespace lockstep::cluster
