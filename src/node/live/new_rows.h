#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "lockstep/internal/pending_items.pb.h"

namespace lockstep::node {

// The rows of PendingItems.new_row_ids. An update applies to such a row, unless a later write
// creates the item. Not thread-safe.
class NewRows {
 public:
  NewRows() = default;
  explicit NewRows(const internal::PendingItems& items)
      : ids_(items.new_row_ids().begin(), items.new_row_ids().end()),
        states_(ids_.size(), State::kExported),
        build_epoch_(items.build_epoch()) {}

  // Takes each change after the export. Returns whether it has created an item whose row has taken
  // earlier updates. Those did nothing when they were written, so the caller reverts them.
  bool RecordChange(uint64_t id, const v1::Change& change) {
    const auto found = std::ranges::lower_bound(ids_, id);
    if (found == ids_.end() || *found != id) return false;
    State& state = states_[found - ids_.begin()];
    if (change.has_put() || change.has_delete_() || change.update().create_if_absent()) {
      // In a later epoch, this version may have served the item and its updates. In an earlier
      // one, another version may have; PendingItems.uncreated_ids decides those creations.
      return std::exchange(state, State::kCreated) == State::kUpdated && change.has_update() &&
             change.epoch() == build_epoch_;
    }
    if (state == State::kExported && change.has_update()) state = State::kUpdated;
    return false;
  }

  uint64_t GetSizeBytes() const { return ids_.size() * (sizeof(uint64_t) + sizeof(State)); }

 private:
  enum class State : uint8_t { kExported, kUpdated, kCreated };

  std::vector<uint64_t> ids_;
  std::vector<State> states_;
  uint64_t build_epoch_ = 0;
};

}  // namespace lockstep::node
