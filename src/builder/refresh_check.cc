#include "builder/refresh_check.h"

#include <algorithm>
#include <limits>
#include <map>
#include <optional>
#include <ranges>
#include <set>

#include "absl/container/flat_hash_map.h"
#include "builder/segment/row_metadata.h"
#include "builder/tags/tag_field_spelling.h"
#include "change_log/change_values.h"
#include "validation/model_check.h"
#include "validation/space_check.h"
#include "version/id_hash.h"
#include "version/id_list.h"
#include "version/manifest.h"
#include "version/stored_shard.h"
#include "version/vector_sample.h"

namespace lockstep::builder {
namespace {

// Above the number of pairs that HasPairsFromAnotherModel evaluates, so that it also finds a
// minority of the written items.
constexpr size_t kMaxWrittenPairCount = 4096;

// Fails if an id of the input is in a shard of the base that stays.
absl::Status CheckNoDuplicateIds(const internal::Manifest& base, const BuildInput& input,
                                 const version::RowLocations& base_locations,
                                 std::span<const uint32_t> shards) {
  for (const uint32_t row : input.shard_rows | std::views::join) {
    const auto& location = base_locations[row];
    if (!location || std::ranges::binary_search(shards, location->shard)) continue;
    return absl::InvalidArgumentError(
        fmt::format("{}: row {}: duplicate id {} would be in two shards: base \"{}\" has it in "
                    "shard {}, which is not in --refresh-shards",
                    input.files.ids, row, input.FormatId(row), base.name(), location->shard));
  }
  return absl::OkStatus();
}

// Returns a hash-chosen sample of those `rows` whose ids are in the base. It is limited to
// `known_vectors` if that leaves enough rows.
std::vector<uint32_t> SampleCommonRows(const BuildInput& input, std::span<const uint32_t> rows,
                                       const version::RowLocations& base_locations,
                                       const validation::VectorsById& known_vectors) {
  std::vector<uint32_t> common_rows;
  std::vector<uint64_t> common_ids;
  for (const uint32_t row : rows) {
    if (!base_locations[row].has_value()) continue;
    common_rows.push_back(row);
    common_ids.push_back(input.ids[row]);
  }
  std::vector<uint32_t> sample;
  std::vector<uint32_t> known_sample;
  for (const uint32_t position :
       version::SelectSample(common_ids, version::kVectorSampleRowCount)) {
    sample.push_back(common_rows[position]);
    if (known_vectors.contains(common_ids[position])) known_sample.push_back(sample.back());
  }
  return known_sample.size() >= 4 * validation::kMinPairCount ? known_sample : sample;
}

absl::Status AddShardVectors(store::Store& store, const internal::SegmentReference& segment,
                             const std::vector<uint64_t>& ids, validation::VectorsById& vectors) {
  version::StoredShard stored(store, segment);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto found, stored.FindRows(ids));
  for (const uint32_t row : found.rows)
    vectors[found.segment->GetIds()[row]] = found.segment->GetVector(row);
  return absl::OkStatus();
}

// Returns the sampled pairs by the shard of the refresh.
absl::StatusOr<std::vector<std::vector<validation::VectorPair>>> CollectPairs(
    store::Store& store, const internal::Manifest& base, const BuildInput& input,
    const version::RowLocations& base_locations) {
  std::set<uint32_t> base_shards;
  for (const uint32_t row : input.shard_rows | std::views::join) {
    if (base_locations[row]) base_shards.insert(base_locations[row]->shard);
  }
  validation::VectorsById base_vectors;
  for (const uint32_t shard : base_shards) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto vector_sample,
                              version::ReadVectorSample(store, base, shard));
    validation::AddVectors(vector_sample, base.dimension(), base_vectors);
  }
  std::vector<uint32_t> rows;
  std::vector<uint32_t> row_shards;
  std::map<uint32_t, std::vector<uint64_t>> unknown_ids;
  for (uint32_t shard = 0; shard < input.shard_rows.size(); ++shard) {
    for (const uint32_t row :
         SampleCommonRows(input, input.shard_rows[shard], base_locations, base_vectors)) {
      rows.push_back(row);
      row_shards.push_back(shard);
      const uint64_t id = input.ids[row];
      if (!base_vectors.contains(id)) unknown_ids[base_locations[row]->shard].push_back(id);
    }
  }
  // Only a refresh that replaces most items of a shard has to read the base's segment.
  for (const auto& [shard, ids] : unknown_ids) {
    LOCKSTEP_RETURN_IF_ERROR(AddShardVectors(store, base.segments(shard), ids, base_vectors));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto values,
                            ReadVectors(input, version::GetSchema(base).metric, rows));
  std::vector<std::vector<validation::VectorPair>> shard_pairs(base.segments_size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto vector = index::MatrixView{values, base.dimension()}.GetRow(index);
    const uint64_t id = input.ids[rows[index]];
    shard_pairs[row_shards[index]].push_back(
        {std::move(base_vectors[id]), {vector.begin(), vector.end()}, id});
  }
  return shard_pairs;
}

