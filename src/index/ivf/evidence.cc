#include "index/ivf/evidence.h"

#include <oneapi/tbb/enumerable_thread_specific.h>
#include <oneapi/tbb/parallel_for.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <mutex>
#include <numeric>

#include "index/ivf/binary_format.h"
#include "index/ivf/calibration.h"
#include "index/ivf/ivf_index.h"
#include "index/ivf/ivf_planner.h"
#include "index/ivf/row_scanner.h"
#include "index/kernels/score.h"
#include "index/searcher.h"
#include "index/segment/segment_builder.h"

namespace lockstep::index {
namespace {

constexpr size_t kExactChunkValueCount = size_t{1} << 21;
// A wide plan, and a narrow one that shows whether the very best rows are concentrated in a shard.
constexpr Effort kWideEffort = {.k = kMaxCalibratedK,
                                .log_tolerance = -22,
                                .spread_factor = 1.2F,
                                .candidate_cell_count = 2048};
constexpr Effort kNarrowEffort = {.k = 30, .log_tolerance = -8, .candidate_cell_count = 128};

struct ScoredRow {
  float score;
  SortKey estimate;
  uint32_t list;
};

// Of one query in one segment.
struct QueryEvidence {
  // By true score.
  std::vector<ScoredRow> best_rows;
  std::vector<SortKey> best_estimates;
};

MatrixView LimitQueries(MatrixView queries) {
  const size_t value_count = kMaxCalibrationQueryCount * queries.dimension;
  return {queries.values.first(std::min(value_count, queries.values.size())), queries.dimension};
}

uint64_t HashInput(const Quantizer& quantizer, MatrixView queries) {
  return XXH3_64bits_withSeed(queries.values.data(), queries.values.size_bytes(),
                              quantizer.GetHash());
}

absl::Status ValidateQueries(const Quantizer& quantizer, MatrixView queries) {
  const Schema schema = quantizer.GetSchema();
  if (queries.values.empty()) return absl::InvalidArgumentError("ivf needs sample queries");
  if (queries.dimension != schema.dimension) {
    return absl::InvalidArgumentError(fmt::format(
        "the sample queries have dimension {}, expected {}", queries.dimension, schema.dimension));
  }
  for (size_t i = 0; i < queries.GetRowCount(); ++i) {
    const absl::Status status = ValidateVector(schema.metric, queries.GetRow(i));
    if (!status.ok()) return AddContext(status, fmt::format("sample query {}", i));
  }
  return absl::OkStatus();
}

class EvidenceCollector {
 public:
  EvidenceCollector(const Segment& segment, const Quantizer& quantizer, MatrixView queries,
                    uint32_t shard_count)
      : segment_(&segment),
        index_(segment.GetIndex<IvfIndex>()),
        quantizer_(quantizer),
        queries_(queries),
        shard_count_(shard_count),
        evidence_(queries.GetRowCount()),
        exact_queries_(evidence_.size()),
        hits_(evidence_.size()) {}

  absl::StatusOr<std::vector<QueryEvidence>> CollectQueries() {
    tbb::parallel_for(size_t{0}, evidence_.size(), [&](size_t query) { ScanCodes(query); });
    const size_t chunk_row_count = kExactChunkValueCount / queries_.dimension;
    absl::Status status;
    tbb::parallel_for(size_t{0}, segment_->GetRowCount(), chunk_row_count, [&](size_t first) {
      const absl::Status chunk_status =
          SearchExactly(first, std::min(chunk_row_count, segment_->GetRowCount() - first));
      const std::scoped_lock lock(mutex_);
      status.Update(chunk_status);
    });
    LOCKSTEP_RETURN_IF_ERROR(status);
    tbb::parallel_for(size_t{0}, evidence_.size(), [&](size_t query) { DescribeHits(query); });
    return std::move(evidence_);
  }

 private:
  // Returns the segment's part of the catalog's rows in `probes`.
  double MeasureShare(std::span<const Probe> probes) const {
    const std::span<const uint32_t> offsets = index_.GetListOffsets();
    const size_t band_count = quantizer_.GetBands().size();
    double row_count = 0;
    double total_row_count = 1;
    for (const Probe& probe : probes) {
      row_count += offsets[(probe.cell + 1) * band_count] - offsets[probe.cell * band_count];
      total_row_count += quantizer_.GetCells()[probe.cell].row_count;
    }
    return row_count / total_row_count;
  }

