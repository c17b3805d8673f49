#pragma once

#include <string_view>

#include "lockstep/internal/frames.pb.h"

namespace lockstep::query {

// Calls `visit(values)` for each vector of `request` in `space`, except the first.
template <typename Visit>
void VisitFurtherVectors(const v1::SearchRequest& request, std::string_view space, Visit visit) {
  if (request.vectors_size() < 2) return;
  int count = 0;
  for (const v1::QueryVector& vector : request.vectors()) {
    if (vector.space() == space && count++ > 0) visit(vector.values());
  }
}

inline void AddFurtherVectors(const v1::SearchRequest& request, std::string_view space,
                              internal::SubQuery& query) {
  VisitFurtherVectors(request, space, [&](const google::protobuf::RepeatedField<float>& values) {
    query.mutable_further_vectors()->MergeFrom(values);
  });
}

}  // namespace lockstep::query
