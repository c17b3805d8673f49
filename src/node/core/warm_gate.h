#pragma once

#include <optional>
#include <string>
#include <vector>

namespace lockstep::node {

// One round of measurements, taken back to back on one thread, in CPU seconds.
struct WarmRound {
  // Per scanned row, of a batch of sample queries on the replica.
  double search_cost = 0;
  // The same on a serving replica of like schema and size, if the node has one.
  std::optional<double> serving_search_cost;
  // The reference scan, over the replica's memory and over memory that is known to be warm.
  double scan_cost = 0;
  double warm_scan_cost = 0;
  // A page of the replica was not mapped. CPU time does not show the wait for a page from disk.
  bool had_page_fault = false;
};

// Decides from successive rounds whether a replica is warm. Two conditions must hold:
//  1. The reference scan costs at most kMaxCostRatio times as much on the replica as on warm
//  memory.
//     Both do identical work whatever the index holds, so a cold plateau fails this.
//  2. Sample queries cost at most kMaxCostRatio times as much as on the serving replica, or their
//     cost has stopped falling. A version may always cost more per row (other data, another recall
//     target); the capacity gate checks that. See journal/warm-gate.md.
//
// No I/O, no clock. Not thread-safe.
class WarmGate {
 public:
  static constexpr double kMaxCostRatio = 1.2;
  static constexpr size_t kWindowRoundCount = 4;
  // The rounds that a replica gets to approach the serving replica's cost.
  static constexpr size_t kSettlingRoundCount = 16;

  void AddRound(const WarmRound& round);
  bool IsWarm() const;

  // Over the latest rounds. At least one round must have been recorded.
  double GetScanRatio() const;
  std::optional<double> GetServingRatio() const;
  std::string DescribeRatios() const;

 private:
  // The newest kSettlingRoundCount rounds, oldest first.
  std::vector<WarmRound> rounds_;
};

}  // namespace lockstep::node
