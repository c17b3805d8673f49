#include "node/core/warm_gate.h"

#include <algorithm>

#include "common/median.h"

namespace lockstep::node {

void WarmGate::AddRound(const WarmRound& round) {
  if (rounds_.size() == kWindowRoundCount) rounds_.erase(rounds_.begin());
  rounds_.push_back(round);
}

bool WarmGate::IsWarm() const {
  return rounds_.size() == kWindowRoundCount && GetScanRatio() <= kMaxCostRatio &&
         std::ranges::none_of(rounds_, &WarmRound::had_page_fault);
}

double WarmGate::GetScanRatio() const {
  std::vector<double> scan_costs(rounds_.size());
  std::ranges::transform(rounds_, scan_costs.begin(), &WarmRound::scan_cost);
  // Interference only adds time, so a comparison with the minimum can delay a pass but not cause
  // one.
  return ComputeMedian(std::move(scan_costs)) /
         std::ranges::min(rounds_, {}, &WarmRound::warm_scan_cost).warm_scan_cost;
}

}  // namespace lockstep::node
