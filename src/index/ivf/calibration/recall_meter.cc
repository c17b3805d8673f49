#include "index/ivf/calibration/recall_meter.h"

#include <oneapi/tbb/enumerable_thread_specific.h>
#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <array>
#include <iterator>

#include "index/catalog_planner.h"
#include "index/ivf/planning/hit_model.h"
#include "index/merged_lists.h"
#include "index/searcher.h"
#include "index/segment/segment.h"
#include "index/segment/segment_builder.h"

namespace lockstep::index {
namespace {

constexpr size_t kBatchSize = 32;
constexpr size_t kMinSegmentHitCount = 200;
// A search for the highest k finds its last hit within these ranks, unless it misses the gates by
// far.
constexpr uint32_t kRecordedHitCount = 2 * kCalibratedKs.back();

// Ascending.
std::vector<uint64_t> ListOutlierIds(const SearchedSegments& searched) {
  std::vector<uint64_t> ids;
  for (const Segment* segment : searched.segments) {
    const ListDirectory& lists = segment->GetLists();
    const uint32_t* const offsets =
        lists.FindOffsets(searched.quantizer->GetModel().GetOutlierCell());
    if (offsets == nullptr) continue;
    std::ranges::copy(segment->GetIds().first(offsets[lists.GetBandCount()]).subspan(offsets[0]),
                      std::back_inserter(ids));
  }
  std::ranges::sort(ids);
  return ids;
}

}  // namespace

std::vector<absl::StatusOr<SearchResult>> SearchRowsExactly(Metric metric,
                                                            std::span<const uint64_t> ids,
                                                            MatrixView vectors,
                                                            std::vector<SearchQuery> queries) {
  const PageBuffer bytes = BuildSegment({.schema = {metric, IndexType::kExact, vectors.dimension},
                                         .ids = ids,
                                         .vectors = vectors})
                               .value();
  const std::unique_ptr<Segment> exact = Segment::Open(bytes.GetBytes()).value();
  const Segment* const segments[] = {exact.get()};
  for (SearchQuery& query : queries) query.segments = segments;
  return Searcher().Search(queries, nullptr);
}

SearchQuery RecallMeter::MakeQuery(size_t query_index, uint32_t limit) const {
  SearchQuery query = {.vector = queries_.GetRow(query_index), .limit = limit};
  if (!excluded_ids_.empty()) query.exclude_ids = {&excluded_ids_[query_index], 1};
  return query;
}

std::vector<SearchResult> RecallMeter::SearchQueries(const SearchedSegments& searched, uint32_t k,
                                                     std::span<const size_t> query_indexes,
                                                     const SearchParameters& parameters) const {
  std::vector<SearchResult> results(query_indexes.size());
  CalibratedParameters calibration;
  calibration.vector_queries.levels.fill(parameters);
  calibration.vector_queries.allowed_miss = allowed_miss_;
  calibration.vector_queries.distances = distances_;
  PlannedCatalog catalog = {.quantizer = searched.quantizer};
  for (const Segment* segment : searched.segments) catalog.row_count += segment->GetRowCount();
  tbb::enumerable_thread_specific<Searcher> searchers;
  tbb::enumerable_thread_specific<std::array<CatalogPlanner, kBatchSize>> thread_planners;
  tbb::parallel_for(size_t{0}, results.size(), kBatchSize, [&](size_t first) {
    Searcher& searcher = searchers.local();
    std::array<CatalogPlanner, kBatchSize>& planners = thread_planners.local();
    std::vector<SearchQuery> queries;
    for (size_t i = first; i < std::min(first + kBatchSize, results.size()); ++i) {
      SearchQuery& query = queries.emplace_back(MakeQuery(query_indexes[i], k));
      query.calibration = &calibration;
      query.segments = searched.segments;
      query.merged_lists = searched.merged_lists;
      if (!searched.has_all_vectors) query.recorded_scores = &recorded_scores_[query_indexes[i]];
      query.k = k;
      if (planners[i - first].PlanQuery(catalog, query)) query.plan = planners[i - first].GetPlan();
    }
    auto batch_results = searcher.Search(queries, searched.quantizer);
    for (size_t i = 0; i < queries.size(); ++i) {
      SearchResult& result = results[first + i] = std::move(batch_results[i]).value();
      if (queries[i].plan.empty() || planners[i].AcceptsHits(result.hits)) continue;
      queries[i].plan = kFailedPlan;
      // The failed pass is not counted, because a router stops planning if many plans fail.
      result = searcher.Search({&queries[i], 1}, searched.quantizer)[0].value();
    }
  });
  return results;
}

std::vector<SearchQuery> RecallMeter::ListExactQueries(const SearchedSegments& searched) const {
  std::vector<SearchQuery> queries(queries_.GetRowCount());
  for (size_t i = 0; i < queries.size(); ++i)
    queries[i] = MakeQuery(i, searched.has_all_vectors ? kCalibratedKs.back() : kRecordedHitCount);
  return queries;
}

void RecallMeter::SetTrueHits(const SearchedSegments& searched,
                              std::span<std::vector<Hit>> true_hits) {
  true_hits_.assign(std::move_iterator(true_hits.begin()), std::move_iterator(true_hits.end()));
  if (searched.has_all_vectors) return;
  recorded_scores_.resize(true_hits_.size());
  tbb::parallel_for(size_t{0}, true_hits_.size(), [&](size_t i) {
    recorded_scores_[i] = RecordedScores(true_hits_[i]);
    true_hits_[i].resize(std::min<size_t>(true_hits_[i].size(), kCalibratedKs.back()));
    true_hits_[i].shrink_to_fit();
  });
}

std::vector<float> RecallMeter::PredictHitCounts(const SearchedSegments& searched, uint32_t k,
                                                 float spread_factor, size_t query_count,
                                                 bool adds_outliers) const {
  const std::vector<uint64_t> outlier_ids =
      adds_outliers ? ListOutlierIds(searched) : std::vector<uint64_t>();
  std::vector<std::span<const BandValues>> list_sizes;
  float row_count = 0;
  for (const auto& lists : searched.merged_lists) {
    if (lists->GetListSizes().empty()) continue;
    list_sizes.push_back(lists->GetListSizes());
    row_count += static_cast<float>(lists->GetRowCount());
  }
  std::vector<float> counts(std::min(query_count, true_hits_.size()), -1);
  tbb::parallel_for(size_t{0}, counts.size(), [&](size_t i) {
    if (true_hits_[i].size() < k) return;
    QueryTerms terms;
    searched.quantizer->GetTransform().TransformQuery(queries_.GetRow(i), terms);
    HitModel model;
    model.StartQuery(GetInstructionSet(), *searched.quantizer, terms, list_sizes, row_count, 1,
                     spread_factor);
    model.PredictScore(static_cast<float>(k), {});
    counts[i] = model.PredictHits(terms.ScaleScore(true_hits_[i][k - 1].score), {}).GetHitCount();
    for (const Hit& hit : std::span(true_hits_[i]).first(k))
      counts[i] += std::ranges::binary_search(outlier_ids, hit.id) ? 1 : 0;
  });
  std::erase_if(counts, [](float count) { return !(count >= 0); });
  std::ranges::sort(counts);
  return counts;
}

RecallMeasurement RecallMeter::MeasureRecall(const SearchedSegments& searched, uint32_t k,
                                             QuerySubset subset,
                                             const SearchParameters& parameters) const {
  std::vector<size_t> query_indexes;
  for (size_t i = 0; i < queries_.GetRowCount(); ++i) {
    if (subset == QuerySubset::kAll || IsHeldOutQuery(i) == (subset == QuerySubset::kHeldOut)) {
      query_indexes.push_back(i);
    }
  }
  if (query_indexes.empty()) return MeasureRecall(searched, k, QuerySubset::kAll, parameters);
  const std::vector<SearchResult> results = SearchQueries(searched, k, query_indexes, parameters);
  const auto query_count = static_cast<double>(results.size());
  RecallMeasurement measurement;
  std::vector<size_t> expected_counts(searched.segments.size());
  std::vector<size_t> found_counts(searched.segments.size());
  for (size_t i = 0; i < results.size(); ++i) {
    const std::vector<Hit>& expected = true_hits_[query_indexes[i]];
    const size_t expected_count = std::min<size_t>(expected.size(), k);
    // Both are in the order of an answer, so the true hits that were found come first.
    const std::vector<Hit>& hits = results[i].hits;
    size_t found_count = 0;
    for (size_t rank = 0; rank < expected_count; ++rank) {
      const Hit& hit = expected[rank];
      const bool is_found = found_count < hits.size() && hits[found_count].score == hit.score;
      ++expected_counts[hit.location];
      found_counts[hit.location] += is_found ? 1 : 0;
      found_count += is_found ? 1 : 0;
    }
    measurement.recalls.push_back(
        expected_count == 0 ? 1 : static_cast<double>(found_count) / expected_count);
    measurement.mean += measurement.recalls.back();
    measurement.work.scanned_row_count += results[i].scanned_row_count / query_count;
    measurement.work.refined_row_count += results[i].refined_row_count / query_count;
    measurement.work.rescored_row_count += results[i].rescored_row_count / query_count;
    measurement.work.probed_cell_count += results[i].probed_cell_count / query_count;
    measurement.work.pass_count += results[i].round_count / query_count;
  }
  measurement.mean /= query_count;
  std::ranges::sort(measurement.recalls);
  for (size_t i = 0; i < expected_counts.size(); ++i) {
    if (expected_counts[i] < kMinSegmentHitCount) continue;
    measurement.worst_segment = std::min(measurement.worst_segment,
                                         static_cast<double>(found_counts[i]) / expected_counts[i]);
  }
  return measurement;
}

}  // namespace lockstep::index