  // Finds the best estimates, and from them a score that speeds up the exact search.
  void ScanCodes(size_t query) {
    const std::span<const float> vector = queries_.GetRow(query);
    const ProjectedQuery projected = quantizer_.GetProjection().ProjectQuery(vector);
    std::array<Plan, 2> plans = {Plan{.effort = kWideEffort, .query = projected},
                                 Plan{.effort = kNarrowEffort, .query = projected}};
    ChooseProbes(GetInstructionSet(), quantizer_, plans);
    const double share = std::max(
        {1.0 / shard_count_, MeasureShare(plans[0].probes), MeasureShare(plans[1].probes)});
    const auto row_count = static_cast<uint32_t>(kEvidenceRowCount * std::min(share, 1.0) + 8);
    RowScanner& scanner = scanners_.local();
    scanner.StartQuery(quantizer_, projected, {&segment_, 1}, row_count, nullptr);
    scanner.ScanProbes(plans[0].probes);
    std::vector<float> scores;
    for (const EstimatedRow& candidate : scanner.SelectCandidates()) {
      evidence_[query].best_estimates.push_back(candidate.key);
      scores.push_back(
          ComputeScore(segment_->GetSchema().metric, vector, segment_->GetVector(candidate.row)));
    }
    SearchQuery& exact_query = exact_queries_[query];
    exact_query = {.vector = vector, .limit = std::min(row_count, kMaxCalibratedK)};
    if (scores.size() < exact_query.limit) return;
    std::ranges::nth_element(scores, scores.begin() + exact_query.limit - 1, std::greater());
    exact_query.minimum_score = scores[exact_query.limit - 1];
  }

  // Searches a temporary exact segment, whose ids are the row numbers.
  absl::Status SearchExactly(size_t first_row, size_t row_count) {
    std::vector<uint64_t> rows(row_count);
    std::iota(rows.begin(), rows.end(), first_row);
    const uint32_t dimension = queries_.dimension;
    std::vector<float> values(row_count * dimension);
    segment_->ReadVectors(first_row, values);
    LOCKSTEP_ASSIGN_OR_RETURN(
        const PageBuffer bytes,
        BuildSegment({.schema = {segment_->GetSchema().metric, IndexType::kExact, dimension},
                      .ids = rows,
                      .vectors = {values, dimension}}));
    LOCKSTEP_ASSIGN_OR_RETURN(const std::unique_ptr<Segment> chunk,
                              Segment::Open(bytes.GetBytes()));
    const std::array<const Segment*, 1> segments = {chunk.get()};
    std::vector<SearchQuery> queries = exact_queries_;
    for (SearchQuery& query : queries) query.segments = segments;
    const auto results = Searcher().Search(queries, nullptr);
    const std::scoped_lock lock(mutex_);
    for (size_t i = 0; i < results.size(); ++i) {
      LOCKSTEP_RETURN_IF_ERROR(results[i].status());
      if (results[i]->hits.empty()) continue;
      std::vector<Hit> merged;
      std::ranges::merge(hits_[i], results[i]->hits, std::back_inserter(merged), RanksBefore);
      merged.resize(std::min<size_t>(merged.size(), queries[i].limit));
      hits_[i] = std::move(merged);
    }
    return absl::OkStatus();
  }

  void DescribeHits(size_t query) {
    const ProjectedQuery projected =
        quantizer_.GetProjection().ProjectQuery(queries_.GetRow(query));
    const std::vector<Hit>& hits = hits_[query];
    RowScanner& scanner = scanners_.local();
    scanner.StartQuery(quantizer_, projected, {&segment_, 1}, hits.size(), nullptr);
    const size_t code_size = GetCodeSizeBytes(quantizer_.GetProjection().rank);
    std::vector<uint32_t> cells(hits.size());
    for (size_t i = 0; i < hits.size(); ++i) cells[i] = index_.GetRowCells()[hits[i].id];
    std::vector<float> cell_terms;
    quantizer_.GetCentroids().ComputeCellTerms(GetInstructionSet(), projected, cells, cell_terms);
    for (size_t i = 0; i < hits.size(); ++i) {
      scanner.ScanRow(&index_.GetCodes()[hits[i].id * code_size], cell_terms[i]);
    }
    const std::span<const EstimatedRow> candidates = scanner.SelectCandidates();
    for (size_t i = 0; i < hits.size(); ++i) {
      uint32_t list = cells[i] * quantizer_.GetBands().size();
      while (index_.GetListOffsets()[list + 1] <= hits[i].id) ++list;
      evidence_[query].best_rows.push_back({hits[i].score, candidates[i].key, list});
    }
  }

