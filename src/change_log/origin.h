// The order of changes across the forks of a log. No I/O. See journal/merge-order.md.

#pragma once

#include <string_view>

#include "absl/functional/function_ref.h"
#include "change_log/entry.h"

namespace lockstep::change_log {

// False for a term of a release that recorded no origins.
bool HasTermTime(const internal::LogHistory& history, uint64_t term);

// Returns the origin of the entry at `position` of `history`, whose time is `time_ms`.
internal::Origin GetOrigin(const internal::LogHistory& history, uint64_t position, int64_t time_ms);

// Within one log, this is the order of positions. Across forks, a term that started later is later.
bool IsEarlier(const internal::Origin& left, const internal::Origin& right);

// Returns whether `history` has the entry of `origin`, or has merged it.
bool KnowsOrigin(const internal::LogHistory& history, const internal::Origin& origin);

// Return ChangeSpan.write_hash of a write, and of a message.
uint64_t ComputeWriteHash(std::string_view producer_id, uint64_t sequence, uint64_t digest);
uint64_t ComputeMessageHash(std::string_view producer_id);
// Returns ChangeRecord.producer_hash.
inline uint32_t ComputeProducerHash(std::string_view producer_id) {
  return static_cast<uint32_t>(ComputeMessageHash(producer_id));
}
// Returns ComputeProducerHash of the producer of a write or a message, or 0 if it has none.
inline uint32_t GetProducerHash(const internal::ChangeRecord& record) {
  return record.message_sequence() > 0 ? static_cast<uint32_t>(record.write_hash())
                                       : record.producer_hash();
}

// Visits the changes of `entry` in order, as a checkpoint records them. An error ends the visit.
absl::Status VisitRecords(const Entry& entry,
                          absl::FunctionRef<absl::Status(internal::ChangeRecord&)> visitor);

}  // namespace lockstep::change_log
