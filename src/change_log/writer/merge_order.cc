#include "change_log/writer/merge_order.h"

#include <algorithm>
#include <limits>

#include "change_log/change_values.h"
#include "change_log/history.h"
#include "change_log/merge_condition.h"
#include "change_log/origin.h"

namespace lockstep::change_log {

MergeOrder::MergeOrder(const internal::LogHistory& history, uint64_t base_position)
    : history_(history) {
  int64_t time_ms = 0;
  for (const internal::LogPoint& start : history.term_starts()) {
    // A term without a TermTime is later than the fork if it follows the base.
    const int64_t default_time_ms =
        start.position() > base_position ? std::numeric_limits<int64_t>::max() : 0;
    time_ms =
        std::max(time_ms, GetOrigin(history, start.position(), default_time_ms).order_time_ms());
    term_starts_.emplace_back(time_ms, start.position());
  }
}

uint64_t MergeOrder::FindPosition(const internal::Origin& origin) const {
  if (origin.position() <= history_.end().position() &&
      GetPoint(history_, origin.position()).term() == origin.term()) {
    return origin.position();
  }
  const auto later = std::ranges::upper_bound(term_starts_, origin.order_time_ms(), {},
                                              &std::pair<int64_t, uint64_t>::first);
  return later == term_starts_.end() ? GetNextPosition(history_) : later->second;
}

void MergeOrder::SetConditions(const Records& base_records, Records& records) const {
  v1::MergeCondition existence;
  const auto record_existence = [&](const v1::Change& change, uint64_t position) {
    if (!MayCreateItem(change) && !change.has_delete_()) return false;
    existence.set_creation_position(change.has_delete_() ? 0 : position);
    existence.set_deletion_position(change.has_delete_() ? position : 0);
    return true;
  };
  for (const internal::ChangeRecord& record : base_records) {
    record_existence(record.change(), GetOrderPosition(record.position(), record.change()));
  }
  // The changes apply to the item's current state. Only an update that creates the item keeps that
  // state, and so lets an earlier update take effect that had found no item.
  const bool has_creating_update = std::ranges::any_of(
      records, [](const auto& record) { return record.change().update().create_if_absent(); });
  for (internal::ChangeRecord& record : records) {
    v1::Change& change = *record.mutable_change();
    const uint64_t position = FindPosition(record.origin());
    v1::MergeCondition& condition = *change.mutable_merge_condition();
    if (!record_existence(change, position) && has_creating_update) {
      condition = existence;
      condition.set_requires_item(true);
    }
    condition.set_order_position(position);
  }
}

}  // namespace lockstep::change_log
