#include "node/live/deleted_items.h"

#include <algorithm>
#include <string>

#include "absl/container/flat_hash_map.h"
#include "change_log/change_values.h"
#include "common/memory_headroom.h"

namespace lockstep::node {
namespace {

// An item's last deletion.
struct Deletion {
  uint64_t position = 0;
  // The second pass has omitted a change, and has not yet reached one that replaces it.
  bool is_awaited = false;
};
using DeletionsById = absl::flat_hash_map<std::string, Deletion>;

absl::StatusOr<DeletionsById> FindDeletions(const ReplayFunction& replay, uint64_t start,
                                            const std::stop_token& stop_token) {
  DeletionsById deletions;
  const auto record_deletion = [&](uint64_t position, int64_t,
                                   const v1::Change& change) -> absl::Status {
    if (stop_token.stop_requested()) return absl::CancelledError("the node is stopping");
    if (!change.has_delete_()) return absl::OkStatus();
    const size_t old_capacity = deletions.capacity();
    Deletion& deletion = deletions[change_log::GetChangeId(change)];
    deletion.position = std::max(deletion.position, position);
    if (deletions.capacity() == old_capacity) return absl::OkStatus();
    // The table's next growth doubles it.
    return CheckMemoryHeadroom(2 * deletions.capacity() * sizeof(DeletionsById::value_type));
  };
  LOCKSTEP_RETURN_IF_ERROR(replay(start, record_deletion).status());
  return deletions;
}

}  // namespace

absl::StatusOr<change_log::ReplayResult> ReplayWithoutDeletedItems(
    const ReplayFunction& replay, uint64_t position, const change_log::ChangeVisitor& visitor,
    const std::stop_token& stop_token) {
  LOCKSTEP_ASSIGN_OR_RETURN(DeletionsById deletions, FindDeletions(replay, position, stop_token));
  const auto visit_change = [&](uint64_t change_position, int64_t time_ms,
                                const v1::Change& change) -> absl::Status {
    if (const auto found = deletions.find(change_log::GetChangeId(change));
        found != deletions.end()) {
      Deletion& deletion = found->second;
      if (change_position < deletion.position) {
        deletion.is_awaited = true;
        return absl::OkStatus();
      }
      // A new checkpoint may have replaced the deletion by a later put.
      if (change.has_delete_() || change.has_put()) deletion.is_awaited = false;
    }
    return visitor(change_position, time_ms, change);
  };
  LOCKSTEP_ASSIGN_OR_RETURN(change_log::ReplayResult result, replay(position, visit_change));
  if (std::ranges::any_of(deletions, [](const auto& entry) { return entry.second.is_awaited; }))
    return absl::UnavailableError("the second pass over the log lacks a deletion of the first");
  return result;
}

}  // namespace lockstep::node
