#include "index/ivf/planning/search_planner.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <ranges>
#include <utility>

#include "index/ivf/format/list_directory.h"

namespace lockstep::index {
namespace {

constexpr float kInfinity = std::numeric_limits<float>::infinity();

// Calibration measures neither filters nor a k above its last. Both reach deeper into the catalog.
constexpr float kDeepSearchTrust = 0.5F;
// The parameters at a trust of 0. The tolerance is a multiple of the allowed miss.
constexpr float kUntrustedTolerance = 0.4F;
constexpr float kUntrustedCoarseMargin = 2.5F;
constexpr float kUntrustedFineMargin = 2;
constexpr float kUntrustedCountError = 4;
constexpr size_t kUntrustedCellCount = 4;
// Calibration thins the tails for the typical item. One that needs this many times its rows has its
// hits in those tails, and so may all items of its group.
constexpr float kMaxTypicalRowRatio = 2;

// The rows that replace rejected ones have the lowest recall, so a deeper plan needs stricter
// parameters too. This is the argument of RaiseRecall per logarithm of the depth.
constexpr float kRejectionRecallAmount = 25;

// In standard deviations of a Poisson count. The calibrated count error covers the rest.
constexpr float kCountDeviationCount = 1.5F;
// This many hits contradict a prediction of fewer than that.
constexpr uint32_t kTopHitCount = 3;
constexpr float kMinTopPrediction = 0.1F;
// A node with a part of the catalog plans for at least this part of its limit.
constexpr float kMinLimitFraction = 0.4F;
// A minimum score lowers the hits that a search plans for by at most this factor.
constexpr float kMinHitFraction = 1.0F / 16;
// The threshold is this many deviations above the floor, at most. The coarse margin then finds
// most rows even at the floor.
constexpr float kFloorDeviationCount = 0.55F;
// A search restarts without that gap if less than this share of its hits reaches the threshold.
constexpr float kMinShareAboveThreshold = 0.2F;
// In deviations: an observed score that is further below its prediction replaces that.
constexpr float kMaxScoreError = 1;
// In deviations: calibration says nothing about hits that are further below the k-th score of the
// catalog. A uniform filter of 2% stays above that, unless the catalog has separate clusters.
constexpr float kMaxCalibratedScoreGap = 3;
// The IvfModel::max_residual_ratio of cells whose residuals are normally distributed.
constexpr float kNormalResidualRatio = 1.2F;
constexpr float kMinimumScoreMargin = 1.5F;
// With this share of outliers among its hits, a query says nothing about the cells.
constexpr float kMinOutlierShare = 0.9F;
constexpr float kRestartFactor = 16;
// The outer half of the scanned rows may have this multiple of the allowed miss as its share of the
// hits. Otherwise the search adds a multiple of its rows.
constexpr float kMaxOuterShare = 0.8F;
constexpr float kWideningFactor = 2;
// The error of a fine estimate, in deviations. A node returns more hits than its share, and their
// distance from the last one that matters replaces this part of the fine margin, down to a minimum.
constexpr float kFineError = 0.15F;
constexpr float kSpareHitWeight = 0.6F;
constexpr float kMinFineMargin = 0.7F;
// A search ends within this factor of its tolerance, which spares it a last short pass.
constexpr float kToleranceSlack = 1.3F;

// A probe is worth its cost if the count of hits is predicted less precisely.
constexpr float kMaxUnprobedCountError = 3;
// A probe has this part of a typical search's rows, and this many rows per observed one.
constexpr float kProbedFraction = 0.03F;
constexpr float kMinRowsPerHit = 4;
// A pass has at most this many rows, or this multiple of a typical search's.
constexpr float kMaxPassRowCount = 262'144;
constexpr float kMaxPassFactor = 8;
// In rows: the ranges of a cell on about 8 nodes, or this part of a smaller catalog. The true
// number of nodes gains little, and would give each layout another plan than calibration has
// measured.
constexpr float kSplitCellCost = 1600;
constexpr float kMaxCellCostFraction = 0.001F;

SearchParameters ChooseLevel(const RequestParameters& calibration, uint32_t k) {
  const size_t level = std::ranges::lower_bound(kCalibratedKs, k) - kCalibratedKs.begin();
  SearchParameters parameters = calibration.levels[std::min(level, kCalibratedKs.size() - 1)];
  if (level == 0 || level == kCalibratedKs.size() || k == kCalibratedKs[level]) return parameters;
  TightenParameters(calibration.levels[level - 1], parameters);
  return parameters;
}

const RequestParameters& GetRequestParameters(const PlannerInput& input) {
  return input.is_item_vector ? input.calibration->item_queries : input.calibration->vector_queries;
}

bool IsFarBelow(float observed_score, const HitModel::Prediction& prediction) {
  return observed_score > kNoThreshold &&
         observed_score < prediction.score - kMaxScoreError * prediction.deviation;
}

}  // namespace

float GetExcludedShare(const SearchQuery& query) {
  const size_t count = query.exclude_ids.size() + query.excluded_string_id_count;
  return static_cast<float>(count - (query.is_item_vector && count > 0 ? 1 : 0)) /
         static_cast<float>(std::max({query.k, query.limit, 1U}));
}

float AddCountMargin(float count) { return count + kCountDeviationCount * (std::sqrt(count) + 1); }

bool IsImprobableCount(float count, float mean) {
  constexpr float kMinLogLikelihoodRatio = 6;
  return mean <= 0 || count * std::log(count / mean) - (count - mean) >= kMinLogLikelihoodRatio;
}

float GetMinRowCount(const SearchParameters& parameters, float depth, float row_count) {
  return std::max(kMinRowsPerHit * depth, parameters.min_scanned_fraction * row_count);
}

float EstimateHitCount(uint32_t k, uint32_t limit, float catalog_fraction) {
  const auto max_count = static_cast<float>(limit);
  if (limit >= k) return max_count;
  return std::clamp(catalog_fraction * static_cast<float>(k), kMinLimitFraction * max_count,
                    max_count);
}

void PassPlan::ReduceFineMargin(float limit, float hit_count) {
  if (!(rank_error > 0)) return;
  const float spare_margin = std::log(limit / hit_count) / rank_error;
  fine_margin =
      std::max(fine_margin - kSpareHitWeight * spare_margin, std::min(fine_margin, kMinFineMargin));
}

void SearchPlanner::StartQuery(InstructionSet instruction_set, const PlannerInput& input) {
  is_single_pass_ = false;
  StartModel(instruction_set, input);
  PlanPass({});
}

bool SearchPlanner::StartSinglePass(InstructionSet instruction_set, const PlannerInput& input) {
  // These cases need no ranking of the cells.
  if (input.k > kCalibratedKs.back() || input.excluded_share > kMaxPlannedExcludedShare ||
      ChooseLevel(GetRequestParameters(input), input.k).max_count_error > kMaxUnprobedCountError) {
    return false;
  }
  is_single_pass_ = true;
  StartModel(instruction_set, input);
  return !NeedsShortFirstPass() && PlanPass({}) && !is_partial_ && pass_.floor > kNoThreshold;
}

void SearchPlanner::StartAfterPass(InstructionSet instruction_set, const PlannerInput& input,
                                   const PassPlan& pass) {
  is_single_pass_ = false;
  StartModel(instruction_set, input);
  model_.AddScannedLists(pass.cells);
  last_hit_ = model_.PredictScore(hit_count_, {});
  pass_ = pass;
  floor_ = pass.floor;
  threshold_ = pass.threshold;
  pass_count_ = 1;
  has_scanned_outliers_ = true;
}

void SearchPlanner::DeepenSearch(float share) {
  SetRejectedShare(share);
  input_.rejects_best_rows = is_partial_ = true;
}

void SearchPlanner::SetRejectedShare(float share) {
  rejected_share_ = share;
  model_.SetRowFraction(GetRowFraction());
  calibrated_ = ChooseLevel(GetRequestParameters(input_), input_.k);
  if (share > 0)
    calibrated_ =
        RaiseRecall(calibrated_, kRejectionRecallAmount * std::log1p(std::min(share, 1.0F)));
  parameters_ = calibrated_;
  LimitTrust(trust_);
}

float SearchPlanner::GetRowFraction() const {
  return std::max(input_.named_fraction * input_.passing_fraction / (1 + rejected_share_), 1e-9F);
}

bool SearchPlanner::AcceptsScores(size_t hit_count, absl::FunctionRef<float(size_t)> get_score) {
  const auto find_score = [&](size_t rank) {
    return rank <= hit_count ? get_score(rank - 1) : kNoThreshold;
  };
  const auto count_scores = [&](float score) {
    const auto indexes = std::views::iota(size_t{0}, hit_count);
    return std::ranges::upper_bound(indexes, score, std::greater(), get_score) - indexes.begin();
  };
  Evidence evidence;
  return CheckScores(find_score, count_scores, 0, evidence);
}

bool SearchPlanner::NeedsShortFirstPass() const {
  return input_.rejects_best_rows || trust_ < 1 ||
         parameters_.max_count_error > kMaxUnprobedCountError;
}

void SearchPlanner::StartModel(InstructionSet instruction_set, const PlannerInput& input) {
  input_ = input;
  instruction_set_ = instruction_set;
  const RequestParameters& calibration = GetRequestParameters(input);
  input_.rejects_best_rows |= input.excluded_share > kMaxPlannedExcludedShare;
  trust_ = 1;
  SetRejectedShare(std::min(input.excluded_share, kMaxPlannedExcludedShare) + input.rejected_share);
  model_.StartQuery(instruction_set, *input.quantizer, *input.query, input.list_sizes,
                    input.row_count, GetRowFraction(), parameters_.spread_factor);
  const float catalog_fraction =
      input.named_fraction * model_.GetRowCount() / input.quantizer->GetModel().row_count;
  hit_count_ = EstimateHitCount(input.k, input.limit, catalog_fraction);
  const float distance = model_.GetCentroidDistance();
  is_distant_ = distance > kMaxDistanceRatio * calibration.distances.max;
  if (!calibration.alphas.Contains(input.query->alpha) ||
      input.query->norm > calibration.max_norm || !calibration.distances.Contains(distance)) {
    LimitTrust(0);
  }
  LimitTrust(input.has_filter || input.k > kCalibratedKs.back() ? kDeepSearchTrust : 1);
  offsets_ = {};
  floor_ = threshold_ = kNoThreshold;
  floor_factor_ = 1;
  pass_count_ = 0;
  min_calibrated_score_ = kInfinity;
  has_scanned_outliers_ = is_below_calibration_ = false;
}

void SearchPlanner::LimitTrust(float max_trust) {
  trust_ = std::min(trust_, max_trust);
  const auto raise = [&](float value, float untrusted_value) {
    return std::lerp(std::max(value, untrusted_value), value, trust_);
  };
  const auto lower = [&](float value, float untrusted_value) {
    return std::min(value, std::pow(value, trust_) * std::pow(untrusted_value, 1 - trust_));
  };
  const float allowed_miss = GetRequestParameters(input_).allowed_miss;
  parameters_.miss_tolerance =
      lower(calibrated_.miss_tolerance, kUntrustedTolerance * allowed_miss) /
      std::max(input_.search_depth_factor, 1e-2F);
  parameters_.tail_factor =
      raise(calibrated_.tail_factor, std::max(1 / calibrated_.spread_factor, 1.0F));
  parameters_.coarse_margin = raise(calibrated_.coarse_margin, kUntrustedCoarseMargin);
  parameters_.fine_margin = raise(calibrated_.fine_margin, kUntrustedFineMargin);
  parameters_.max_count_error = raise(calibrated_.max_count_error, kUntrustedCountError);
}

bool SearchPlanner::IsPredicted(float score, float row_count) {
  const float predicted_count = model_.PredictHits(score, {}).scanned_hit_count;
  const float max_error = calibrated_.max_count_error;
  return predicted_count <= max_error * AddCountMargin(row_count) &&
         row_count <= AddCountMargin(AddCountMargin(max_error * predicted_count *
                                                    (1 + input_.unplanned_share)));
}

// Scores above the prediction may come from rows that the model does not describe, and must not end
// the search, so they raise all lists. Lower ones may be due to rows that the request rejects,
// which say nothing about the unscanned lists.
void SearchPlanner::FitOffsets(float score, float row_count) {
  const float predicted_score = model_.PredictScore(row_count, {0, -kInfinity}).score;
  if (score == kNoThreshold || predicted_score == kNoThreshold) return;
  const float offset = score - predicted_score;
  offsets_ = {offset, trust_ < 1 || input_.rejects_best_rows ? std::max(offset, 0.0F) : offset};
}

// The node's own lists are no reference, because an assigned shard may lack the query's cluster.
bool SearchPlanner::IsBelowCalibration(float score) {
  if (score == kNoThreshold) return false;
  if (min_calibrated_score_ == kInfinity) {
    thread_local HitModel catalog;
    const Quantizer& quantizer = *input_.quantizer;
    catalog.StartQuery(instruction_set_, quantizer, *input_.query, quantizer.GetListSizes(),
                       quantizer.GetModel().row_count, 1, parameters_.spread_factor);
    const HitModel::Prediction last_hit =
        catalog.PredictScore(static_cast<float>(std::min(input_.k, kCalibratedKs.back())), {});
    min_calibrated_score_ = last_hit.score - kMaxCalibratedScoreGap * last_hit.deviation;
  }
  return score < min_calibrated_score_;
}

bool SearchPlanner::AreMostOutliers(std::span<const uint32_t> list_keys) const {
  const uint32_t min_key = GetListKey(input_.quantizer->GetModel().GetOutlierCell(), 0);
  const auto count = std::ranges::count_if(list_keys, [&](uint32_t key) { return key >= min_key; });
  return static_cast<float>(count) > kMinOutlierShare * static_cast<float>(list_keys.size());
}

float SearchPlanner::PredictMaxHitCount(float score) {
  return calibrated_.max_count_error * model_.PredictHits(score, {}).scanned_hit_count;
}

bool SearchPlanner::ExplainsTopScore(absl::FunctionRef<float(size_t)> find_score) {
  const float top_score = find_score(kTopHitCount);
  return !((top_score - last_hit_.score) * last_hit_.slope > std::log(hit_count_) &&
           PredictMaxHitCount(top_score) < kMinTopPrediction);
}

bool SearchPlanner::CheckScores(absl::FunctionRef<float(size_t)> find_score,
                                absl::FunctionRef<size_t(float)> count_scores,
                                size_t rescored_row_count, Evidence& evidence) {
  evidence.limit_score = find_score(input_.limit);
  evidence.is_filled = evidence.limit_score >= floor_ || floor_ <= input_.minimum_score;
  // Rows below the threshold are found less reliably, so they must not be nearly all of the hits,
  // as they are if the best rows were deleted or blocked. The codes of near duplicates are too
  // precise for the coarse margin to find any of them.
  if (evidence.is_filled && !pass_.is_probe && threshold_ > floor_ &&
      evidence.limit_score < threshold_ &&
      static_cast<float>(rescored_row_count) < model_.GetScannedRowCount() &&
      AddCountMargin(static_cast<float>(count_scores(threshold_))) <
          kMinShareAboveThreshold * hit_count_) {
    input_.rejects_best_rows = true;
    evidence.is_filled = false;
    evidence.needs_restart = true;
  }
  const float score = evidence.complete_score =
      std::max(pass_.is_probe ? find_score(kProbedHitCount) : evidence.limit_score, floor_);
  evidence.complete_row_count = static_cast<float>(count_scores(score));
  const bool is_as_planned = !is_partial_ && evidence.is_filled && score <= last_hit_.score;
  if (trust_ > 0 && score > kNoThreshold && !is_as_planned &&
      !IsPredicted(score, evidence.complete_row_count)) {
    LimitTrust(0);
  }
  if (trust_ > 0 && !ExplainsTopScore(find_score)) LimitTrust(0);
  if (!is_partial_) {
    evidence.answer_score = find_score(static_cast<size_t>(std::ceil(hit_count_)));
    // The floor may be far below the predicted last hit, such as beyond the query's cluster.
    if (IsFarBelow(evidence.answer_score, last_hit_)) LimitTrust(0);
  }
  return trust_ == 1 && !input_.rejects_best_rows && !is_partial_ && evidence.is_filled &&
         evidence.limit_score > kNoThreshold;
}

bool SearchPlanner::PlanNextPass(std::span<float> scores, ListKeyFinder find_list_keys,
                                 size_t rescored_row_count) {
  const auto find_score = [&](size_t rank) {
    if (rank > scores.size() || rank == 0) return kNoThreshold;
    std::ranges::nth_element(scores, scores.begin() + static_cast<ptrdiff_t>(rank - 1),
                             std::greater());
    return scores[rank - 1];
  };
  const auto count_scores = [&](float score) {
    return std::ranges::count_if(scores, [&](float observed) { return observed >= score; });
  };
  Evidence evidence;
  if (CheckScores(find_score, count_scores, rescored_row_count, evidence)) return false;
  if (!is_below_calibration_ && !is_partial_ && (input_.has_filter || input_.rejects_best_rows) &&
      IsBelowCalibration(std::max(evidence.answer_score, input_.minimum_score))) {
    is_below_calibration_ = true;
    LimitTrust(0);
  }
  if (trust_ < 1 && !is_partial_) {
    const std::span<const uint32_t> list_keys = find_list_keys();
    const float count = kMaxOuterShare * GetRequestParameters(input_).allowed_miss / (1 - trust_) *
                        static_cast<float>(std::min(list_keys.size(), scores.size()));
    evidence.is_too_narrow =
        model_.HasHitsInOuterHalf(list_keys, count + kCountDeviationCount * std::sqrt(count));
  }
  evidence.is_outside_cells =
      evidence.limit_score > kNoThreshold && AreMostOutliers(find_list_keys());
  if (evidence.complete_score > input_.minimum_score)
    FitOffsets(evidence.complete_score, evidence.complete_row_count + 0.5F);
  if (evidence.is_outside_cells && offsets_.scanned > 0) offsets_ = {};
  return PlanPass(evidence);
}

HitModel::Prediction SearchPlanner::SelectLists(const Evidence& evidence) {
  const bool is_first = pass_count_ == 0;
  HitModel::Prediction last_hit = model_.PredictScore(hit_count_, offsets_);
  // The offsets fit one rank, and hide a whole cluster of rejected rows above it.
  const bool lacks_best_hits = IsFarBelow(evidence.answer_score, last_hit);
  if (lacks_best_hits) {
    LimitTrust(0);
    last_hit = model_.PredictHits(evidence.answer_score, offsets_);
  } else if (evidence.is_outside_cells && last_hit.score < evidence.limit_score) {
    last_hit = model_.PredictHits(evidence.limit_score, offsets_);
  } else if (last_hit.score < input_.minimum_score) {
    last_hit = model_.PredictHits(input_.minimum_score, offsets_);
    if (last_hit.GetHitCount() < kMinHitFraction * hit_count_)
      last_hit = model_.PredictScore(kMinHitFraction * hit_count_, offsets_);
  }
  HitModel::Prediction tail = model_.PredictHits(last_hit.score, offsets_, parameters_.tail_factor);
  const float allowed_count =
      parameters_.miss_tolerance *
      (lacks_best_hits ? hit_count_
                       : std::max(tail.GetHitCount(), evidence.is_outside_cells ? hit_count_ : 0));
  if (is_below_calibration_) {
    const float factor = input_.quantizer->GetModel().max_residual_ratio / kNormalResidualRatio;
    tail = model_.PredictHits(last_hit.score, offsets_,
                              std::max(factor, 1.0F) * parameters_.tail_factor);
  }
  const float row_fraction = GetRowFraction();
  const float scanned_count = model_.GetScannedRowCount();
  const float typical_row_count = parameters_.scanned_fraction * model_.GetRowCount();
  HitModel::Goal goal = {
      .min_row_count = GetMinRowCount(parameters_, static_cast<float>(input_.limit) / row_fraction,
                                      model_.GetRowCount()) -
                       scanned_count,
      .max_row_count = std::max(kMaxPassRowCount, kMaxPassFactor * typical_row_count),
      .max_missed_hit_count = allowed_count};
  if (is_single_pass_) {
    goal.cell_cost =
        std::clamp(kMaxCellCostFraction * model_.GetRowCount(), goal.cell_cost, kSplitCellCost);
  }
  const bool is_short = is_first && NeedsShortFirstPass();
  // The hits of a distant query may be outliers, whose true scores then spare it the cells.
  pass_.is_probe = is_short && !is_distant_;
  if (is_short) {
    goal.min_row_count = kMinRowsPerHit * kProbedHitCount / row_fraction;
    goal.max_row_count = kProbedFraction * typical_row_count;
  } else if (!is_first) {
    if (!is_partial_ && tail.unscanned_hit_count <= kToleranceSlack * allowed_count)
      goal.max_missed_hit_count = kInfinity;
    // Without a floor, only more rows can fill the limit.
    const bool lacks_rows = std::max(evidence.limit_score, floor_) == kNoThreshold;
    if (evidence.is_too_narrow || lacks_rows)
      goal.min_row_count = std::max({goal.min_row_count, kWideningFactor * scanned_count, 1.0F});
  }
  if (!is_short) goal.min_row_count = std::min(goal.min_row_count, goal.max_row_count);
  pass_.row_count = model_.SelectLists(goal);
  if (input_.is_item_vector && !is_short && pass_.row_count < goal.max_row_count &&
      model_.GetScannedRowCount() > kMaxTypicalRowRatio * typical_row_count) {
    pass_.row_count +=
        SelectTailLists(last_hit.score, goal.max_row_count - pass_.row_count, goal.cell_cost);
  }
  is_partial_ = is_short || pass_.row_count >= goal.max_row_count;
  // No observation reveals near duplicates of the query in the bands that the model omits.
  if (!is_short) pass_.row_count += model_.SelectEnclosingCell(last_hit.score);
  if (trust_ == 0 && !is_short) {
    const float min_score = std::max(input_.minimum_score, evidence.limit_score);
    // A distant query waits for the score that its predicted lists give.
    const bool is_exhaustive = is_distant_ && !evidence.is_outside_cells && pass_.row_count == 0;
    pass_.row_count += model_.SelectReachableLists(
        is_exhaustive ? SIZE_MAX : kUntrustedCellCount, goal.max_row_count,
        is_exhaustive ? min_score : std::max(min_score, last_hit.score));
  }
  return last_hit;
}

float SearchPlanner::SelectTailLists(float score, float max_row_count, float cell_cost) {
  const float tail_factor =
      std::max({parameters_.tail_factor, 1 / calibrated_.spread_factor, 1.0F});
  const HitModel::Prediction tail = model_.PredictHits(score, offsets_, tail_factor);
  const float allowed_count =
      kUntrustedTolerance * GetRequestParameters(input_).allowed_miss * tail.GetHitCount();
  if (tail.unscanned_hit_count <= kToleranceSlack * allowed_count) return 0;
  return model_.SelectLists({.max_row_count = max_row_count,
                             .max_missed_hit_count = allowed_count,
                             .cell_cost = cell_cost});
}

void SearchPlanner::ChooseThresholds(const HitModel::Prediction& last_hit, float known_score) {
  const auto limit = static_cast<float>(input_.limit);
  // An observation makes the prediction more precise.
  const float count_error = pass_count_ == 0
                                ? parameters_.max_count_error
                                : std::min(parameters_.max_count_error, kMaxUnprobedCountError);
  HitModel::Prediction floor =
      model_.PredictScore(floor_factor_ * count_error * AddCountMargin(limit), offsets_, &last_hit);
  if (pass_.is_probe) {
    const HitModel::Prediction probed_floor =
        model_.PredictScore(count_error * kProbedHitCount, {0, -kInfinity});
    if (probed_floor.score < floor.score) floor = probed_floor;
  }
  // If the best rows are rejected, most hits can be just above the floor.
  const float gap = input_.rejects_best_rows ? 0 : kFloorDeviationCount * floor.deviation;
  // In this order, the maximum replaces a NaN.
  pass_.floor = std::max(known_score, std::min(floor.score, last_hit.score - gap));
  pass_.threshold = std::max(pass_.floor, std::min(floor.score + gap, last_hit.score));
  pass_.coarse_margin = parameters_.coarse_margin;
  // The caller may have a hit at that score already, and expect it again.
  if (pass_.threshold > kNoThreshold && pass_.threshold == input_.minimum_score)
    pass_.coarse_margin += kMinimumScoreMargin;
  pass_.fine_margin = parameters_.fine_margin;
  pass_.rank_error =
      trust_ == 1 && last_hit.distance > 0 ? last_hit.slope * last_hit.deviation * kFineError : 0;
  pass_.ReduceFineMargin(limit, hit_count_);
  last_hit_ = last_hit;
}

bool SearchPlanner::PlanPass(const Evidence& evidence) {
  const bool is_first = pass_count_ == 0;
  // The estimates of a probe are no bound.
  const float known_score = std::max(
      input_.minimum_score, is_first || pass_.is_probe ? kNoThreshold : evidence.limit_score);
  const HitModel::Prediction last_hit = SelectLists(evidence);
  if (has_scanned_outliers_ && pass_.row_count == 0 && evidence.is_filled) return false;

  pass_.restarts = !is_first && !evidence.is_filled &&
                   (evidence.needs_restart || pass_.row_count == 0 ||
                    model_.PredictHits(floor_, offsets_).GetHitCount() <
                        AddCountMargin(static_cast<float>(input_.limit)));
  if (pass_.restarts && pass_count_ > 1) floor_factor_ *= kRestartFactor;
  ChooseThresholds(last_hit, known_score);
  ++pass_count_;
  floor_ = pass_.restarts ? pass_.floor : std::max(floor_, pass_.floor);
  threshold_ = pass_.restarts ? pass_.threshold : std::max(threshold_, pass_.threshold);
  model_.TakeSelection(pass_.restarts, pass_.cells);
  if (pass_.restarts) pass_.row_count = model_.GetScannedRowCount();
  // The scores of outliers would mislead a probe.
  if (!pass_.is_probe && (!std::exchange(has_scanned_outliers_, true) || pass_.restarts)) {
    const uint32_t cell = input_.quantizer->GetModel().GetOutlierCell();
    pass_.cells.push_back({cell, std::numeric_limits<uint16_t>::max()});
    for (const std::span<const BandValues> sizes : input_.list_sizes)
      pass_.row_count += SumLanes(LoadFloats(sizes[cell].data()));
  }
  return true;
}

}  // namespace lockstep::index
