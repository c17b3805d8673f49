// Deltas: what upserts have changed in a shard since its base segment was built.
//
// The blob of a delta is a segment file, a serialized DeltaTrailer, and the size of the segment
// file as a little-endian uint64.

#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/segment/segment.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::manifest {

struct ParsedDelta {
  // A prefix of the blob.
  std::span<const std::byte> segment_bytes;
  internal::DeltaTrailer trailer;
};

std::string SerializeDelta(std::string_view segment_bytes, const internal::DeltaTrailer& trailer);
// Does not open the segment. Fails with DATA_LOSS.
absl::StatusOr<ParsedDelta> ParseDelta(std::span<const std::byte> blob);

// A base segment or a delta.
struct ShardLayer {
  // Null for a layer that only deletes.
  const index::Segment* segment = nullptr;
  // Ascending.
  std::span<const uint64_t> deleted_ids;
};

// `layers` are consecutive layers of one shard, oldest first. Returns, for each, the ascending rows
// whose id a later layer has or deletes.
std::vector<std::vector<uint32_t>> FindDeadRows(std::span<const ShardLayer> layers);

std::vector<uint64_t> ListSortedIds(const index::Segment& segment);

// Both arguments and the result are ascending and unique.
std::vector<uint64_t> UniteIds(std::span<const uint64_t> left, std::span<const uint64_t> right);
std::vector<uint64_t> SubtractIds(std::span<const uint64_t> left, std::span<const uint64_t> right);

}  // namespace lockstep::manifest
