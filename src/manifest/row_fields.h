// Comparable digests of the vector, the tags and the attributes of a few stored rows.

#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"
#include "store/store.h"

namespace lockstep::manifest {

// Its value is a projection of the vector to 8 float32 values.
inline constexpr std::string_view kVectorField = "vector";

// By field: kVectorField, "tags" and "attribute NAME". The value of the last two is a hash, and a
// row without tags or without a value of the attribute lacks the entry.
using RowFields = std::map<std::string, std::string>;

struct RowLocation {
  uint64_t id = 0;
  uint32_t shard = 0;
};

// Returns the entries of `rows` that are in its first shards, in order of appearance, whose base
// segments have up to `max_row_count` rows together. The first shard is always included.
std::vector<RowLocation> SelectFirstShards(const internal::Manifest& manifest,
                                           std::span<const RowLocation> rows,
                                           uint64_t max_row_count);

// Returns the fields by id. Each of `rows` is unique and live in its shard. Reads the ids, tags and
// attributes of those shards.
absl::StatusOr<std::map<uint64_t, RowFields>> ReadRowFields(store::Store& store,
                                                            const internal::Manifest& manifest,
                                                            std::span<const RowLocation> rows,
                                                            bool includes_vectors);

// Returns whether `value` of `field` is `old_value` and not `new_value`. A vector only has to be
// much closer to the old one, because a second run of a model gives slightly different vectors.
bool IsOldValue(std::string_view field, std::string_view value, std::string_view old_value,
                std::string_view new_value);

}  // namespace lockstep::manifest
