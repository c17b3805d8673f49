#pragma once

#include <cstddef>
#include <vector>

namespace lockstep::node {

// One round of measurements, taken back to back on one thread.
struct WarmRound {
  // CPU seconds of the reference scan, over the replica's memory and over memory that is warm.
  double scan_cost = 0;
  double warm_scan_cost = 0;
  // A page of the replica was not mapped. CPU time does not show the wait for a page from disk.
  bool had_page_fault = false;
};

// A replica is warm once the reference scan costs at most kMaxCostRatio times as much on it as on
// warm memory, without a page fault. Both scans do identical work whatever the index holds, so a
// cold plateau fails. The cost of its searches is a matter for the CostMonitor. See
// journal/warm-gate.md.
//
// No I/O, no clock. Not thread-safe.
class WarmGate {
 public:
  static constexpr double kMaxCostRatio = 1.2;
  static constexpr size_t kWindowRoundCount = 4;

  void AddRound(const WarmRound& round);
  bool IsWarm() const;
  // Over the latest rounds. At least one round must have been recorded.
  double GetScanRatio() const;

 private:
  // The newest kWindowRoundCount rounds, oldest first.
  std::vector<WarmRound> rounds_;
};

}  // namespace lockstep::node
