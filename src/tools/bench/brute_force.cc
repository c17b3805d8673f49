#include "tools/bench/brute_force.h"

#include <tbb/enumerable_thread_specific.h>
#include <tbb/parallel_for.h>

#include <Eigen/Core>
#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>

#include "index/kernels/float16.h"
#include "query/attribute_query.h"
#include "version/id_hash.h"

namespace lockstep::bench {
namespace {

using index::Metric;
using QueriesById = absl::flat_hash_map<uint64_t, std::vector<uint32_t>>;

constexpr size_t kBlockRowCount = 1024;
constexpr size_t kTileRowCount = 8;
constexpr size_t kTileQueryCount = 16;
using Lanes = float __attribute__((vector_size(kTileQueryCount * sizeof(float))));

double GetRelativeTolerance(size_t dimension) {
  return (dimension + 8) * static_cast<double>(std::numeric_limits<float>::epsilon());
}

auto MapVector(std::span<const float> values) {
  return Eigen::Map<const Eigen::VectorXf>(values.data(), values.size()).cast<double>();
}

bool IsBetter(const ReferenceItem& left, const ReferenceItem& right) {
  return left.score != right.score ? left.score > right.score : left.id < right.id;
}

// On x86-64 a long double holds every int64 exactly.
bool IsInRange(const index::Attribute& attribute, uint64_t row, const v1::AttributeRange& range) {
  const std::string_view bytes = attribute.values.GetValue(row);
  if (bytes.size() != index::kNumberBytes) return false;
  const bool is_integer = attribute.type == index::ValueType::kInt64;
  const auto subtract_bound = [&](long double bound) -> long double {
    if (is_integer) return index::DecodeInteger(bytes) - bound;
    return bytes.compare(index::EncodeFloat(static_cast<double>(bound), attribute.type));
  };
  return !(range.has_min() && subtract_bound(range.min()) < 0) &&
         !(range.has_max() && subtract_bound(range.max()) > 0) &&
         !(range.has_integer_min() && subtract_bound(range.integer_min()) < 0) &&
         !(range.has_integer_max() && subtract_bound(range.integer_max()) > 0);
}

bool PassesFilter(const CatalogPart& part, uint64_t row, const v1::TagFilter& filter) {
  const auto has_tag = [&](const std::string& tag) { return part.has_tag(row, tag); };
  const auto has_any = [&](const auto& tags) {
    return tags.empty() || std::ranges::any_of(tags, has_tag);
  };
  const auto is_in_range = [&](const v1::AttributeRange& range) {
    return IsInRange(*part.columns->FindAttribute(range.attribute()), row, range);
  };
  const auto has_value = [&](const v1::ValueCondition& condition) {
    const index::Attribute& attribute = *part.columns->FindAttribute(condition.attribute());
    const auto is_equal = [&](const v1::AttributeValue& value) {
      return query::EncodeFilterValue(value, attribute.type) == attribute.values.GetValue(row);
    };
    return (condition.any_of().empty() || std::ranges::any_of(condition.any_of(), is_equal)) &&
           std::ranges::none_of(condition.none_of(), is_equal);
  };
  return std::ranges::all_of(filter.all_of(), has_tag) && has_any(filter.any_of()) &&
         std::ranges::all_of(filter.any_of_groups(),
                             [&](auto& group) { return has_any(group.tags()); }) &&
         std::ranges::none_of(filter.none_of(), has_tag) &&
         std::ranges::all_of(filter.ranges(), is_in_range) &&
         std::ranges::all_of(filter.values(), has_value);
}

absl::Status CheckAttributes(const CatalogPart& part, const v1::SearchRequest& request) {
  std::vector<std::string> names;
  for (const auto& range : request.filter().ranges()) names.push_back(range.attribute());
  for (const auto& values : request.filter().values()) names.push_back(values.attribute());
  if (request.has_group_limit()) names.push_back(request.group_limit().attribute());
  for (const std::string& name : names) {
    if (part.columns->FindAttribute(name) != nullptr) continue;
    return absl::InvalidArgumentError(
        fmt::format("the \"attributes\" of --catalogs lack {:?}", name));
  }
  return absl::OkStatus();
}

// `heap` has the worst item first, and keeps the best `k` within the group limit.
void OfferItem(const ReferenceItem& item, size_t k, int max_group_count,
               std::vector<ReferenceItem>& heap) {
  heap.push_back(item);
  std::ranges::push_heap(heap, IsBetter);
  if (!item.group.empty() &&
      std::ranges::count(heap, item.group, &ReferenceItem::group) > max_group_count) {
    heap.erase(std::ranges::max_element(heap, [&](const auto& left, const auto& right) {
      return right.group == item.group && (left.group != item.group || IsBetter(left, right));
    }));
    std::ranges::make_heap(heap, IsBetter);
  } else if (heap.size() > k) {
    std::ranges::pop_heap(heap, IsBetter);
    heap.pop_back();
  }
}

// Rounds to nearest, with ties to even.
void RoundRowsToFloat16(Metric metric, std::span<float> values, size_t dimension) {
  for (size_t first = 0; metric == Metric::kCosine && first < values.size(); first += dimension) {
    index::ScaleIntoFloat16Range(values.subspan(first, dimension));
  }
  for (float& value : values) value = static_cast<float>(Eigen::half(value));
}

void SetScore(Metric metric, std::span<const float> query, std::span<const float> row,
              ReferenceItem& item) {
  const double norm_product = MapVector(query).norm() * MapVector(row).norm();
  item.score = MapVector(query).dot(MapVector(row));
  item.tolerance = GetRelativeTolerance(query.size());
  if (metric == Metric::kDot) {
    item.tolerance *= norm_product;
  } else if (metric == Metric::kCosine) {
    item.score = norm_product > 0 ? item.score / norm_product : 0;
  } else {
    item.score = -(MapVector(query) - MapVector(row)).squaredNorm();
    item.tolerance *= -item.score;
  }
}

// Appends row * kTileQueryCount + query to `candidates` for each pair whose dot product plus the
// row's bias reaches the query's threshold. `queries` is transposed: one Lanes per dimension.
// Eigen's product is limited to the baseline instruction set, which is 8 times slower here.
__attribute__((target_clones("avx512f", "avx2", "default"))) void FindCandidates(
    const float* rows, const float* biases, size_t row_count, size_t dimension,
    const float* queries, const float* thresholds, std::vector<uint32_t>& candidates) {
#pragma clang fp contract(fast)
  Lanes threshold_lanes;
  std::memcpy(&threshold_lanes, thresholds, sizeof(Lanes));
  for (size_t first_row = 0; first_row < row_count; first_row += kTileRowCount) {
    Lanes sums[kTileRowCount] = {};
    for (size_t column = 0; column < dimension; ++column) {
      Lanes query_lanes;
      std::memcpy(&query_lanes, queries + column * kTileQueryCount, sizeof(Lanes));
#pragma unroll
      for (size_t row = 0; row < kTileRowCount; ++row) {
        sums[row] += query_lanes * rows[(first_row + row) * dimension + column];
      }
    }
#pragma unroll
    for (size_t row = 0; row < kTileRowCount; ++row) {
      const auto passed = sums[row] + biases[first_row + row] >= threshold_lanes;
      if (__builtin_reduce_or(passed) == 0 || first_row + row >= row_count) continue;
      for (size_t query = 0; query < kTileQueryCount; ++query) {
        if (passed[query] != 0) candidates.push_back((first_row + row) * kTileQueryCount + query);
      }
    }
  }
}

// One thread's share of a search: a float32 pass selects candidates, and float64 decides.
class Scanner {
 public:
  Scanner(const Catalog& catalog, std::span<const ReferenceQuery> queries,
          const QueriesById& queries_by_id, const v1::SearchRequest& request, size_t k)
      : catalog_(catalog),
        queries_(queries),
        queries_by_id_(queries_by_id),
        request_(request),
        k_(k),
        dimension_(catalog.parts[0].vectors->GetDimension()),
        rows_(kBlockRowCount * dimension_),
        scaled_rows_(rows_.size()),
        transposed_queries_((queries.size() + kTileQueryCount) * dimension_),
        answers_(queries.size()) {
    for (size_t query = 0; query < queries.size(); ++query) {
      const size_t lane = query % kTileQueryCount;
      for (size_t column = 0; column < dimension_; ++column) {
        transposed_queries_[(query - lane) * dimension_ + column * kTileQueryCount + lane] =
            queries[query].vector[column];
      }
      query_norms_.push_back(MapVector(queries[query].vector).norm());
    }
  }

