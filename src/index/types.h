// The value types of the index interface.

#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

namespace lockstep::index {

inline constexpr uint32_t kMaxDimension = 4096;
inline constexpr uint32_t kMaxK = 10'000;
inline constexpr size_t kMaxQueryVectorCount = 8;

struct CalibratedParameters;
class IdSet;
class MergedLists;
class RecordedScores;

enum class Metric : uint8_t { kDot, kCosine, kL2 };
enum class IndexType : uint8_t { kExact, kIvf };
// How a segment stores its vectors. The segments of one version may differ in it.
enum class VectorType : uint8_t { kFloat32, kFloat16 };

absl::StatusOr<Metric> ParseMetric(std::string_view name);
absl::StatusOr<IndexType> ParseIndexType(std::string_view name);
absl::StatusOr<VectorType> ParseVectorType(std::string_view name);
std::string_view GetMetricName(Metric metric);
std::string_view GetIndexTypeName(IndexType type);
std::string_view GetVectorTypeName(VectorType type);

inline size_t GetValueSizeBytes(VectorType type) { return type == VectorType::kFloat16 ? 2 : 4; }

// What all segments of one version have in common.
struct Schema {
  Metric metric = Metric::kDot;
  IndexType type = IndexType::kExact;
  uint32_t dimension = 0;

  bool operator==(const Schema&) const = default;
};

// Row-major vectors owned by the caller.
struct MatrixView {
  std::span<const float> values;
  uint32_t dimension = 0;

  size_t GetRowCount() const { return values.size() / dimension; }
  std::span<const float> GetRow(size_t row) const {
    return values.subspan(row * dimension, dimension);
  }
};

inline constexpr uint32_t kLocationShardModulus = 64;

struct Hit {
  uint64_t id = 0;
  float score = 0;
  // Where the hit's string id and attributes are. A search sets it, as a hint that may overflow, to
  // row * kLocationShardModulus + shard % kLocationShardModulus.
  uint32_t location = 0;

  bool operator==(const Hit& other) const { return id == other.id && score == other.score; }
};

// Descending score, then ascending unsigned id.
inline bool RanksBefore(const Hit& left, const Hit& right) {
  return left.score != right.score ? left.score > right.score : left.id < right.id;
}

// The order of an answer: that of RanksBefore, with the ids read in their version's type.
struct RankOrder {
  bool has_signed_ids = false;

  // Keys ascend with the ids. The conversion is its own inverse.
  uint64_t GetIdKey(uint64_t id) const { return id ^ (uint64_t{has_signed_ids} << 63); }
  bool operator()(const Hit& left, const Hit& right) const {
    return RanksBefore({GetIdKey(left.id), left.score}, {GetIdKey(right.id), right.score});
  }
};

// Both bounds are included, and in the encoding of columns/value.h.
struct ValueRange {
  std::string attribute;
  std::string min;
  std::string max;
  // Both or neither are empty. A value then passes only if it is within them, or equals one of the
  // bounds above, which are these rounded outward to the attribute's type.
  std::string exact_min;
  std::string exact_max;
};

// Passes an item whose value of `attribute` is one of `values`, or with `is_negated` any other
// item.
struct ValueSet {
  std::string attribute;
  // Ascending, not empty, and in the encoding of columns/value.h.
  std::vector<std::string> values;
  bool is_negated = false;
};

// An item passes if it has every tag of `all_of`, a tag of `any_of` and of each of `any_of_groups`
// unless that list is empty, no tag of `none_of`, and a value in each of `ranges`, and if it passes
// each of `value_sets`.
struct TagFilter {
  std::vector<std::string> all_of;
  std::vector<std::string> any_of;
  std::vector<std::string> none_of;
  std::vector<std::vector<std::string>> any_of_groups;
  std::vector<ValueRange> ranges;
  std::vector<ValueSet> value_sets;
};

class Segment;

// One query against some segments of one version. The caller owns everything referenced.
struct SearchQuery {
  std::span<const Segment* const> segments;
  // As the client sent it: finite, and of the schema's dimension.
  std::span<const float> vector;
  // More such vectors, row after row, for QuerySearch. An item's score is the maximum over all.
  std::span<const float> further_vectors;
  // That of the version, for `ivf`.
  const CalibratedParameters* calibration = nullptr;
  // The number of hits that the query needs from all shards of the version. 0 means `limit`.
  uint32_t k = 0;
  // Above 1, asks for a more thorough search than the calibrated one.
  float search_depth_factor = 1;
  // `vector` is that of an item, and not from the encoder of the sample queries.
  bool is_item_vector = false;
  // The maximum number of hits over all segments.
  uint32_t limit = 0;
  // Hits with a lower score are omitted.
  float minimum_score = -std::numeric_limits<float>::infinity();
  const TagFilter* filter = nullptr;
  // Two ascending lists of ids to omit: the request's, and the cluster's blocklist.
  std::span<const uint64_t> exclude_ids;
  std::span<const uint64_t> blocked_ids;
  // If not null, it replaces blocked_ids. A long list is much slower to search.
  const IdSet* blocked_id_set = nullptr;
  // Optional, for segments with string ids: returns whether to omit an item.
  std::function<bool(std::string_view)> is_blocked_string_id;
  // `is_blocked_string_id` includes this many exclusions of the request, which may be its best
  // items.
  uint32_t excluded_string_id_count = 0;
  RankOrder rank_order;
  // If positive, an `ivf` search may omit an item if this many better ones have its value of
  // `group_attribute`.
  uint32_t max_group_count = 0;
  std::string_view group_attribute;
  // Empty, or from a CatalogPlanner for this `vector`. An `ivf` search then has one pass, and omits
  // the hits below the plan's floor. It ignores a plan that is not valid for its quantizer.
  std::string_view plan;
  // From FindUnplannedRejectedShare, for a search that is repeated without a plan.
  float rejected_share = 0;
  // The codes of `ivf` segments. A segment that none of them holds costs about 16 times as much.
  std::span<const std::shared_ptr<const MergedLists>> merged_lists;
  // Scores every row that passes, whatever the index type: the true hits, for measuring recall.
  bool is_brute_force = false;
  // For calibration: an `ivf` search of merged lists takes these scores, and reads no vector.
  const RecordedScores* recorded_scores = nullptr;
};

struct SearchResult {
  // Relative to that of a scanned row.
  static constexpr uint64_t kRefiningCost = 8;
  static constexpr uint64_t kRescoringCost = 50;
  static constexpr uint64_t kLookupCost = 24;

  // In scanned rows.
  uint64_t GetCost() const {
    return scanned_row_count + kRefiningCost * refined_row_count +
           kRescoringCost * rescored_row_count + kLookupCost * lookup_count;
  }

  // In the query's rank_order.
  std::vector<Hit> hits;
  // The same query with a higher limit could return more hits.
  bool truncated = false;
  // The rows that the search scanned: the unit of work for cost measurements.
  uint64_t scanned_row_count = 0;
  // The other work of an `ivf` search.
  uint32_t refined_row_count = 0;
  uint32_t rescored_row_count = 0;
  uint32_t probed_cell_count = 0;
  // The ranges of rows that it scanned.
  uint32_t lookup_count = 0;
  // Its passes, with those that needed no ScanPartition.
  uint32_t round_count = 0;
  // The best rows that an `ivf` search rejected, and those that its plan expected. Both are 0 if
  // the search has itself gone deeper for them.
  uint32_t rejected_row_count = 0;
  float expected_rejected_row_count = 0;
};

}  // namespace lockstep::index
