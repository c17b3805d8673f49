// The changes of the log by item, in bounded memory.

#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "change_log/entry.h"
#include "common/status.h"
#include "lockstep/internal/manifest.pb.h"

namespace lockstep::validation {

// Visits the changes after `position`, like change_log::LogWriter::ReplayChanges.
using LogReplayer = std::function<absl::StatusOr<change_log::ReplayResult>(
    uint64_t position, const change_log::ChangeVisitor& visitor)>;

// About 200,000 items.
inline constexpr size_t kMaxWrittenItemBytes = 64 << 20;

// Returns null if `change` gives no vector in `space`.
const v1::ItemVector* FindVector(const v1::Change& change, const std::string& space);
// Returns whether `change` replaces or removes the item's vector in `space`.
bool ChangesVector(const v1::Change& change, const std::string& space);

struct WrittenItem {
  internal::ChangeRecords ParseRecords() const;

  // A serialized ChangeRecords without the values of vectors.
  std::string record_bytes;
  // Of the last change for which ChangesVector holds in the reference's space; 0 for none.
  uint64_t vector_position = 0;
  // What that change left. Empty for no vector, and for an id that is not required.
  std::vector<float> vector;
};

// Holds the written items with required ids, and a uniform sample of all written items. The sample
// is complete unless that would take over `max_size_bytes`.
class WrittenItems {
 public:
  // Both manifests outlive this object.
  WrittenItems(const internal::Manifest& reference, const internal::Manifest& candidate,
               absl::flat_hash_set<uint64_t> required_ids, size_t max_size_bytes)
      : reference_(reference),
        candidate_(candidate),
        required_ids_(std::move(required_ids)),
        max_size_bytes_(max_size_bytes) {}

  // Adds the changes after `position`.
  absl::Status ReadLog(const LogReplayer& replay_log, uint64_t position);

  const absl::flat_hash_map<uint64_t, WrittenItem>& GetItems() const { return items_; }
  // The sample has the written items whose sampling hash is at most this.
  uint64_t GetHashLimit() const { return std::numeric_limits<uint64_t>::max() >> halving_count_; }
  // The number of items that one item of the sample stands for.
  double GetSampleWeight() const { return static_cast<double>(uint64_t{1} << halving_count_); }
  // Returns GetSampleWeight, or 0 if the sample cannot have `id`.
  double GetItemWeight(uint64_t id) const;

 private:
  void AddChange(uint64_t position, const v1::Change& change);
  void HalveSample();

  const internal::Manifest& reference_;
  const internal::Manifest& candidate_;
  const absl::flat_hash_set<uint64_t> required_ids_;
  const size_t max_size_bytes_;
  absl::flat_hash_map<uint64_t, WrittenItem> items_;
  // Of the items whose ids are not required.
  size_t size_bytes_ = 0;
  int halving_count_ = 0;
};

}  // namespace lockstep::validation
