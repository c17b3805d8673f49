// Finds the items that the string ids of a refresh name, although different strings can have one
// hash. It reads no segment: each has a blob with a second hash of its strings.

#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "common/status.h"
#include "index/segment/segment.h"
#include "lockstep/internal/manifest.pb.h"
#include "store/store.h"
#include "version/id_list.h"

namespace lockstep::builder {

// Returns the content of SegmentReference.id_checks for a segment with string ids.
std::vector<uint64_t> ComputeIdChecks(const index::Segment& segment);

struct ResolvedIds {
  // By string. Equal strings have equal ids, and a string that is not in the base has an id that no
  // other string of the base or of the input has.
  std::vector<uint64_t> ids;
  // Includes those of `ids` that are in the base.
  absl::flat_hash_map<uint64_t, std::optional<version::RowLocation>> base_locations;
};

// `base` has string ids.
absl::StatusOr<ResolvedIds> ResolveStringIds(store::Store& store, const internal::Manifest& base,
                                             std::span<const std::string_view> string_ids);

// Fails with INVALID_ARGUMENT if two strings with one hash are in different shards. One shard
// applies the writes of all strings with that hash.
absl::Status CheckCollidingIdsShareShard(store::Store& store, const internal::Manifest& manifest);

}  // namespace lockstep::builder
