#include "index/ivf/calibration/outlier_detection.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <optional>
#include <set>

#include "absl/synchronization/mutex.h"
#include "common/parallel.h"
#include "index/ivf/calibration/parameter_fit.h"
#include "index/ivf/calibration/recall_meter.h"
#include "index/ivf/format/ivf_index.h"
#include "index/ivf/planning/hit_model.h"
#include "index/ivf/planning/search_planner.h"

namespace lockstep::index {
namespace {

// Of each kind: sample queries, and the rows' own vectors.
constexpr size_t kMaxQueryCount = 600;
// A small cluster needs a denser sample of the rows, whose searches are checked at one k.
constexpr size_t kMaxNeighbourQueryCount = 4096;
constexpr uint32_t kNeighbourCount = 10;
constexpr size_t kNeighbourLevel =
    std::ranges::find(kCalibratedKs, kNeighbourCount) - kCalibratedKs.begin();
constexpr double kMinExcessHitFraction = 0.4;
static_assert(kNeighbourLevel < kCalibratedKs.size());
constexpr size_t kChunkValueCount = 1 << 19;
// In standard errors: how far the misses must exceed their allowance.
constexpr double kMinSignificance = 3;
// If the queries miss a larger fraction of the rows, the model does not describe the others either.
constexpr double kMaxMissedRowFraction = 0.1;

// The true hits of one query at one k.
struct HitRows {
  std::vector<uint32_t> found_rows;
  std::vector<uint32_t> missed_rows;
};

struct TestQuery {
  std::span<const float> vector;
  const RequestParameters* parameters = nullptr;
  // The row itself, for a search by item id.
  std::vector<uint64_t> excluded_rows;
  // The index in kCalibratedKs of the largest k that is checked.
  size_t max_level = kCalibratedKs.size() - 1;
  // By level: the catalog's k-th score, if a search has measured it.
  std::array<std::optional<float>, kCalibratedKs.size()> catalog_scores;
  // Best first. Their ids are row indexes.
  std::vector<Hit> hits;
  std::array<HitRows, kCalibratedKs.size()> levels;
};

// The hit model of one query at one k, for the whole catalog. Its scores are true ones.
class CatalogModel {
 public:
  CatalogModel(const Quantizer& quantizer, const TestQuery& query, size_t level)
      : parameters_(query.parameters->levels[level]), k_(static_cast<float>(kCalibratedKs[level])) {
    quantizer.GetTransform().TransformQuery(query.vector, terms_);
    model_.StartQuery(GetInstructionSet(), quantizer, terms_, quantizer.GetListSizes(),
                      quantizer.GetModel().row_count, 1, parameters_.spread_factor);
    last_score_ = query.catalog_scores[level].value_or(
        static_cast<float>(terms_.RestoreScore(model_.PredictScore(k_, {}).score)));
  }

  // The lowest score of a hit of the whole catalog.
  float GetLastScore() const { return last_score_; }

  // Returns the lists that every search scans if its last hit has `score`, or nothing if
  // the model predicts no such row.
  std::vector<CellSelection> SelectLists(float score) {
    const float scaled_score = terms_.ScaleScore(score);
    if (model_.PredictHits(scaled_score, {}).GetHitCount() < 1) return {};
    const float hit_count =
        model_.PredictHits(scaled_score, {}, parameters_.tail_factor).GetHitCount();
    model_.SelectLists({.min_row_count = GetMinRowCount(parameters_, k_, model_.GetRowCount()),
                        .max_row_count = model_.GetRowCount(),
                        .max_missed_hit_count = parameters_.miss_tolerance * hit_count});
    model_.SelectEnclosingCell(scaled_score);
    std::vector<CellSelection> cells;
    model_.TakeSelection(/*repeats_lists=*/false, cells);
    return cells;
  }

