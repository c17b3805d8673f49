#include "tools/bench/checker.h"

#include <algorithm>
#include <cmath>

#include "absl/container/flat_hash_set.h"
#include "tools/bench/brute_force.h"

namespace lockstep::bench {
namespace {

// An ivf answer lacks a shard if its recall explains the absence with less than this probability.
constexpr double kMissingShardProbability = 1e-9;

template <typename... Arguments>
Finding MakeFinding(Violation violation, const v1::SearchResponse& response,
                    fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {violation, fmt::format("version {}, epoch {}, log position {}: {}", response.version(),
                                 response.epoch(), response.log_position(),
                                 fmt::format(format, std::forward<Arguments>(arguments)...))};
}

std::optional<Finding> CheckOrder(const v1::SearchResponse& response) {
  absl::flat_hash_set<uint64_t> seen_ids(2 * response.ids_size());
  for (int rank = 0; rank < response.ids_size(); ++rank) {
    const uint64_t id = response.ids(rank);
    const float score = response.scores(rank);
    if (!seen_ids.insert(id).second) {
      return MakeFinding(Violation::kWrong, response, "id {} occurs twice", id);
    }
    const bool is_ordered = rank == 0 || score < response.scores(rank - 1) ||
                            (score == response.scores(rank - 1) && id > response.ids(rank - 1));
    if (!is_ordered || !std::isfinite(score)) {
      return MakeFinding(Violation::kWrong, response, "score {} at rank {} is out of order", score,
                         rank);
    }
  }
  return std::nullopt;
}

std::optional<Finding> CheckScores(const v1::SearchResponse& response,
                                   const ReferenceAnswer& reference, int max_group_count) {
  absl::flat_hash_map<std::string_view, int> group_counts;
  for (int rank = 0; rank < response.ids_size(); ++rank) {
    const uint64_t id = response.ids(rank);
    const auto item = reference.returned_items.find(id);
    if (item == reference.returned_items.end()) {
      return MakeFinding(Violation::kMixed, response,
                         "id {} is not in the version, fails the filter or is blocked", id);
    }
    if (std::abs(response.scores(rank) - item->second.score) > item->second.tolerance) {
      return MakeFinding(Violation::kMixed, response, "id {} of shard {} has score {}, expected {}",
                         id, item->second.shard, response.scores(rank), item->second.score);
    }
    if (!item->second.group.empty() && ++group_counts[item->second.group] > max_group_count) {
      return MakeFinding(Violation::kWrong, response, "id {} exceeds the group limit of {}", id,
                         max_group_count);
    }
  }
  return std::nullopt;
}

// An item counts as found if the answer has it, or a different item whose score equals the k-th
// best within the rounding error.
RecallResult MeasureRecall(const ReferenceAnswer& reference, uint32_t shard_count) {
  RecallResult recall{.expected_counts = std::vector<uint64_t>(shard_count),
                      .found_counts = std::vector<uint64_t>(shard_count)};
  const auto ties_with_last = [&](const ReferenceItem& item) {
    const ReferenceItem& last = reference.top_items.back();
    return std::abs(item.score - last.score) <= item.tolerance + last.tolerance;
  };
  size_t substitute_count = 0;
  for (const auto& [id, item] : reference.returned_items) substitute_count += ties_with_last(item);
  for (const ReferenceItem& item : reference.top_items) {
    substitute_count -= ties_with_last(item) && reference.returned_items.contains(item.id);
  }
  double found_count = 0;
  for (const ReferenceItem& item : reference.top_items) {
    const bool is_written = item.positions.start > 0;
    recall.expected_written_count += is_written;
    ++recall.expected_counts[item.shard];
    if (!reference.returned_items.contains(item.id)) {
      if (substitute_count == 0 || !ties_with_last(item)) continue;
      --substitute_count;
    }
    ++recall.found_counts[item.shard];
    recall.found_written_count += is_written;
    ++found_count;
  }
  const size_t expected_count = reference.top_items.size();
  recall.query_recalls = {expected_count == 0 ? 1 : found_count / expected_count};
  return recall;
}

std::optional<Finding> CheckCoverage(const v1::SearchResponse& response, const Catalog& catalog,
                                     size_t expected_count, const RecallResult& recall) {
  if (std::cmp_less(response.ids_size(), expected_count)) {
    return MakeFinding(Violation::kIncomplete, response, "{} items, expected {}",
                       response.ids_size(), expected_count);
  }
  // Only hash sharding makes the misses of an approximate search independent of the shard.
  const bool is_hashed = std::ranges::none_of(
      catalog.parts, [](const CatalogPart& part) { return part.shard_assignment != nullptr; });
  const double miss_count = (1 - recall.query_recalls[0]) * expected_count;
  for (uint32_t shard = 0; shard < catalog.shard_count; ++shard) {
    const uint64_t item_count = recall.expected_counts[shard];
    const uint64_t found_count = recall.found_counts[shard];
    if (found_count == item_count) continue;
    // The chance that a random choice of the missed items includes all items of this shard.
    double probability = 1;
    for (uint64_t index = 0; index < item_count; ++index) {
      probability *= (miss_count - index) / (expected_count - index);
    }
    if (catalog.index_type == index::IndexType::kExact ||
        (is_hashed && found_count == 0 && probability < kMissingShardProbability)) {
      return MakeFinding(Violation::kIncomplete, response,
                         "shard {} has {} of the true top items, and the answer has {} of them",
                         shard, item_count, found_count);
    }
  }
  return std::nullopt;
}

absl::Status CheckVersionSamples(std::span<const SampledAnswer* const> samples,
                                 const SpaceQueries& queries, const v1::SearchRequest& request,
                                 const Catalog& catalog, size_t k, CheckResult& result) {
  if (queries.dimension != catalog.parts[0].vectors->GetDimension()) {
    return absl::InvalidArgumentError(
        fmt::format("the queries of space {} have dimension {}, but its catalog has {}",
                    queries.space, queries.dimension, catalog.parts[0].vectors->GetDimension()));
  }
  std::vector<ReferenceQuery> reference_queries;
  for (const SampledAnswer* sample : samples) {
    const auto& ids = sample->response.ids();
    reference_queries.push_back({queries.GetVector(sample->query),
                                 {ids.begin(), ids.end()},
                                 sample->response.log_position()});
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto references,
                            SearchCatalog(catalog, reference_queries, request, k));
  for (size_t index = 0; index < samples.size(); ++index) {
    const v1::SearchResponse& response = samples[index]->response;
    const RecallResult recall = MeasureRecall(references[index], catalog.shard_count);
    result.recall_by_version[response.version()].MergeFrom(recall);
    if (samples[index]->query.is_filtered) result.filtered_recall.MergeFrom(recall);
    std::optional<Finding> finding =
        CheckScores(response, references[index], request.group_limit().max_count());
    if (!finding) {
      finding = CheckCoverage(response, catalog, references[index].top_items.size(), recall);
    }
    if (finding) result.AddViolation(finding->violation, finding->message);
  }
  return absl::OkStatus();
}

}  // namespace

std::optional<Finding> CheckAnswerForm(const v1::SearchResponse& response, const QuerySet& queries,
                                       size_t k, uint64_t min_epoch) {
  if (queries.FindSpace(response.space()) == nullptr) {
    return MakeFinding(Violation::kWrong, response, "the request has no vector in space {}",
                       response.space());
  }
  if (response.version().empty() || response.epoch() < min_epoch ||
      response.epoch() < response.version_epoch()) {
    return MakeFinding(Violation::kWrong, response, "min_epoch is {} and version_epoch is {}",
                       min_epoch, response.version_epoch());
  }
  if (!response.missing_shards().empty()) {
    return MakeFinding(Violation::kIncomplete, response, "shard {} is listed as missing",
                       response.missing_shards(0));
  }
  if (response.ids_size() != response.scores_size() || std::cmp_greater(response.ids_size(), k)) {
    return MakeFinding(Violation::kWrong, response, "{} ids and {} scores for k = {}",
                       response.ids_size(), response.scores_size(), k);
  }
  return CheckOrder(response);
}

void ConsistencyChecker::AddAnswer(const v1::SearchResponse& response, bool is_filtered,
                                   CheckResult& result) {
  const std::string& epoch_version =
      versions_by_epoch_.try_emplace(response.version_epoch(), response.version()).first->second;
  VersionRecord& record = versions_[response.version()];
  if (record.space.empty()) record.space = response.space();
  ++record.answer_counts_by_length[is_filtered ? 1 : 0][response.ids_size()];
  if (epoch_version != response.version() || record.space != response.space()) {
    result.AddViolation(
        Violation::kWrong,
        fmt::format(
            "epoch {} names version {} in space {}, and before named version {} in space {}",
            response.version_epoch(), response.version(), response.space(), epoch_version,
            versions_[epoch_version].space));
  }
}

void ConsistencyChecker::CheckLengths(CheckResult& result) const {
  for (const auto& [version, record] : versions_) {
    for (const auto& answer_counts : record.answer_counts_by_length) {
      for (const auto& [length, answer_count] : answer_counts) {
        const int max_length = answer_counts.rbegin()->first;
        if (length == max_length) continue;
        result.AddViolation(
            Violation::kIncomplete,
            fmt::format("version {}: {} items, expected {}", version, length, max_length),
            answer_count);
      }
    }
  }
}

absl::StatusOr<CheckResult> CheckSamples(std::span<const SampledAnswer> samples,
                                         const QuerySet& queries, const CatalogsByVersion& catalogs,
                                         size_t k) {
  CheckResult result;
  // By version, and by whether the query is filtered.
  std::map<std::pair<std::string, bool>, std::vector<const SampledAnswer*>> groups;
  for (const SampledAnswer& sample : samples) {
    const auto catalog = catalogs.find(sample.response.version());
    if (catalog != catalogs.end() && catalog->second.space == sample.response.space()) {
      groups[{catalog->first, sample.query.is_filtered}].push_back(&sample);
    } else {
      result.AddViolation(Violation::kWrong,
                          fmt::format("the catalogs have no version {} in space {}",
                                      sample.response.version(), sample.response.space()));
    }
  }
  for (const auto& [key, group] : groups) {
    const auto& [version, is_filtered] = key;
    const Catalog& catalog = catalogs.at(version);
    LOCKSTEP_RETURN_IF_ERROR(CheckVersionSamples(group, *queries.FindSpace(catalog.space),
                                                 queries.GetFilterFields(is_filtered), catalog, k,
                                                 result));
  }
  return result;
}

}  // namespace lockstep::bench
