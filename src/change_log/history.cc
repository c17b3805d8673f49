#include "change_log/history.h"

#include <algorithm>

namespace lockstep::change_log {
namespace {

uint64_t GetEndPosition(const internal::MergedFork& fork) {
  return fork.term_ends().empty() ? 0 : fork.term_ends().rbegin()->position();
}

}  // namespace

internal::LogPoint GetPoint(const internal::LogHistory& history, uint64_t position) {
  const auto next_term =
      std::ranges::upper_bound(history.term_starts(), position, {}, &internal::LogPoint::position);
  internal::LogPoint point;
  point.set_position(position);
  if (next_term != history.term_starts().begin()) point.set_term(std::prev(next_term)->term());
  return point;
}

uint64_t GetNextPosition(const internal::LogHistory& history, uint64_t position) {
  for (const internal::MergedFork& fork : history.merged_forks()) {
    if (fork.merge_position() > 0 && fork.merge_position() <= position) {
      position = std::max(position, GetEndPosition(fork));
    }
  }
  return position + 1;
}

bool ContainsPoint(const internal::LogHistory& history, const internal::LogPoint& point) {
  return point.position() == 0 || (point.position() <= history.end().position() &&
                                   GetPoint(history, point.position()).term() == point.term());
}

uint64_t FindCommonPosition(const internal::LogHistory& left, const internal::LogHistory& right) {
  uint64_t position = std::min(left.end().position(), right.end().position());
  // The first entry that differs starts a term in one of the logs.
  for (const auto& [history, other] : {std::pair(&left, &right), std::pair(&right, &left)}) {
    for (const internal::LogPoint& start : history->term_starts()) {
      if (!ContainsPoint(*other, start)) position = std::min(position, start.position() - 1);
    }
  }
  return position;
}

bool IsMergedPoint(const internal::LogHistory& history, const internal::LogPoint& point) {
  return std::ranges::any_of(history.merged_forks(), [&](const internal::MergedFork& fork) {
    return std::ranges::any_of(fork.term_ends(), [&](const internal::LogPoint& end) {
      return end.term() == point.term() && point.position() <= end.position();
    });
  });
}

bool IsReusedPosition(const internal::LogHistory& history, uint64_t position) {
  return std::ranges::any_of(history.merged_forks(), [&](const internal::MergedFork& fork) {
    return position > fork.base_position() && position <= GetEndPosition(fork);
  });
}

bool PrecedesMergedChanges(const internal::LogHistory& history, uint64_t position) {
  return std::ranges::any_of(history.merged_forks(), [&](const internal::MergedFork& fork) {
    return fork.has_export_position() && position > fork.export_position() &&
           position < fork.merge_position();
  });
}

}  // namespace lockstep::change_log
