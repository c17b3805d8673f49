// The methods of LogStore that find the newest objects without listing the older ones. See
// journal/log-end-search.md.

#include <algorithm>

#include "change_log/history.h"
#include "change_log/storage/concurrent_calls.h"
#include "change_log/storage/log_store.h"

namespace lockstep::change_log {
namespace {

// Beyond twice `max_gap_length`, each probe's distance exceeds the last one by this fraction of it,
// which finds a run of entries that is not far shorter than the gap before it.
constexpr uint64_t kSparseStepDivisor = 8;
constexpr uint64_t kMaxProbeDistance = uint64_t{1} << 32;
// On NFS, each probe of an absent key takes two round trips.
constexpr size_t kProbeTaskCount = 64;

}  // namespace

absl::StatusOr<std::vector<store::ObjectInfo>> LogStore::ListLastCheckpoints() const {
  const std::string full_prefix = prefix_ + std::string(kCheckpointPrefix);
  // The last checkpoint is at `low` or later, and at `high` or earlier.
  uint64_t low = 0;
  uint64_t high = UINT64_MAX;
  std::vector<store::ObjectInfo> objects;
  for (uint64_t start = 0;;) {
    LOCKSTEP_ASSIGN_OR_RETURN(auto page,
                              store_.ListPage(full_prefix, prefix_ + GetCheckpointKey(start)));
    if (page.empty()) {
      high = start;
    } else {
      objects = std::move(page);
      if (objects.size() != store::kPageKeyCount) break;
      const std::optional<uint64_t> position = ParsePosition(objects.back().key, full_prefix);
      if (!position || *position <= start) return ListObjects(kCheckpointPrefix);
      low = *position;
    }
    if (low >= high) break;
    start = low + std::min(low, (high - low) / 2);
  }
  for (store::ObjectInfo& object : objects) object.key.erase(0, prefix_.size());
  return objects;
}

absl::StatusOr<uint64_t> LogStore::FindLastEntryPosition(const internal::LogHistory& history,
                                                         uint64_t max_gap_length) const {
  const uint64_t end_position = history.end().position();
  // Without the end of `history`, gc may have left a gap of any length after it.
  if (store_.ScansAllKeys() && end_position > 0 &&
      ReadEntryDigest(end_position).value_or("") == history.end_digest()) {
    uint64_t last_position = 0;
    for (uint64_t first_position = GetNextPosition(history);; first_position = last_position + 1) {
      LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t position,
                                ProbeEntryPositions(first_position, max_gap_length));
      last_position = std::max(last_position, position);
      if (position < first_position + max_gap_length - 1) return last_position;
    }
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto positions, ListPositions(kEntryPrefix, end_position));
  return positions.empty() ? 0 : positions.back();
}

absl::StatusOr<uint64_t> LogStore::ProbeEntryPositions(uint64_t first_position,
                                                       uint64_t max_gap_length) const {
  std::vector<uint64_t> positions;
  for (uint64_t distance = 0; distance < kMaxProbeDistance;
       distance +=
       distance < 2 * max_gap_length ? 1 : std::max<uint64_t>(distance / kSparseStepDivisor, 1)) {
    positions.push_back(first_position + distance);
  }
  const auto probe_position = [&](size_t index) {
    absl::Status status = store_.GetObjectInfo(prefix_ + GetEntryKey(positions[index])).status();
    if (!absl::IsNotFound(status)) return status;
    positions[index] = 0;
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      CallConcurrently(scheduler_, positions.size(), probe_position, kProbeTaskCount));
  return std::ranges::max(positions);
}

}  // namespace lockstep::change_log
