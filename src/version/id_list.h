// Operations on lists of item ids.

#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "common/status.h"
#include "store/store.h"

namespace lockstep::version {

struct IdPosition {
  uint64_t id = 0;
  uint32_t position = 0;

  auto operator<=>(const IdPosition&) const = default;
};

// Pairs each id with its index in `ids`, in ascending order.
std::vector<IdPosition> SortIds(std::span<const uint64_t> ids);

// Returns the indexes of the up to `count` ids with the lowest sampling hashes, in that order. Two
// lists with many common ids have similar samples, whatever their order.
std::vector<uint32_t> SelectSample(std::span<const uint64_t> ids, size_t count);

// Returns the ids of a shard's segment, ascending.
absl::StatusOr<std::vector<uint64_t>> ReadSegmentIds(store::Store& store,
                                                     const internal::SegmentReference& segment);

struct RowLocation {
  uint16_t shard = 0;
};

using RowLocations = std::vector<std::optional<RowLocation>>;

struct StoredId {
  uint64_t id = 0;
  // index::StringIdDigest::check, or 0 in a version with integer ids.
  uint64_t check = 0;
  std::optional<RowLocation> location;

  bool operator<(const StoredId& other) const { return id < other.id; }
};

// Returns the ids of `shard` whose index::GetStringHash is one of `hashes`.
absl::StatusOr<std::vector<StoredId>> FindStoredIds(store::Store& store,
                                                    const internal::Manifest& manifest,
                                                    uint32_t shard,
                                                    const absl::flat_hash_set<uint64_t>& hashes);

// Returns the location of each of the unique `ids`.
absl::StatusOr<RowLocations> LocateRows(store::Store& store, const internal::Manifest& manifest,
                                        std::span<const uint64_t> ids);

}  // namespace lockstep::version
