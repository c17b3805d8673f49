// Digests of the parts of a row's tags that change independently of each other. Such a field is
// all tags NAME=VALUE of one name, all tags without a name, or one tag without a name.

#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "common/status.h"
#include "manifest/id_list.h"
#include "store/store.h"

namespace lockstep::manifest {

// Part of the format of upsert logs.
struct TagFieldDigest {
  // Odd for a field that is one tag.
  uint32_t name = 0;
  // 0 if the row has no such tag.
  uint32_t value = 0;

  auto operator<=>(const TagFieldDigest&) const = default;
};

// The fields that one row has, ascending.
using TagDigests = std::vector<TagFieldDigest>;

// Returns one element per location, which is empty for a missing one. Reads the ids, tags and
// attributes of each layer that has one of the rows.
absl::StatusOr<std::vector<TagDigests>> ReadTagDigests(store::Store& store,
                                                       const internal::Manifest& manifest,
                                                       const RowLocations& locations);

bool HasTagField(const TagDigests& digests, TagFieldDigest field);

// Returns the old state of each field that has changed. That one tag without a name was absent is
// no such state, because a newer tag may take its place.
std::vector<TagFieldDigest> ListReplacedTagFields(const TagDigests& old_digests,
                                                  const TagDigests& new_digests);

}  // namespace lockstep::manifest
