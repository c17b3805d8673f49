#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "index/ivf/format1/plan.h"
#include "index/ivf/format1/quantizer.h"
#include "index/kernels/instruction_set.h"

namespace lockstep::index::format1 {

// Predicts where one query's hits are. The scores in each list are modelled as a bell curve, so a
// score threshold gives each list a hit density: the fraction of its rows above the threshold. The
// cheapest way to any recall is to scan the lists above one density. Results are identical on
// every instruction set. Not thread-safe.
class HitModel {
 public:
  // `quantizer` outlives the model, which covers the result of `search`.
  HitModel(InstructionSet instruction_set, const Quantizer& quantizer, const CellSearch& search,
           float spread_factor);

  // In the units of the estimates.
  void SetThreshold(float threshold);
  // Sets the threshold that about `hit_count` rows reach, or a low one if there are too few rows.
  void FitThreshold(float hit_count);

  // Returns the log2 of the highest density d with  d * sqrt(miss) <= tolerance,  where miss is the
  // fraction of the hits that GetProbes(d) omits. A fixed density would give the best mean recall
  // for its cost, and a fixed miss the best first percentile.
  float ChooseLogDensity(float log_tolerance) const;
  // Omits the cells whose hits do not pay for the lookups of their lists.
  std::vector<Probe> GetProbes(float log_density) const;

 private:
  static constexpr size_t kLaneCount = 16;
  using Lanes = std::array<float, kLaneCount>;

  // kLaneCount cells.
  struct alignas(64) CellGroup {
    Lanes means = {};
    Lanes inverse_deviations = {};
    Lanes row_counts = {};
    std::array<Lanes, kMaxBandCount> densities;
  };

  // Returns the expected hits in each cell's lists of at least `density`, or 0 if they do not pay.
  Lanes CountProbedHits(const CellGroup& group, float density) const;

  InstructionSet instruction_set_;
  std::span<const NormBand> bands_;
  std::span<const uint32_t> cells_;
  float cell_cost_;
  std::vector<CellGroup> groups_;
  float min_threshold_ = 0;
  float max_threshold_ = 0;
  float hit_count_ = 0;
};

// Returns the probes among the cells of the completed `search`, which it repeats for more cells if
// they are too few. `fit_model` sets a model's threshold and returns the log2 of the density.
std::vector<Probe> SelectProbes(InstructionSet instruction_set, const Quantizer& quantizer,
                                float spread_factor, CellSearch& search,
                                absl::FunctionRef<float(HitModel&)> fit_model);
// For several selections from one `search`. `model` is empty, or what the previous one left in it.
std::vector<Probe> SelectProbes(InstructionSet instruction_set, const Quantizer& quantizer,
                                float spread_factor, CellSearch& search,
                                std::optional<HitModel>& model,
                                absl::FunctionRef<float(HitModel&)> fit_model);

}  // namespace lockstep::index::format1