 private:
  const SearchParameters& parameters_;
  float k_;
  QueryTerms terms_;
  HitModel model_;
  float last_score_ = 0;
};

// Sets the `catalog_scores` of `queries`.
absl::Status MeasureCatalogScores(StreamedCatalog& catalog, std::span<TestQuery> queries) {
  // The first hit of a search by id may be the stored copy of its item.
  const auto get_rank = [](size_t level) { return kCalibratedKs[level] + 1; };
  std::vector<SearchQuery> searches(queries.size());
  for (size_t i = 0; i < queries.size(); ++i)
    searches[i] = {.vector = queries[i].vector, .limit = get_rank(queries[i].max_level)};
  LOCKSTEP_ASSIGN_OR_RETURN(const auto hits, catalog.FindTrueHits(searches));
  for (size_t i = 0; i < queries.size(); ++i) {
    for (size_t level = 0; level <= queries[i].max_level && get_rank(level) <= hits[i].size();
         ++level)
      queries[i].catalog_scores[level] = hits[i][get_rank(level) - 1].score;
  }
  return absl::OkStatus();
}

// Sets the hits of `queries` that reach their minimum score. Returns the list key of each row.
absl::StatusOr<std::vector<uint32_t>> FindTrueHits(const OutlierDetectionInput& input,
                                                   std::span<TestQuery> queries) {
  const Quantizer& quantizer = *input.quantizer;
  const Schema& schema = quantizer.GetSchema();
  std::vector<SearchQuery> searches(queries.size());
  tbb::parallel_for(size_t{0}, queries.size(), [&](size_t i) {
    const CatalogModel model(quantizer, queries[i], queries[i].max_level);
    const uint32_t k = kCalibratedKs[queries[i].max_level];
    searches[i] = {.vector = queries[i].vector,
                   .limit = k,
                   .minimum_score = model.GetLastScore(),
                   .exclude_ids = queries[i].excluded_rows};
  });
  // Builds the assigner now: its parallel construction must not run inside tasks that wait for it.
  quantizer.GetAssigner();
  std::vector<uint32_t> list_keys(input.row_count);
  const size_t chunk_row_count = kChunkValueCount / schema.dimension;
  absl::Mutex mutex;
  const auto search_chunk = [&](size_t chunk) -> absl::Status {
    const size_t first_row = chunk * chunk_row_count;
    std::vector<uint32_t> rows(std::min(chunk_row_count, input.row_count - first_row));
    std::iota(rows.begin(), rows.end(), first_row);
    const std::vector<uint64_t> ids(rows.begin(), rows.end());
    LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> values, input.read_vectors(rows));
    const MatrixView vectors = {values, schema.dimension};
    std::ranges::copy(FindListKeys({.ids = ids, .vectors = vectors, .quantizer = &quantizer}),
                      &list_keys[first_row]);
    const auto results = SearchRowsExactly(schema.metric, ids, vectors, searches);
    const absl::MutexLock lock(&mutex);
    for (size_t i = 0; i < queries.size(); ++i) {
      LOCKSTEP_RETURN_IF_ERROR(results[i].status());
      std::vector<Hit> hits;
      std::ranges::merge(queries[i].hits, results[i]->hits, std::back_inserter(hits), RanksBefore);
      hits.resize(std::min<size_t>(hits.size(), kCalibratedKs[queries[i].max_level]));
      queries[i].hits = std::move(hits);
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      RunInParallel((input.row_count + chunk_row_count - 1) / chunk_row_count, search_chunk));
  return list_keys;
}

// Omits the hits that are in the outlier cell already.
HitRows ClassifyHits(const Quantizer& quantizer, std::span<const uint32_t> list_keys,
                     const TestQuery& query, size_t level) {
  if (query.hits.empty()) return {};
  const uint32_t k = kCalibratedKs[level];
  CatalogModel model(quantizer, query, level);
  const float minimum_score = model.GetLastScore();
  // Rows that raise the k-th score make a search select fewer lists.
  std::vector<CellSelection> cells = model.SelectLists(
      query.hits.size() >= k ? std::max(minimum_score, query.hits[k - 1].score) : minimum_score);
  // The model does not describe these rows, so a search is guaranteed to find only the first one's
  // cell.
  if (cells.empty()) cells.push_back({list_keys[query.hits.front().id] / kBandCount, UINT16_MAX});
  HitRows rows;
  for (const Hit& hit : std::span(query.hits).first(std::min<size_t>(query.hits.size(), k))) {
    const uint32_t cell = list_keys[hit.id] / kBandCount;
    if (hit.score < minimum_score || cell == quantizer.GetModel().GetOutlierCell()) continue;
    const auto selected = std::ranges::lower_bound(cells, cell, {}, &CellSelection::cell);
    const bool is_found = selected != cells.end() && selected->cell == cell &&
                          (selected->bands >> list_keys[hit.id] % kBandCount & 1) != 0;
    (is_found ? rows.found_rows : rows.missed_rows).push_back(hit.id);
  }
  return rows;
}

double GetRowFraction(const OutlierDetectionInput& input) {
  return static_cast<double>(input.row_count) / input.quantizer->GetModel().row_count;
}

double GetMaxQueryMissCount(const OutlierDetectionInput& input, double k) {
  return (1 - RecallGates::ForTarget(input.target_recall).low_recall) * k *
         (1 + 2 * GetRowFraction(input));
}

// Judges the rows that are not in `is_outlier`, at one k. `queries` are of one kind.
bool MeetsRecall(const OutlierDetectionInput& input, std::span<const TestQuery> queries,
                 size_t level, QuerySubset subset, const std::vector<bool>& is_outlier) {
  const auto count_rows = [&](const std::vector<uint32_t>& rows) {
    return static_cast<double>(
        std::ranges::count_if(rows, [&](uint32_t row) { return !is_outlier[row]; }));
  };
  const RecallGates gates = RecallGates::ForTarget(input.target_recall);
  double found_count = 0;
  double missed_count = 0;
  double query_count = 0;
  double low_query_count = 0;
  // A node corrects the prediction by the hits that it finds, so it misses fewer ordinary rows
  // than the model's lists do. Their share of the hits has the plan's tolerance in addition.
  const double k = kCalibratedKs[level];
  const double max_query_miss_count = GetMaxQueryMissCount(input, k);
  for (size_t i = 0; i < queries.size(); ++i) {
    if (subset == QuerySubset::kHeldOut && !IsHeldOutQuery(i)) continue;
    found_count += count_rows(queries[i].levels[level].found_rows);
    const double query_miss_count = count_rows(queries[i].levels[level].missed_rows);
    missed_count += query_miss_count;
    low_query_count += query_miss_count > max_query_miss_count ? 1 : 0;
    ++query_count;
  }
  if (query_count == 0) return true;
  const double proportional_count = GetRowFraction(input) * k * query_count;
  const double tolerance =
      std::max<double>(1 - gates.mean, queries.front().parameters->levels[level].miss_tolerance);
  const double hit_count = found_count + missed_count;
  const double allowed_count =
      (1 - gates.mean) * hit_count + tolerance * std::min(hit_count, proportional_count);
  double allowed_low_count = gates.max_low_fraction * query_count;
  // The held-out queries decide about all rows, which chance must not do.
  if (subset == QuerySubset::kHeldOut)
    allowed_low_count += kMinSignificance * std::sqrt(allowed_low_count);
  return missed_count - kMinSignificance * std::sqrt(missed_count) <= allowed_count &&
         low_query_count <= allowed_low_count;
}

// Queries of one kind, at one k.
struct RecallCheck {
  std::span<const TestQuery> queries;
  size_t level = 0;
};

// Sets those elements of `is_outlier` that the recall of both kinds of query requires.
void MarkMissedRows(const OutlierDetectionInput& input, std::span<const TestQuery> vector_queries,
                    std::span<const TestQuery> item_queries, std::vector<bool>& is_outlier) {
  std::vector<RecallCheck> failed_checks;
  for (const std::span<const TestQuery> queries : {vector_queries, item_queries}) {
    for (size_t level = 0; level < kCalibratedKs.size(); ++level) {
      if (!MeetsRecall(input, queries, level, QuerySubset::kAll, is_outlier))
        failed_checks.push_back({queries, level});
    }
  }
  double missed_row_count = 0;
  const auto mark_rows = [&](bool is_held_out) {
    for (const auto& [queries, level] : failed_checks) {
      for (size_t i = 0; i < queries.size(); ++i) {
        if (IsHeldOutQuery(i) != is_held_out) continue;
        for (const uint32_t row : queries[i].levels[level].missed_rows) {
          missed_row_count += is_outlier[row] ? 0 : 1;
          is_outlier[row] = true;
        }
      }
    }
  };
  const auto is_corrected = [&](const RecallCheck& check) {
    return MeetsRecall(input, check.queries, check.level, QuerySubset::kHeldOut, is_outlier);
  };
  // A few rows that many queries miss need not make outliers of all others.
  mark_rows(/*is_held_out=*/false);
  if (missed_row_count <= kMaxMissedRowFraction * static_cast<double>(input.row_count) &&
      std::ranges::all_of(failed_checks, is_corrected)) {
    mark_rows(/*is_held_out=*/true);
  } else {
    is_outlier.assign(input.row_count, true);
  }
}

// Appends searches by the ids of up to `max_count` rows. Returns the values that they refer to.
absl::StatusOr<std::vector<float>> AppendItemQueries(const OutlierDetectionInput& input,
                                                     const RequestParameters& parameters,
                                                     size_t max_count, size_t max_level,
                                                     std::vector<TestQuery>& queries) {
  std::vector<uint32_t> rows(std::min(input.row_count, max_count));
  for (size_t i = 0; i < rows.size(); ++i) rows[i] = i * input.row_count / rows.size();
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<float> values, input.read_vectors(rows));
  const MatrixView items = {values, input.quantizer->GetSchema().dimension};
  for (size_t i = 0; i < rows.size(); ++i)
    queries.push_back({items.GetRow(i), &parameters, {rows[i]}, max_level});
  return values;
}

// Returns the ascending rows and hits of the item `queries` that have far more hits among the rows
// than the rows' share of the catalog explains.
std::vector<uint32_t> SelectClusteredRows(const OutlierDetectionInput& input,
                                          std::span<const TestQuery> queries) {
  const double min_hit_count = kNeighbourCount * (GetRowFraction(input) + kMinExcessHitFraction);
  std::set<uint32_t> rows;
  for (const TestQuery& query : queries) {
    if (static_cast<double>(query.hits.size()) < min_hit_count) continue;
    rows.insert(query.excluded_rows.front());
    for (const Hit& hit : query.hits) rows.insert(hit.id);
  }
  return {rows.begin(), rows.end()};
}

struct MeasuredRows {
  DetectedOutliers outliers;
  // Ascending.
  std::vector<uint32_t> clustered_rows;
};

absl::StatusOr<MeasuredRows> MeasureRows(const OutlierDetectionInput& input,
                                         size_t max_neighbour_query_count) {
  LOCKSTEP_ASSIGN_OR_RETURN(const CalibratedParameters parameters,
                            ParseCalibration(input.calibration));
  const size_t sample_count = std::min(input.sample_queries.GetRowCount(), kMaxQueryCount);
  std::vector<TestQuery> queries;
  queries.reserve(sample_count);
  for (size_t i = 0; i < sample_count; ++i)
    queries.push_back({input.sample_queries.GetRow(i), &parameters.vector_queries});
  const RequestParameters& item_parameters = parameters.item_queries;
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::vector<float> item_values,
      AppendItemQueries(input, item_parameters, kMaxQueryCount, kCalibratedKs.size() - 1, queries));
  const size_t item_count = queries.size() - sample_count;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> neighbour_values,
                            AppendItemQueries(input, item_parameters, max_neighbour_query_count,
                                              kNeighbourLevel, queries));
  const auto vector_queries = std::span(queries).first(sample_count);
  const auto item_queries = std::span(queries).subspan(sample_count, item_count);
  const auto neighbour_queries = std::span(queries).subspan(sample_count + item_count);
  if (input.catalog != nullptr)
    LOCKSTEP_RETURN_IF_ERROR(MeasureCatalogScores(*input.catalog, queries));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint32_t> list_keys, FindTrueHits(input, queries));
  tbb::parallel_for(size_t{0}, queries.size(), [&](size_t i) {
    for (size_t level = 0; level <= queries[i].max_level; ++level)
      queries[i].levels[level] = ClassifyHits(*input.quantizer, list_keys, queries[i], level);
  });

  std::vector<bool> is_outlier(input.row_count);
  for (size_t row = 0; row < input.row_count; ++row)
    is_outlier[row] = list_keys[row] / kBandCount == input.quantizer->GetModel().GetOutlierCell();
  DetectedOutliers outliers = {.assigned_count =
                                   static_cast<size_t>(std::ranges::count(is_outlier, true))};
  MarkMissedRows(input, vector_queries, item_queries, is_outlier);
  for (uint32_t row = 0; row < input.row_count; ++row) {
    if (is_outlier[row]) outliers.rows.push_back(row);
  }
  return MeasuredRows{std::move(outliers), SelectClusteredRows(input, neighbour_queries)};
}

}  // namespace

