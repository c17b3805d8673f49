#pragma once

#include <cstdint>
#include <vector>

#include "change_log/history.h"

namespace lockstep::node {

// The log positions at which a node answers.
struct LogWindow {
  // The node has the states at both positions, and none between them.
  struct Gap {
    uint64_t start_position = 0;
    uint64_t end_position = 0;
  };

  // See FollowerStatus::CanAnswer.
  bool can_answer = false;
  // Only `end` and `term_starts` are set.
  internal::LogHistory history;
  uint64_t oldest_position = 0;
  std::vector<Gap> gaps;

  bool ContainsPoint(uint64_t position, uint64_t term) const {
    for (const Gap& gap : gaps) {
      if (gap.start_position < position && position < gap.end_position) return false;
    }
    return can_answer && position >= oldest_position && position <= history.end().position() &&
           change_log::GetPoint(history, position).term() == term;
  }
};

}  // namespace lockstep::node
