#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "absl/hash/hash.h"
#include "change_log/change_values.h"

namespace lockstep::change_log {

// The last position at which a put or an update gave each item vectors, which decides
// AddVector.if_unchanged_since. Not thread-safe.
class VectorPositions {
 public:
  // It will get the changes after `start_position`.
  explicit VectorPositions(uint64_t start_position) : start_position_(start_position) {}

  uint64_t GetStartPosition() const { return start_position_; }

  void RecordChange(uint64_t position, const v1::Change& change) {
    if (!change.has_put() && change.update().vectors().empty()) return;
    RecordPosition(absl::Hash<std::string>()(GetChangeId(change)), position);
  }

  // `earlier` has all changes from its start position to that of this object.
  void Merge(const VectorPositions& earlier) {
    for (const auto& [hash, position] : earlier.positions_) RecordPosition(hash, position);
    start_position_ = std::min(start_position_, earlier.start_position_);
  }

  // 0 if no recorded change gave the item vectors.
  uint64_t FindPosition(const std::string& id) const {
    const auto entry = positions_.find(absl::Hash<std::string>()(id));
    return entry == positions_.end() ? 0 : entry->second;
  }

 private:
  void RecordPosition(size_t hash, uint64_t position) {
    uint64_t& last_position = positions_[hash];
    last_position = std::max(last_position, position);
  }

  uint64_t start_position_;
  // By a 64-bit hash of the id. A collision can only refuse a change.
  absl::flat_hash_map<size_t, uint64_t> positions_;
};

}  // namespace lockstep::change_log
