// Compares an item with the digests of replaced values in an upsert log of release 0.3.0.

#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "builder/segment/row_metadata.h"
#include "lockstep/internal/legacy.pb.h"

namespace lockstep::migration {

using VectorProjection = std::array<double, 8>;

struct ItemDigests {
  VectorProjection projection{};
  // By UpsertLog.OldValues.field. A missing value has no entry.
  std::map<std::string, uint32_t> attribute_hashes;
  // The sum of the hashes of the tags, by the hash of their field.
  std::map<uint32_t, uint32_t> tag_sums;
};

ItemDigests ComputeItemDigests(const builder::RowMetadata& metadata, size_t row,
                               std::span<const float> vector);

// Returns whether HasOldValue accepts every index of `values.ids`.
bool IsComparable(const legacy::UpsertLog::OldValues& values);

// Returns whether `item` has the value that an upsert replaced in `values.ids(index)`.
bool HasOldValue(const ItemDigests& item, const legacy::UpsertLog::OldValues& values, int index);

}  // namespace lockstep::migration
