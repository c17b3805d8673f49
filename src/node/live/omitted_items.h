#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "change_log/omission_state.h"
#include "lockstep/internal/change_log.pb.h"

namespace lockstep::node {

// The items of PendingItems.omitted_records and unverified_records. They are absent until a change
// shows that the export has omitted them for lack of a vector. Not thread-safe.
class OmittedItems {
 public:
  explicit OmittedItems(std::string space) : space_(std::move(space)) {}

  void SetBuildEpoch(uint64_t build_epoch) { build_epoch_ = build_epoch; }
  // The records of one item come in their order.
  void AddRecord(const internal::ChangeRecord& record, change_log::OmissionState state);
  // Takes each change after the export. Returns the changes that create its item, without a vector,
  // if `change` is the first to explain the omission. The caller applies them before `change`.
  std::vector<internal::ChangeRecord> RecordChange(const v1::Change& change);

  uint64_t GetSizeBytes() const { return size_bytes_; }

 private:
  struct Item {
    // A serialized ChangeRecords, which takes a fraction of the memory of a parsed one.
    std::string record_bytes;
    change_log::OmissionState state = change_log::OmissionState::kUnverified;
  };

  const std::string space_;
  absl::flat_hash_map<std::string, Item> items_;
  uint64_t build_epoch_ = 0;
  uint64_t size_bytes_ = 0;
};

}  // namespace lockstep::node