  void ScanBlock(const CatalogPart& part, uint64_t first_row) {
    if (status_.ok()) status_ = ReadBlock(part, first_row);
    if (!status_.ok()) return;
    if (catalog_.is_float16)
      RoundRowsToFloat16(catalog_.metric, std::span(rows_).first(items_.size() * dimension_),
                         dimension_);
    ScoreReturnedIds();
    const double max_row_norm = ScaleRows();
    for (size_t first = 0; first < queries_.size(); first += kTileQueryCount) {
      std::array<float, kTileQueryCount> thresholds{};
      for (size_t lane = 0; lane < kTileQueryCount; ++lane) {
        thresholds[lane] = GetThreshold(first + lane, max_row_norm);
      }
      candidates_.clear();
      FindCandidates(scaled_rows_.data(), biases_.data(), items_.size(), dimension_,
                     &transposed_queries_[first * dimension_], thresholds.data(), candidates_);
      for (const uint32_t candidate : candidates_) {
        const size_t query = first + candidate % kTileQueryCount;
        if (!IsVisible(query, candidate / kTileQueryCount)) continue;
        OfferItem(ScoreRow(query, candidate / kTileQueryCount), k_,
                  request_.group_limit().max_count(), answers_[query].top_items);
      }
    }
  }

  const absl::Status& GetStatus() const { return status_; }
  // Each `top_items` is a heap with the worst item first.
  const std::vector<ReferenceAnswer>& GetAnswers() const { return answers_; }

