// Gives `clear_tags` a meaning in the spaces that had no active version when it was written.

#pragma once

#include <algorithm>

#include "lockstep/v1/write.pb.h"

namespace lockstep::change_log {

// Returns fields that were ordinary when `change` was written. Its `clear_tags` clears them even in
// a version that derives them. They are the entry of `derived_tag_fields` that has no space.
inline const google::protobuf::RepeatedPtrField<std::string>& GetOrdinaryTagFields(
    const v1::Change& change) {
  const auto& entries = change.derived_tag_fields();
  const auto entry = std::ranges::find(entries, "", &v1::DerivedTagFields::space);
  return (entry == entries.end() ? v1::DerivedTagFields::default_instance() : *entry).fields();
}

}  // namespace lockstep::change_log