absl::StatusOr<DetectedOutliers> DetectOutliers(const OutlierDetectionInput& input) {
  LOCKSTEP_ASSIGN_OR_RETURN(const MeasuredRows all, MeasureRows(input, kMaxNeighbourQueryCount));
  if (all.clustered_rows.empty() || all.outliers.rows.size() == input.row_count)
    return all.outliers;
  // Ordinary rows dilute the misses of new clusters, so those are also measured on their own.
  const auto get_input_row = [&](uint32_t row) { return all.clustered_rows[row]; };
  OutlierDetectionInput clustered_input = input;
  clustered_input.row_count = all.clustered_rows.size();
  clustered_input.read_vectors = [&](std::span<const uint32_t> rows) {
    std::vector<uint32_t> input_rows(rows.size());
    std::ranges::transform(rows, input_rows.begin(), get_input_row);
    return input.read_vectors(input_rows);
  };
  LOCKSTEP_ASSIGN_OR_RETURN(const MeasuredRows clustered,
                            MeasureRows(clustered_input, /*max_neighbour_query_count=*/0));
  std::set<uint32_t> rows(all.outliers.rows.begin(), all.outliers.rows.end());
  for (const uint32_t row : clustered.outliers.rows) rows.insert(get_input_row(row));
  return DetectedOutliers{{rows.begin(), rows.end()}, all.outliers.assigned_count};
}

}  // namespace lockstep::index
