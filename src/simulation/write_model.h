#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/time.h"
#include "lockstep/internal/change_log.pb.h"
#include "simulation/model_store.h"

namespace lockstep::simulation {

// The reference for the answers: what the one producer has sent, and which of its sequences the
// store has at each position. It takes no change from the log. Methods that check a promise return
// the violation, or an empty string.
class WriteModel {
 public:
  void RecordRequest(const v1::WriteRequest& request);
  // For each entry that reaches the store, also after a restore.
  std::string RecordStoredEntry(const internal::LogEntry& entry);
  std::string RecordAcknowledgement(uint64_t sequence, uint64_t position, TimePoint time);

  // Returns the last write at or before `position`; 0 for none.
  uint64_t GetSequence(uint64_t position) const;
  // Its positions are sequences.
  const ItemHistory& GetItems() const { return items_; }
  // Returns when the first write after `position` was acknowledged.
  std::optional<TimePoint> FindNextAcknowledgementTime(uint64_t position) const;
  uint64_t GetAcknowledgedPosition() const { return acknowledged_position_; }

 private:
  ItemHistory items_;
  // By position, for the entries that have a write.
  std::map<uint64_t, uint64_t> sequences_;
  // By sequence, from 1.
  std::vector<TimePoint> acknowledgement_times_;
  uint64_t acknowledged_position_ = 0;
};

}  // namespace lockstep::simulation
