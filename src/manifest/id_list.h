// Operations on lists of item ids.

#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "common/status.h"
#include "store/store.h"

namespace lockstep::manifest {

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

// Reads a blob of `id_count` little-endian uint64 values.
absl::StatusOr<std::vector<uint64_t>> ReadIds(store::Store& store,
                                              const internal::BlobReference& blob,
                                              uint64_t id_count);

// Returns the ids of a shard's base segment, ascending.
absl::StatusOr<std::vector<uint64_t>> ReadSegmentIds(store::Store& store,
                                                     const internal::SegmentReference& segment);

// Returns some of the ascending ids, in their order.
using IdSelector = std::function<std::vector<uint64_t>(std::span<const uint64_t>)>;

// Returns the live ids of a shard that `select_ids` keeps, ascending.
absl::StatusOr<std::vector<uint64_t>> SelectLiveIds(store::Store& store,
                                                    const internal::SegmentReference& segment,
                                                    const IdSelector& select_ids);

// Returns, for each of the unique `ids`, the shard of `manifest` in which it is live.
absl::StatusOr<std::vector<std::optional<uint16_t>>> FindShards(store::Store& store,
                                                                const internal::Manifest& manifest,
                                                                std::span<const uint64_t> ids);

}  // namespace lockstep::manifest