// Returns the last written vectors of a sample of the input's items, by row. It omits a vector that
// was written after the export position.
absl::StatusOr<std::map<uint32_t, std::vector<float>>> SampleWrittenVectors(
    const internal::Manifest& base, const BuildInput& input, uint64_t export_position,
    const validation::LogReplayer& replay_log) {
  std::vector<version::IdPosition> rows;
  // By sampling hash and row.
  std::map<std::pair<uint64_t, uint32_t>, std::vector<float>> sample;
  uint64_t max_hash = UINT64_MAX;
  const auto record_change = [&](uint64_t position, int64_t, const v1::Change& change) {
    if (!validation::ChangesVector(change, base.space())) return absl::OkStatus();
    const auto id = change_log::ConvertId(change_log::GetChangeId(change), input.id_type);
    if (!id || version::GetSamplingHash(*id) > max_hash) return absl::OkStatus();
    if (rows.empty()) rows = version::SortIds(input.ids);
    const auto row = std::ranges::lower_bound(rows, *id, {}, &version::IdPosition::id);
    if (row == rows.end() || row->id != *id) return absl::OkStatus();
    const std::pair key(version::GetSamplingHash(*id), row->position);
    const v1::ItemVector* const vector = validation::FindVector(change, base.space());
    if (vector == nullptr || position > export_position ||
        std::cmp_not_equal(vector->values_size(), base.dimension())) {
      sample.erase(key);
      return absl::OkStatus();
    }
    sample[key].assign(vector->values().begin(), vector->values().end());
    if (sample.size() > kMaxWrittenPairCount) {
      sample.erase(std::prev(sample.end()));
      max_hash = sample.rbegin()->first.first;
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(replay_log(version::GetExportPosition(base), record_change).status(),
                 "cannot read the change log"));
  std::map<uint32_t, std::vector<float>> vectors;
  for (auto& [key, vector] : sample) vectors[key.second] = std::move(vector);
  return vectors;
}

// The base lacks the current vectors of edited and created items, so this compares their rows with
// the log's vectors.
absl::StatusOr<bool> HasWrittenRowsOfAnotherModel(store::Store& store,
                                                  const internal::Manifest& base,
                                                  const BuildInput& input,
                                                  const version::RowLocations& base_locations,
                                                  uint64_t export_position,
                                                  const validation::LogReplayer& replay_log) {
  if (export_position <= version::GetExportPosition(base)) return false;
  LOCKSTEP_ASSIGN_OR_RETURN(auto written,
                            SampleWrittenVectors(base, input, export_position, replay_log));
  const index::Metric metric = version::GetSchema(base).metric;
  const std::vector rows(std::views::keys(written).begin(), std::views::keys(written).end());
  if (rows.empty()) return false;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto values, ReadVectors(input, metric, rows));
  std::vector<validation::VectorPair> pairs;
  std::map<uint32_t, std::vector<uint64_t>> base_ids;
  for (size_t index = 0; index < rows.size(); ++index) {
    const uint32_t row = rows[index];
    const auto vector = index::MatrixView{values, base.dimension()}.GetRow(index);
    pairs.push_back({std::move(written[row]), {vector.begin(), vector.end()}, input.ids[row]});
    if (base_locations[row]) base_ids[base_locations[row]->shard].push_back(input.ids[row]);
  }
  if (!validation::HasPairsFromAnotherModel({&pairs, 1}, metric)) return false;
  // The refresh may repair writes of another model, and then agrees with its base.
  validation::VectorsById base_vectors;
  for (const auto& [shard, ids] : base_ids)
    LOCKSTEP_RETURN_IF_ERROR(AddShardVectors(store, base.segments(shard), ids, base_vectors));
  for (validation::VectorPair& pair : pairs) {
    if (const auto vector = base_vectors.find(pair.id); vector != base_vectors.end())
      validation::KeepCloserReference(vector->second, pair);
  }
  return validation::HasPairsFromAnotherModel({&pairs, 1}, metric);
}