  const Segment* segment_;
  const IvfIndex& index_;
  const Quantizer& quantizer_;
  MatrixView queries_;
  uint32_t shard_count_;
  tbb::enumerable_thread_specific<RowScanner> scanners_{GetInstructionSet()};
  // All by query.
  std::vector<QueryEvidence> evidence_;
  std::vector<SearchQuery> exact_queries_;
  std::mutex mutex_;
  std::vector<std::vector<Hit>> hits_;
};

bool ReadQueryEvidence(std::string_view& bytes, const Quantizer& quantizer,
                       QueryEvidence& evidence) {
  std::array<uint32_t, 2> counts = {};
  return ReadValue(bytes, counts) && ReadArray(bytes, counts[0], evidence.best_rows) &&
         ReadArray(bytes, counts[1], evidence.best_estimates) &&
         std::ranges::all_of(evidence.best_rows, [&](const ScoredRow& row) {
           return row.list < quantizer.GetListCount() && !std::isnan(row.score);
         });
}

std::vector<TrueHit> MergeShards(std::span<const QueryEvidence> shards) {
  std::vector<std::pair<ScoredRow, uint32_t>> rows;
  std::vector<SortKey> estimates;
  for (uint32_t shard = 0; shard < shards.size(); ++shard) {
    for (const ScoredRow& row : shards[shard].best_rows) rows.emplace_back(row, shard);
    std::ranges::copy(shards[shard].best_estimates, std::back_inserter(estimates));
  }
  std::ranges::stable_sort(rows, std::greater(), [](const auto& row) { return row.first.score; });
  rows.resize(std::min<size_t>(rows.size(), kMaxCalibratedK));
  std::ranges::sort(estimates, std::greater());
  std::vector<TrueHit> hits;
  hits.reserve(rows.size());
  for (const auto& [row, shard] : rows) {
    const auto rank = std::ranges::lower_bound(estimates, row.estimate, std::greater());
    hits.push_back(
        {row.list, shard, row.estimate, static_cast<uint32_t>(rank - estimates.begin())});
  }
  return hits;
}

}  // namespace

absl::StatusOr<std::string> CollectEvidence(const Segment& segment, const Quantizer& quantizer,
                                            MatrixView queries, uint32_t shard_count) {
  queries = LimitQueries(queries);
  LOCKSTEP_RETURN_IF_ERROR(ValidateQueries(quantizer, queries));
  if (segment.GetSchema() != quantizer.GetSchema() ||
      !segment.GetIndex<IvfIndex>().MatchesQuantizer(quantizer)) {
    return absl::InvalidArgumentError(fmt::format(
        "the segment of shard {} was not built with this quantizer", segment.GetShard()));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::vector<QueryEvidence> evidence,
      EvidenceCollector(segment, quantizer, queries, std::max(shard_count, 1U)).CollectQueries());
  std::string bytes;
  AppendValue(bytes, HashInput(quantizer, queries));
  for (const QueryEvidence& query : evidence) {
    AppendValue(bytes, static_cast<uint32_t>(query.best_rows.size()));
    AppendValue(bytes, static_cast<uint32_t>(query.best_estimates.size()));
    AppendArray(bytes, query.best_rows);
    AppendArray(bytes, query.best_estimates);
  }
  return bytes;
}

absl::StatusOr<std::vector<std::vector<TrueHit>>> MergeEvidence(
    const Quantizer& quantizer, MatrixView queries, std::span<const std::string> evidence) {
  queries = LimitQueries(queries);
  LOCKSTEP_RETURN_IF_ERROR(ValidateQueries(quantizer, queries));
  const uint64_t expected_hash = HashInput(quantizer, queries);
  std::vector by_query(queries.GetRowCount(), std::vector<QueryEvidence>(evidence.size()));
  for (size_t shard = 0; shard < evidence.size(); ++shard) {
    std::string_view bytes = evidence[shard];
    uint64_t hash = 0;
    if (!ReadValue(bytes, hash) || hash != expected_hash) {
      return absl::InvalidArgumentError(fmt::format(
          "the evidence of shard {} was collected with another quantizer or other queries", shard));
    }
    for (std::vector<QueryEvidence>& shards : by_query) {
      if (!ReadQueryEvidence(bytes, quantizer, shards[shard])) {
        return absl::DataLossError(fmt::format("the evidence of shard {} is corrupt", shard));
      }
    }
  }
  std::vector<std::vector<TrueHit>> hits(by_query.size());
  tbb::parallel_for(size_t{0}, hits.size(), [&](size_t i) { hits[i] = MergeShards(by_query[i]); });
  return hits;
}

}  // namespace lockstep::index
