#pragma once

#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/functional/function_ref.h"
#include "change_log/storage/log_reader.h"

namespace lockstep::change_log {

// The blocklist with the origin of each id's last change, also of the ids that were unblocked.
// Not thread-safe.
struct TakedownLedger {
  struct IdState {
    uint32_t origin_index = 0;
    bool is_blocked = false;
  };

  absl::btree_map<uint64_t, IdState> ids;
  absl::btree_map<std::string, IdState> string_ids;
  std::vector<internal::Origin> origins;

  // `origin` is that of the ids for which `takedown` has none.
  void ApplyTakedown(const internal::Takedown& takedown, const internal::Origin& origin);
  // Bounds the number of unblocked ids, and keeps those that were unblocked last.
  void EvictUnblockedIds();
  // Visits takedowns of a bounded size that give this ledger. An error ends the visit.
  absl::Status VisitTakedowns(
      absl::FunctionRef<absl::Status(const internal::Takedown&)> visitor) const;
};

// The ids of a checkpoint without origins get the origin of its last takedown.
absl::StatusOr<TakedownLedger> ReadTakedownLedger(const LogReader& reader);

}  // namespace lockstep::change_log