absl::Status CheckRefreshInput(const internal::Manifest& base, const BuildInput& input,
                               std::span<const uint32_t> shards) {
  if (base.has_tags() && !input.tags.has_value() && !input.ids.empty()) {
    return absl::InvalidArgumentError(fmt::format(
        "base \"{}\" has tags, so --tags is required: the refreshed items would lose theirs",
        base.name()));
  }
  LOCKSTEP_RETURN_IF_ERROR(CheckAllAttributesGiven(input, base));
  for (uint32_t shard = 0; shard < input.shard_rows.size(); ++shard) {
    if (input.shard_rows[shard].empty() || std::ranges::binary_search(shards, shard)) continue;
    const uint32_t row = input.shard_rows[shard].front();
    const bool hashed = input.files.shard_assignment.empty();
    return absl::InvalidArgumentError(fmt::format(
        "{}: row {}: id {} belongs to shard {}{}, which is not in --refresh-shards",
        hashed ? input.files.ids : input.files.shard_assignment, row, input.FormatId(row), shard,
        hashed ? " by the default hash (no --shard-assignment)" : ""));
  }
  return absl::OkStatus();
}

absl::Status CheckRefreshSpace(store::Store& store, const internal::Manifest& base,
                               const internal::Manifest& refresh, const BuildInput& input,
                               const version::RowLocations& base_locations, bool trust_space,
                               const validation::LogReplayer& replay_log) {
  if (input.ids.empty()) return absl::OkStatus();
  const auto is_in_base = [](const auto& location) { return location.has_value(); };
  if (!trust_space &&
      std::ranges::none_of(std::span(base_locations).first(input.ids.size()), is_in_base)) {
    return absl::FailedPreconditionError(
        fmt::format("{} has no id in common with base \"{}\", so space \"{}\" cannot be verified; "
                    "give the base and the refresh --probes, or pass --trust-space if the vectors "
                    "come from the same model",
                    input.files.ids, base.name(), base.space()));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(auto shard_pairs, CollectPairs(store, base, input, base_locations));
  // So few common items may all have changed, which `trust_space` asserts.
  const size_t min_pair_count = trust_space ? validation::kMinPairCount : 1;
  uint64_t position = std::numeric_limits<uint64_t>::max();
  for (const auto& location : base_locations) {
    if (location) position = std::min(position, base.segments(location->shard).log_position());
  }
  const auto check_pairs = [&](const validation::ShardPairs& pairs) -> absl::Status {
    LOCKSTEP_RETURN_IF_ERROR(
        validation::CheckVectorPairs(store, base, refresh, pairs, min_pair_count));
    if (trust_space ||
        !validation::HasPairsFromAnotherModel(pairs, version::GetSchema(base).metric))
      return absl::OkStatus();
    return absl::FailedPreconditionError(fmt::format(
        "a part of {} is in another space than base \"{}\": some common ids have unrelated "
        "vectors, and are as similar to one another as before; give the base and the refresh "
        "--probes, or pass --trust-space if all vectors come from one model",
        input.files.vectors, base.name()));
  };
  LOCKSTEP_RETURN_IF_ERROR(validation::CheckPairsWithLog(base, refresh, std::move(shard_pairs),
                                                         check_pairs, replay_log, position));
  if (trust_space) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(
      const bool has_other_model,
      HasWrittenRowsOfAnotherModel(store, base, input, base_locations,
                                   refresh.log_point().position(), replay_log));
  if (!has_other_model) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "a part of {} is in another space than the writes since base \"{}\": written ids have "
      "unrelated vectors, and are as similar to one another as in the log; give the base and the "
      "refresh --probes, or pass --trust-space if the export has the base's model",
      input.files.vectors, base.name()));
}

}  // namespace

absl::Status CheckRefreshTagFields(store::Store& store, const internal::Manifest& base,
                                   const BuildInput& input,
                                   std::span<const std::string> tag_fields) {
  if (tag_fields.empty()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::SampleQueries samples,
                            version::ReadSampleQueries(store, base));
  for (const std::string& field : samples.tag_fields()) {
    if (std::ranges::count(tag_fields, field) > 0) continue;
    if (HasNoPrefix(field) && std::ranges::count(tag_fields, kOtherTagsField) > 0) continue;
    return absl::InvalidArgumentError(
        fmt::format("base \"{}\" has --tag-field {}, which the refreshed items would lose",
                    base.name(), field));
  }
  const std::vector base_fields(samples.tag_fields().begin(), samples.tag_fields().end());
  return CheckTagFieldSpelling(input, tag_fields, base_fields);
}

absl::Status CheckRefresh(store::Store& store, const internal::Manifest& base,
                          const internal::Manifest& refresh, const BuildInput& input,
                          const version::RowLocations& base_locations,
                          std::span<const uint32_t> shards, bool trust_space,
                          const validation::LogReplayer& replay_log) {
  LOCKSTEP_RETURN_IF_ERROR(CheckRefreshInput(base, input, shards));
  LOCKSTEP_RETURN_IF_ERROR(CheckNoDuplicateIds(base, input, base_locations, shards));
  return CheckRefreshSpace(store, base, refresh, input, base_locations, trust_space, replay_log);
}

}  // namespace lockstep::builder
