#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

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

  // The fields that the earlier version derives in another space, and that are ordinary now.
  std::span<const std::string> GetUnderivedFields() const { return underived_fields_; }
  // Returns an update that gives those fields the tags that `change` has with its vector of that
  // space. Returns nothing without such fields or such a vector.
  std::optional<v1::Change> SelectVectorTags(const v1::Change& change) const;

 private:
  bool HasTagField(std::string_view field) const {
    return adds_all_tags_ || tag_fields_.contains(field);
  }

  std::set<std::string> attributes_;
  bool adds_all_tags_ = false;
  std::set<std::string, std::less<>> tag_fields_;
  std::string earlier_space_;
  std::vector<std::string> underived_fields_;
};

}  // namespace lockstep::builder