 private:
  std::span<float> GetRow(size_t row) {
    return std::span(rows_).subspan(row * dimension_, dimension_);
  }

  // Reads each run of consecutive included rows with one call.
  absl::Status ReadBlock(const CatalogPart& part, uint64_t first_row) {
    const uint64_t end_row = std::min(first_row + kBlockRowCount, part.vectors->GetRowCount());
    items_.clear();
    const auto* groups = part.columns->FindAttribute(request_.group_limit().attribute());
    size_t run_length = 0;
    for (uint64_t row = first_row; row <= end_row; ++row) {
      if (row < end_row) {
        const uint64_t id = part.ids ? (*part.ids)[row] : row;
        const uint32_t shard = part.shard_assignment
                                   ? (*part.shard_assignment)[row]
                                   : version::GetDefaultShard(id, catalog_.shard_count);
        if (part.included_shards[shard] && PassesFilter(part, row, request_.filter()) &&
            !catalog_.blocked_ids.contains(id)) {
          items_.push_back(
              {.id = id,
               .shard = shard,
               .group = groups ? groups->values.GetValue(row) : "",
               .positions = part.get_positions ? part.get_positions(row, id) : PositionRange()});
          ++run_length;
          continue;
        }
      }
      if (run_length == 0) continue;
      LOCKSTEP_RETURN_IF_ERROR(part.vectors->ReadRows(
          row - run_length, {GetRow(items_.size() - run_length).data(), run_length * dimension_}));
      run_length = 0;
    }
    return absl::OkStatus();
  }

  bool IsVisible(size_t query, size_t row) const {
    return items_[row].positions.ContainsPosition(queries_[query].log_position);
  }

  ReferenceItem ScoreRow(size_t query, size_t row) {
    ReferenceItem item = items_[row];
    SetScore(catalog_.metric, queries_[query].vector, GetRow(row), item);
    return item;
  }

