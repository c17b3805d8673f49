#pragma once

#include <string_view>

#include "lockstep/internal/frames.pb.h"

namespace lockstep::cluster {

// Appends the vectors of `request` in `space`, except the first, to SubQuery.further_vectors.
inline void AddFurtherVectors(const v1::SearchRequest& request, std::string_view space,
                              internal::SubQuery& query) {
  int count = 0;
  for (const v1::QueryVector& vector : request.vectors()) {
    if (vector.space() == space && count++ > 0) {
      query.mutable_further_vectors()->MergeFrom(vector.values());
    }
  }
}

}  // namespace lockstep::cluster
