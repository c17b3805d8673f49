// What a change does to an item's vector in one space.

#pragma once

#include <algorithm>
#include <string>

#include "lockstep/v1/write.pb.h"

namespace lockstep::change_log {

// Returns the vectors that replace all earlier ones of the item. Empty if `change` replaces none.
inline const google::protobuf::RepeatedPtrField<v1::ItemVector>& GetReplacingVectors(
    const v1::Change& change) {
  return change.has_put() ? change.put().vectors() : change.update().vectors();
}

inline bool RemovesVector(const v1::Change& change, const std::string& space) {
  const auto& vectors = GetReplacingVectors(change);
  return !vectors.empty() && std::ranges::count(vectors, space, &v1::ItemVector::space) == 0;
}

// Returns whether `change` sets or removes the vector in `space` of an item that exists, and keeps
// the item's other fields.
inline bool UpdatesVector(const v1::Change& change, const std::string& space) {
  return !change.update().vectors().empty() || change.add_vector().vector().space() == space;
}

// An export of `space` omits an item, and `change` follows its position. Returns whether the item
// may then have lacked its vector. `is_vector_known` says that it had one at that position.
inline bool ExplainsOmission(const v1::Change& change, const std::string& space,
                             bool is_vector_known) {
  return UpdatesVector(change, space) && (!is_vector_known || RemovesVector(change, space));
}

}  // namespace lockstep::change_log
