#include "index/ivf/planning/list_priorities.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>

#include "index/ivf/planning/normal_tail.h"
#include "index/kernels/lanes.h"

namespace lockstep::index {
namespace {

// Without a threshold, lists are ordered by their mean score plus this many standard deviations.
constexpr float kOptimism = 2.5F;
constexpr float kMaxPriority = 1e37F;
constexpr float kScannedPriority = -2 * kMaxPriority;
// The natural logarithm of the factor by which a selection may miss its goal.
constexpr float kGoalTolerance = 0.1F;
constexpr int kMaxStepCount = 24;

constexpr Integers kBandBits = {1 << 0,  1 << 1,  1 << 2,  1 << 3, 1 << 4,  1 << 5,
                                1 << 6,  1 << 7,  1 << 8,  1 << 9, 1 << 10, 1 << 11,
                                1 << 12, 1 << 13, 1 << 14, 1 << 15};

// Returns the base-2 logarithm of the fraction of each list's rows that reach its threshold.
[[gnu::always_inline]] inline Floats ComputeLogDensities(const CellScores& scores,
                                                         const Floats& thresholds) {
  return ComputeLogProbability(ClampLanes((scores.mean - thresholds) * scores.inverse_deviation,
                                          -kMaxDistance, kMaxDistance));
}

float ApproximateLog2(float value) {
  return (static_cast<float>(std::bit_cast<int32_t>(value)) - kBitsOfOne) * 0x1p-23F;
}

}  // namespace

void ListPriorities::RateLists(const IvfQuantizer& quantizer, std::span<const CellScores> cells,
                               std::span<const uint16_t> scanned_bands,
                               std::optional<float> threshold) {
  const IvfModel& model = quantizer.GetModel();
  count_ = cells.size();
  lists_.resize(std::max(lists_.size(), count_));
  CallVectorized(instruction_set_, [&, lists = lists_.data()] {
    const Floats norms = LoadFloats(model.bands.typical_norms.data());
    const Floats head_norms = norms < quantizer.GetHeadNorm() ? norms : quantizer.GetHeadNorm();
    const float inverse_probe_cost = 1 / quantizer.GetProbeCost();
    const bool has_threshold = threshold.has_value();
    const Floats thresholds = threshold.value_or(0) / norms;
    Floats scanned_hits = 0;
    Floats unscanned_hits = 0;
    Floats unscanned_rows = 0;
    Floats min_priority = kMaxPriority;
    Floats max_priority = -kMaxPriority;
    for (size_t i = 0; i < cells.size(); ++i) {
      const CellScores scores = cells[i];
      const Floats rows =
          quantizer.GetCellTable().GetCell(scores.cell).GetListFractions() * scores.weight;
      Floats priorities;
      Floats hits = rows;
      if (has_threshold) {
        priorities = ComputeLogDensities(scores, thresholds);
        hits *= ApproximateProbability(priorities);
        const float cell_density = SumLanes(hits) * inverse_probe_cost / scores.weight;
        const float limit = scanned_bands[scores.cell] == 0 && cell_density < 1
                                ? ApproximateLog2(cell_density)
                                : kMaxPriority;
        priorities = priorities < limit ? priorities : limit;
      } else {
        priorities = ClampLanes(head_norms * (scores.mean + kOptimism / scores.inverse_deviation),
                                -kMaxPriority, kMaxPriority);
      }
      const Integers is_open = (kBandBits & scanned_bands[scores.cell]) == 0 && rows > 0;
      scanned_hits = is_open ? scanned_hits : scanned_hits + hits;
      unscanned_hits = is_open ? unscanned_hits + hits : unscanned_hits;
      unscanned_rows = is_open ? unscanned_rows + rows : unscanned_rows;
      min_priority = (is_open & (priorities < min_priority)) ? priorities : min_priority;
      max_priority = (is_open & (priorities > max_priority)) ? priorities : max_priority;
      StoreFloats(is_open ? priorities : kScannedPriority, lists[i].priorities.data());
      StoreFloats(rows, lists[i].rows.data());
      StoreFloats(is_open ? hits : 0, lists[i].hits.data());
    }
    scanned_hits_ = SumLanes(scanned_hits);
    unscanned_hits_ = SumLanes(unscanned_hits);
    unscanned_rows_ = SumLanes(unscanned_rows);
    min_priority_ = __builtin_reduce_min(min_priority);
    max_priority_ = __builtin_reduce_max(max_priority);
  });
}

float ListPriorities::PredictHits(const IvfQuantizer& quantizer, std::span<const CellLists> cells,
                                  float threshold) const {
  return CallVectorized(instruction_set_, [&] {
    const Floats thresholds =
        threshold / LoadFloats(quantizer.GetModel().bands.typical_norms.data());
    Floats sums = 0;
    for (const auto& [scores, bands] : cells) {
      const Floats hits = quantizer.GetCellTable().GetCell(scores.cell).GetListFractions() *
                          ApproximateProbability(ComputeLogDensities(scores, thresholds));
      sums = (kBandBits & static_cast<int32_t>(bands)) != 0 ? sums + hits : sums;
    }
    return SumLanes(sums);
  });
}

// The logarithms of the rows and of the missed hits are nearly linear in the priority, so
// interpolation needs half the passes of a bisection.
float ListPriorities::FindMinPriority(float max_rows, float max_missed_hits) const {
  constexpr float kInfinity = std::numeric_limits<float>::infinity();
  return CallVectorized(instruction_set_, [&] {
    // The excess is the logarithm of the factor by which a selection exceeds its goal. It is
    // positive at `low`, and negative above `high`.
    float low = min_priority_;
    float high = max_priority_;
    float low_excess = kInfinity;
    float high_excess = -kInfinity;
    float low_rows = unscanned_rows_;
    float high_rows = 0;
    for (int step = 0; step < kMaxStepCount && low < high && low_rows > 1.05F * high_rows; ++step) {
      const bool can_interpolate = low_excess < 8 && high_excess > -8;
      const float fraction = can_interpolate
                                 ? std::clamp(low_excess / (low_excess - high_excess), 0.15F, 0.85F)
                                 : 0.5F;
      const float middle = low + fraction * (high - low);
      Floats row_sums = 0;
      Floats missed_sums = 0;
      for (const Lists& lists : std::span(lists_).first(count_)) {
        const Integers is_selected = LoadFloats(lists.priorities.data()) >= middle;
        row_sums = is_selected ? row_sums + LoadFloats(lists.rows.data()) : row_sums;
        missed_sums = is_selected ? missed_sums : missed_sums + LoadFloats(lists.hits.data());
      }
      const float rows = SumLanes(row_sums);
      const float excess =
          std::log(std::max(rows / max_rows, max_missed_hits / (SumLanes(missed_sums) + 1e-37F)));
      if (std::abs(excess) < kGoalTolerance) return middle;
      // A step that moves no list is near a long list, which no priority divides.
      const bool is_stalled =
          rows == (excess > 0 ? low_rows : high_rows) && high_rows > 0 && step >= 8;
      (excess > 0 ? low : high) = middle;
      (excess > 0 ? low_excess : high_excess) = excess;
      (excess > 0 ? low_rows : high_rows) = rows;
      if (is_stalled && low_rows < 2 * max_rows) break;
    }
    return low;
  });
}

const ListPriorities::Selection& ListPriorities::SelectLists(float max_rows,
                                                             float max_missed_hits) {
  const float min_priority = FindMinPriority(max_rows, max_missed_hits);
  selection_.cells.resize(count_);
  CallVectorized(instruction_set_, [&, lists = lists_.data(), cells = selection_.cells.data(),
                                    count = count_] {
    Floats rows = 0;
    Floats missed_hits = 0;
    size_t selected_count = 0;
    for (uint32_t i = 0; i < count; ++i) {
      const Integers is_selected = LoadFloats(lists[i].priorities.data()) >= min_priority;
      rows = is_selected ? rows + LoadFloats(lists[i].rows.data()) : rows;
      missed_hits = is_selected ? missed_hits : missed_hits + LoadFloats(lists[i].hits.data());
      const uint32_t bands = GetLaneBits(is_selected);
      cells[selected_count] = {i, bands};
      selected_count += bands != 0 ? 1 : 0;
    }
    selection_.cells.resize(selected_count);
    selection_.rows = SumLanes(rows);
    selection_.missed_hits = SumLanes(missed_hits);
  });
  return selection_;
}

}  // namespace lockstep::index
