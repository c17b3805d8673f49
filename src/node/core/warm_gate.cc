#include "node/core/warm_gate.h"

#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "common/median.h"

namespace lockstep::node {
namespace {

using Rounds = std::span<const WarmRound>;

Rounds GetLastWindow(Rounds rounds) {
  return rounds.last(std::min(rounds.size(), WarmGate::kWindowRoundCount));
}

template <typename Projection>
double ComputeRoundMedian(Rounds rounds, Projection projection) {
  std::vector<double> values(rounds.size());
  std::ranges::transform(rounds, values.begin(), projection);
  return ComputeMedian(std::move(values));
}

bool HasStoppedFalling(Rounds rounds) {
  const size_t half = rounds.size() / 2;
  return ComputeRoundMedian(rounds.first(half), &WarmRound::search_cost) <=
         WarmGate::kMaxCostRatio * ComputeRoundMedian(rounds.last(half), &WarmRound::search_cost);
}

}  // namespace

void WarmGate::AddRound(const WarmRound& round) {
  if (rounds_.size() == kSettlingRoundCount) rounds_.erase(rounds_.begin());
  rounds_.push_back(round);
}

bool WarmGate::IsWarm() const {
  if (rounds_.size() < kWindowRoundCount || GetScanRatio() > kMaxCostRatio ||
      std::ranges::any_of(GetLastWindow(rounds_), &WarmRound::had_page_fault)) {
    return false;
  }
  const std::optional<double> serving_ratio = GetServingRatio();
  if (serving_ratio && *serving_ratio <= kMaxCostRatio) return true;
  const size_t round_count = serving_ratio ? kSettlingRoundCount : 2 * kWindowRoundCount;
  return rounds_.size() >= round_count && HasStoppedFalling(Rounds(rounds_).last(round_count));
}

double WarmGate::GetScanRatio() const {
  // Interference only adds time, so a comparison with the minimum can delay a pass but not cause
  // one.
  const Rounds window = GetLastWindow(rounds_);
  return ComputeRoundMedian(window, &WarmRound::scan_cost) /
         std::ranges::min(window, {}, &WarmRound::warm_scan_cost).warm_scan_cost;
}

std::optional<double> WarmGate::GetServingRatio() const {
  const Rounds window = GetLastWindow(rounds_);
  if (!std::ranges::all_of(window, [](const WarmRound& round) {
        return round.serving_search_cost.value_or(0) > 0;
      })) {
    return std::nullopt;
  }
  return ComputeRoundMedian(window, [](const WarmRound& round) {
    return round.search_cost / *round.serving_search_cost;
  });
}

std::string WarmGate::DescribeRatios() const {
  std::string text = fmt::format("the reference scan costs {:.2f}x its warm cost", GetScanRatio());
  if (const std::optional<double> ratio = GetServingRatio()) {
    text += fmt::format(", and sample queries cost {:.2f}x those of a serving replica", *ratio);
  }
  return text;
}

}  // namespace lockstep::node
