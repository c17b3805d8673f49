#pragma once

#include <set>
#include <string>

#include "lockstep/internal/manifest.pb.h"
#include "lockstep/v1/write.pb.h"

namespace lockstep::builder {

// The attributes and tag fields that a version has and an earlier one lacks. For an item that the
// version takes from a row of the earlier one, only the log has their values.
class AddedColumns {
 public:
  // None if `earlier` is null.
  AddedColumns(const internal::Manifest& manifest, const internal::Manifest* earlier);

  bool IsEmpty() const { return attributes_.empty() && !adds_all_tags_ && tag_fields_.empty(); }
  // Returns an update that has the effect of `change` on these columns only.
  v1::Change SelectFields(const v1::Change& change) const;

 private:
  bool HasTagField(std::string_view field) const {
    return adds_all_tags_ || tag_fields_.contains(field);
  }

  std::set<std::string> attributes_;
  bool adds_all_tags_ = false;
  std::set<std::string, std::less<>> tag_fields_;
};

}  // namespace lockstep::builder