  void ScoreReturnedIds() {
    for (size_t row = 0; row < items_.size(); ++row) {
      const auto entry = queries_by_id_.find(items_[row].id);
      if (entry == queries_by_id_.end()) continue;
      for (const uint32_t query : entry->second) {
        if (IsVisible(query, row))
          answers_[query].returned_items[items_[row].id] = ScoreRow(query, row);
      }
    }
  }

  // Turns every metric into a dot product plus a bias. Returns the largest norm of a scaled row.
  double ScaleRows() {
    double max_norm = 0;
    for (size_t row = 0; row < items_.size(); ++row) {
      const double norm = MapVector(GetRow(row)).norm();
      const float scale = catalog_.metric == Metric::kCosine && norm > 0 ? 1 / norm : 1;
      std::ranges::transform(GetRow(row), &scaled_rows_[row * dimension_],
                             [scale](float value) { return value * scale; });
      biases_[row] = catalog_.metric == Metric::kL2 ? -norm * norm / 2 : 0;
      max_norm = std::max(max_norm, norm * scale);
    }
    return max_norm;
  }

  // Returns the k-th best score so far on the scale of ScaleRows, less the float32 rounding error.
  float GetThreshold(size_t query, double max_row_norm) const {
    if (query >= queries_.size()) return std::numeric_limits<float>::infinity();
    if (answers_[query].top_items.size() < k_) return -std::numeric_limits<float>::infinity();
    const double score = answers_[query].top_items.front().score;
    const double norm = query_norms_[query];
    const double tolerance = GetRelativeTolerance(dimension_) * max_row_norm;
    if (catalog_.metric == Metric::kL2) {
      return (score + norm * norm) / 2 - tolerance * (norm + max_row_norm);
    }
    return (catalog_.metric == Metric::kCosine ? score * norm : score) - tolerance * norm;
  }

  const Catalog& catalog_;
  std::span<const ReferenceQuery> queries_;
  const QueriesById& queries_by_id_;
  const v1::SearchRequest& request_;
  size_t k_;
  size_t dimension_;
  std::vector<float> rows_;
  std::vector<float> scaled_rows_;
  std::array<float, kBlockRowCount> biases_{};
  std::vector<ReferenceItem> items_;
  std::vector<float> transposed_queries_;
  std::vector<double> query_norms_;
  std::vector<uint32_t> candidates_;
  std::vector<ReferenceAnswer> answers_;
  absl::Status status_;
};

}  // namespace

absl::StatusOr<std::vector<ReferenceAnswer>> SearchCatalog(const Catalog& catalog,
                                                           std::span<const ReferenceQuery> queries,
                                                           const v1::SearchRequest& request,
                                                           size_t k) {
  QueriesById queries_by_id;
  for (size_t query = 0; query < queries.size(); ++query) {
    for (const uint64_t id : queries[query].returned_ids) queries_by_id[id].push_back(query);
  }
  tbb::enumerable_thread_specific<Scanner> scanners(
      [&] { return Scanner(catalog, queries, queries_by_id, request, k); });
  for (const CatalogPart& part : catalog.parts) {
    LOCKSTEP_RETURN_IF_ERROR(CheckAttributes(part, request));
    tbb::parallel_for<uint64_t>(0, part.vectors->GetRowCount(), kBlockRowCount,
                                [&](uint64_t row) { scanners.local().ScanBlock(part, row); });
  }

  std::vector<ReferenceAnswer> answers(queries.size());
  for (const Scanner& scanner : scanners) {
    LOCKSTEP_RETURN_IF_ERROR(scanner.GetStatus());
    for (size_t query = 0; query < queries.size(); ++query) {
      const ReferenceAnswer& partial = scanner.GetAnswers()[query];
      for (const ReferenceItem& item : partial.top_items) {
        OfferItem(item, k, request.group_limit().max_count(), answers[query].top_items);
      }
      answers[query].returned_items.insert(partial.returned_items.begin(),
                                           partial.returned_items.end());
    }
  }
  for (ReferenceAnswer& answer : answers) std::ranges::sort(answer.top_items, IsBetter);
  return answers;
}

}  // namespace lockstep::bench
