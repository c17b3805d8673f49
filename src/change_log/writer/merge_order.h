#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "change_log/writer/item_pairs.h"

namespace lockstep::change_log {

// Orders the changes of a merge among the positions of the log, and thus among its exports. No I/O.
class MergeOrder {
 public:
  // `history` must outlive this object. The fork shares it up to `base_position`.
  MergeOrder(const internal::LogHistory& history, uint64_t base_position);

  // Returns MergeCondition.order_position of a change.
  uint64_t FindPosition(const internal::Origin& origin) const;
  // Gives each of the merged `records` of one item its MergeCondition. `base_records` are the
  // item's changes up to the base.
  void SetConditions(const Records& base_records, Records& records) const;

 private:
  const internal::LogHistory& history_;
  // The start time and the first position of each term, ascending in both.
  std::vector<std::pair<int64_t, uint64_t>> term_starts_;
};

}  // namespace lockstep::change_log
