// Comparisons of logs by their terms. One leader writes a term, and never publishes two entries at
// one position, so two logs that share a LogPoint are equal up to it. No I/O.

#pragma once

#include <cstdint>

#include "lockstep/internal/change_log.pb.h"

namespace lockstep::change_log {

// Requires that `position` is at most the end of `history`.
internal::LogPoint GetPoint(const internal::LogHistory& history, uint64_t position);

// Returns the position of the first entry after `position`, also if that entry is not yet written.
// Positions are consecutive, except that the log skips those of a longer fork that it has merged.
uint64_t GetNextPosition(const internal::LogHistory& history, uint64_t position);
inline uint64_t GetNextPosition(const internal::LogHistory& history) {
  return GetNextPosition(history, history.end().position());
}

// True for position 0.
bool ContainsPoint(const internal::LogHistory& history, const internal::LogPoint& point);

// Returns the last position at which both logs have the same entry.
uint64_t FindCommonPosition(const internal::LogHistory& left, const internal::LogHistory& right);

// Returns whether `point` is in a fork that `restore` has merged into `history`.
bool IsMergedPoint(const internal::LogHistory& history, const internal::LogPoint& point);

// Returns whether a process whose log ends at `point` holds an entry that `history` lacks and has
// not merged. `history` must not be older than `point`.
inline bool HoldsLostEntries(const internal::LogHistory& history, const internal::LogPoint& point) {
  return !ContainsPoint(history, point) && !IsMergedPoint(history, point);
}

// Returns whether a merged fork had another entry at `position`, which makes an export at that
// position ambiguous.
bool IsReusedPosition(const internal::LogHistory& history, uint64_t position);

// Returns whether a merge has appended changes after `position` that may be older than an export at
// that position, and would replace its values.
bool PrecedesMergedChanges(const internal::LogHistory& history, uint64_t position);

}  // namespace lockstep::change_log
