#pragma once

#include <map>
#include <string>

#include "controller/core/snapshot.h"

namespace lockstep::controller {

// Since when conditions have held, by the leader's monotonic clock. A new leader starts every
// timer again, which can only delay an action. Not thread-safe.
class Observations {
 public:
  void RecordSnapshot(const internal::RoutingTable& table, const Reports& reports, TimePoint now);

  // Returns zero for a live node.
  Duration GetAbsence(const std::string& node_name, TimePoint now) const;
  // Returns how long ago the leader first saw a table with this number or a higher one.
  Duration GetTableAge(uint64_t table_number, TimePoint now) const;

 private:
  std::map<std::string, TimePoint> absent_since_;
  std::map<uint64_t, TimePoint> table_times_;
};

}  // namespace lockstep::controller
