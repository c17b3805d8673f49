#include "controller/core/observations.h"

#include <algorithm>

#include "controller/core/membership.h"

namespace lockstep::controller {
namespace {

// Longer than any timeout that is compared with a table's age.
constexpr Duration kTableTimeRetention = std::chrono::minutes(2);

}  // namespace

void Observations::RecordSnapshot(const internal::RoutingTable& table, const Reports& reports,
                                  TimePoint now) {
  // After a wide outage the nodes return one by one, and the first must not receive the replicas of
  // the others.
  const bool node_returned = std::ranges::any_of(absent_since_, [&](const auto& entry) {
    return FindLiveReport(reports, entry.first) != nullptr;
  });
  if (node_returned && IsFrozen(table)) absent_since_.clear();
  std::map<std::string, TimePoint> absent_since;
  for (const internal::NodeEntry& node : table.nodes()) {
    if (FindLiveReport(reports, node.name()) != nullptr) continue;
    absent_since[node.name()] = now - GetAbsence(node.name(), now);
  }
  absent_since_ = std::move(absent_since);

  table_times_.try_emplace(table.number(), now);
  while (table_times_.size() > 1 &&
         now - std::next(table_times_.begin())->second > kTableTimeRetention) {
    table_times_.erase(table_times_.begin());
  }
}

Duration Observations::GetAbsence(const std::string& node_name, TimePoint now) const {
  const auto position = absent_since_.find(node_name);
  return position == absent_since_.end() ? Duration::zero() : now - position->second;
}

Duration Observations::GetTableAge(uint64_t table_number, TimePoint now) const {
  const auto position = table_times_.lower_bound(table_number);
  return position == table_times_.end() ? Duration::zero() : now - position->second;
}

}  // namespace lockstep::controller
