#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "index/ivf/planning/search_parameters.h"
#include "index/ivf/search/recorded_scores.h"
#include "index/quantizer.h"
#include "index/types.h"

namespace lockstep::index {

// Of every three sample queries one is held out: only the final measurement of recall uses it.
inline bool IsHeldOutQuery(size_t query_index) { return query_index % 3 == 2; }

enum class QuerySubset : uint8_t { kAll, kFitting, kHeldOut };

// The caller owns everything referenced.
struct SearchedSegments {
  const Quantizer* quantizer = nullptr;
  std::span<const Segment* const> segments;
  std::span<const std::shared_ptr<const MergedLists>> merged_lists;
  // See StreamedCatalog.
  bool has_all_vectors = true;
};

// Means per query.
struct SearchWork {
  double scanned_row_count = 0;
  double refined_row_count = 0;
  double rescored_row_count = 0;
  double probed_cell_count = 0;
  double pass_count = 0;
};

struct RecallMeasurement {
  // Ascending, one per query.
  std::vector<double> recalls;
  double mean = 0;
  // Of the segments that hold enough hits to tell.
  double worst_segment = 1;
  SearchWork work;

  double GetQuantile(double fraction) const {
    return recalls[static_cast<size_t>(fraction * recalls.size())];
  }
};

// Returns the true hits of `queries` among the valid `vectors`, which have the unique `ids`.
std::vector<absl::StatusOr<SearchResult>> SearchRowsExactly(Metric metric,
                                                            std::span<const uint64_t> ids,
                                                            MatrixView vectors,
                                                            std::vector<SearchQuery> queries);

// Measures the recall of real searches, on all threads of the current oneTBB arena. Not
// thread-safe.
class RecallMeter {
 public:
  // `queries` are valid and outlive this object. `excluded_ids` is empty, or has the id that each
  // query excludes.
  RecallMeter(MatrixView queries, std::vector<uint64_t> excluded_ids, double target_recall)
      : queries_(queries),
        excluded_ids_(std::move(excluded_ids)),
        allowed_miss_(static_cast<float>(1 - target_recall)) {}

  // Queries outside `distances` are then searched as unusual ones, as a node does.
  void SetDistanceRange(FeatureRange distances) { distances_ = distances; }
  // Returns the searches whose true hits SetTrueHits takes.
  std::vector<SearchQuery> ListExactQueries(const SearchedSegments& searched) const;
  // `true_hits` are from StreamedCatalog::FindTrueHits, and are moved.
  void SetTrueHits(const SearchedSegments& searched, std::span<std::vector<Hit>> true_hits);

  // Plans and checks each search as a router does. An empty `subset` stands for all queries.
  RecallMeasurement MeasureRecall(const SearchedSegments& searched, uint32_t k, QuerySubset subset,
                                  const SearchParameters& parameters) const;
  // Returns, in ascending order, the hits that the model predicts at the true k-th score of each of
  // the first `query_count` queries that has one. The model omits the outliers, whose true hits
  // `adds_outliers` adds.
  std::vector<float> PredictHitCounts(const SearchedSegments& searched, uint32_t k,
                                      float spread_factor, size_t query_count,
                                      bool adds_outliers) const;

 private:
  SearchQuery MakeQuery(size_t query_index, uint32_t limit) const;
  // Returns the result of each of `query_indexes`.
  std::vector<SearchResult> SearchQueries(const SearchedSegments& searched, uint32_t k,
                                          std::span<const size_t> query_indexes,
                                          const SearchParameters& parameters) const;

  MatrixView queries_;
  std::vector<uint64_t> excluded_ids_;
  float allowed_miss_;
  FeatureRange distances_;
  // By query, best first. Hit::location is the index in SearchedSegments::segments.
  std::vector<std::vector<Hit>> true_hits_;
  // By query. Empty if the segments have their vectors.
  std::vector<RecordedScores> recorded_scores_;
};

}  // namespace lockstep::index
