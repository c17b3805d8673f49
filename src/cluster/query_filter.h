#pragma once

#include "index/types.h"
#include "lockstep/internal/frames.pb.h"

namespace lockstep::cluster {

// Returns the filter of a sub-query in the form of the index. The lists of tags are sorted, because
// every segment looks up each tag, which is faster in that order.
index::TagFilter MakeIndexFilter(const v1::TagFilter& tags,
                                 const internal::AttributeQuery& attributes);

}  // namespace lockstep::cluster
