#include "builder/split/split_inputs.h"

#include <fmt/ranges.h>
#include <oneapi/tbb/parallel_sort.h>

#include <algorithm>
#include <cmath>
#include <ranges>
#include <set>

#include "builder/input/probe_files.h"
#include "builder/input/shard_list.h"
#include "builder/segment/row_metadata.h"
#include "builder/split/sample_matches.h"
#include "common/parallel.h"
#include "validation/model_check.h"
#include "version/id_list.h"
#include "version/stored_shard.h"
#include "version/vector_sample.h"

namespace lockstep::builder {
namespace {

// For the comparison of workers with one another.
constexpr size_t kInputSampleRowCount = 1024;
// The size of the vectors that --step prepare keeps for the comparison with the workers.
constexpr size_t kPlanSampleBytes = 32 << 20;
// For a worker whose input is one small shard.
constexpr size_t kShardSampleRowCount = 16;
// A shard needs one sampled item per this many expected ones, because a sample with ids may be of
// an older export.
constexpr double kExpectedPerRequiredItem = 16;

constexpr std::string_view kTrustAdvice =
    "; give every step --probes, or pass --trust-space if all vectors come from one model";

// Returns a sample of `row_count` rows of `input` and one of each shard.
std::set<uint32_t> SampleInputRows(const BuildInput& input, size_t row_count) {
  const std::vector<uint32_t> sample = version::SelectSample(input.ids, row_count);
  std::set rows(sample.begin(), sample.end());
  for (const std::vector<uint32_t>& shard_rows : input.shard_rows) {
    std::vector<uint64_t> ids(shard_rows.size());
    std::ranges::transform(shard_rows, ids.begin(), [&](uint32_t row) { return input.ids[row]; });
    for (const uint32_t index : version::SelectSample(ids, kShardSampleRowCount))
      rows.insert(shard_rows[index]);
  }
  return rows;
}

absl::StatusOr<internal::VectorSample> ReadSample(const BuildInput& input, index::Metric metric,
                                                  const std::set<uint32_t>& sampled_rows) {
  internal::VectorSample sample;
  if (sampled_rows.empty()) return sample;
  const std::vector rows(sampled_rows.begin(), sampled_rows.end());
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> values, ReadVectors(input, metric, rows));
  for (const uint32_t row : rows) sample.add_ids(input.ids[row]);
  sample.mutable_values()->Assign(values.begin(), values.end());
  return sample;
}

absl::StatusOr<internal::StepInput> DescribeInput(store::Store& store, const BuildOptions& options,
                                                  const BuildInput& input,
                                                  const internal::VectorSample& sample) {
  internal::StepInput description;
  description.set_has_ids(!input.files.ids.empty());
  description.set_has_tags(input.tags.has_value());
  description.set_has_shard_assignment(!input.files.shard_assignment.empty());
  std::set tag_fields(options.version.tag_fields.begin(), options.version.tag_fields.end());
  tag_fields.erase(std::string(kOtherTagsField));
  description.mutable_tag_fields()->Assign(tag_fields.begin(), tag_fields.end());
  if (input.ids.empty()) return description;
  LOCKSTEP_ASSIGN_OR_RETURN(*description.mutable_sample(),
                            store::PutBlob(store, sample.SerializeAsString()));
  return description;
}

absl::StatusOr<validation::VectorsById> ReadInputSample(store::Store& store,
                                                        const internal::StepInput& input,
                                                        uint32_t dimension) {
  validation::VectorsById vectors;
  if (!input.has_sample()) return vectors;
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::VectorSample sample,
                            version::ReadVectorSampleBlob(store, input.sample(), dimension));
  validation::AddVectors(sample, dimension, vectors);
  return vectors;
}

// `shard_pairs` is as in validation::CheckVectorPairs.
absl::StatusOr<bool> AreInDifferentSpaces(
    store::Store& store, const internal::Manifest& manifest,
    std::vector<std::vector<validation::VectorPair>> shard_pairs) {
  const absl::Status status = validation::CheckVectorPairs(
      store, manifest, manifest, std::move(shard_pairs), /*min_pooled_count=*/1);
  if (absl::IsFailedPrecondition(status)) return true;
  LOCKSTEP_RETURN_IF_ERROR(status);
  return false;
}

// Returns the vectors that --step prepare sampled without ids, or none if probes verify the space.
absl::StatusOr<internal::VectorSample> ReadSampleWithoutIds(store::Store& store,
                                                            const internal::Manifest& manifest,
                                                            const internal::StepInput& prepared) {
  if (!prepared.has_sample() || prepared.has_ids() || !manifest.probes().empty())
    return internal::VectorSample();
  LOCKSTEP_ASSIGN_OR_RETURN(
      internal::VectorSample sample,
      version::ReadVectorSampleBlob(store, prepared.sample(), manifest.dimension()));
  return std::move(*sample.mutable_hits());
}

// Returns whether `input` has an item of a uniform sample, and each large shard a plausible number
// of them. `sampled_rows` are those items, ascending, and `sampled_share` is of the whole catalog.
bool HasShareOfSample(const BuildInput& input, std::span<const uint32_t> sampled_rows,
                      double sampled_share) {
  const auto has_share = [&](const std::vector<uint32_t>& rows) {
    const auto sampled_count = std::ranges::count_if(
        rows, [&](uint32_t row) { return std::ranges::binary_search(sampled_rows, row); });
    return sampled_count >=
           static_cast<int64_t>(sampled_share * rows.size() / kExpectedPerRequiredItem);
  };
  return !sampled_rows.empty() && std::ranges::all_of(input.shard_rows, has_share);
}

absl::Status CheckWorkerFiles(const internal::Manifest& manifest,
                              const internal::StepInput& prepared, const BuildInput& input) {
  for (const auto& [flag, is_omitted] :
       {std::pair("--ids", prepared.has_ids() && input.files.ids.empty()),
        std::pair("--tags", prepared.has_tags() && !input.tags.has_value()),
        std::pair("--shard-assignment",
                  prepared.has_shard_assignment() && input.files.shard_assignment.empty())}) {
    if (!is_omitted) continue;
    return absl::InvalidArgumentError(
        fmt::format("the build of version \"{0}\" was prepared with {1}, so {1} is required",
                    manifest.name(), flag));
  }
  return CheckAllAttributesGiven(input, manifest);
}

// Returns the rows of `input` whose ids are in `prepared_vectors`, ascending, unless their vectors
// are in another space.
absl::StatusOr<std::vector<uint32_t>> CompareCommonIds(
    store::Store& store, const internal::Manifest& manifest,
    const validation::VectorsById& prepared_vectors, const BuildInput& input, bool is_verified) {
  const index::Metric metric = version::GetSchema(manifest).metric;
  std::vector<uint32_t> rows;
  std::vector<uint32_t> row_shards;
  for (uint32_t shard = 0; shard < input.shard_rows.size(); ++shard) {
    for (const uint32_t row : input.shard_rows[shard]) {
      if (prepared_vectors.contains(input.ids[row])) rows.push_back(row);
    }
    row_shards.resize(rows.size(), shard);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> values, ReadVectors(input, metric, rows));
  std::vector<std::vector<validation::VectorPair>> shard_pairs(input.shard_rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto vector = index::MatrixView{values, manifest.dimension()}.GetRow(index);
    const uint64_t id = input.ids[rows[index]];
    shard_pairs[row_shards[index]].push_back(
        {prepared_vectors.at(id), {vector.begin(), vector.end()}, id});
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const bool is_other_space,
                            AreInDifferentSpaces(store, manifest, shard_pairs));
  if (is_other_space ||
      (!is_verified && validation::HasPairsFromAnotherModel(shard_pairs, metric))) {
    return absl::FailedPreconditionError(
        fmt::format("{} is in another space than the input of --step prepare of version \"{}\": "
                    "common ids have unrelated vectors{}",
                    input.files.vectors, manifest.name(), is_other_space ? "" : kTrustAdvice));
  }
  std::ranges::sort(rows);
  return rows;
}

// By shard: its ids, ascending.
using ShardIds = std::vector<std::vector<uint64_t>>;

absl::StatusOr<ShardIds> ReadShardIds(store::Store& store, const internal::Manifest& manifest) {
  ShardIds shard_ids(manifest.segments_size());
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(shard_ids.size(), [&](size_t shard) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(shard_ids[shard],
                              version::ReadSegmentIds(store, manifest.segments(shard)));
    return absl::OkStatus();
  }));
  return shard_ids;
}

// Returns the number of shards if none has `id`.
size_t FindShard(const ShardIds& shard_ids, uint64_t id) {
  const auto has_id = [&](const auto& ids) { return std::ranges::binary_search(ids, id); };
  return std::ranges::find_if(shard_ids, has_id) - shard_ids.begin();
}

absl::Status CheckUniqueIds(const internal::Manifest& manifest, const ShardIds& shard_ids) {
  std::vector<uint64_t> all_ids;
  all_ids.reserve(version::GetRowCount(manifest));
  for (const auto& ids : shard_ids) all_ids.insert(all_ids.end(), ids.begin(), ids.end());
  tbb::parallel_sort(all_ids);
  const auto duplicate = std::ranges::adjacent_find(all_ids);
  if (duplicate == all_ids.end()) return absl::OkStatus();
  std::vector<uint32_t> shards = ListAllShards(shard_ids.size());
  std::erase_if(shards, [&](uint32_t shard) {
    return !std::ranges::binary_search(shard_ids[shard], *duplicate);
  });
  return absl::InvalidArgumentError(
      fmt::format("duplicate id {} is in shards {}", *duplicate, fmt::join(shards, " and ")));
}

// `inputs` are those of the workers, by shard.
absl::Status CompareWorkerInputs(store::Store& store, const internal::Manifest& manifest,
                                 const std::map<uint32_t, internal::StepInput>& inputs,
                                 const ShardIds& shard_ids, bool is_verified) {
  std::set<std::string> sample_digests;
  validation::VectorsById earlier_vectors;
  bool has_trusted_input = false;
  for (const auto& [shard, input] : inputs) {
    const auto& [first_shard, first_input] = *inputs.begin();
    const bool has_same_fields = std::ranges::equal(input.tag_fields(), first_input.tag_fields());
    if (input.has_ids() != first_input.has_ids() || !has_same_fields) {
      return absl::FailedPreconditionError(
          fmt::format("shards {} and {} were built with {}", first_shard, shard,
                      has_same_fields ? "and without --ids" : "different values of --tag-field"));
    }
    if (!sample_digests.insert(input.sample().digest()).second) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(const validation::VectorsById vectors,
                              ReadInputSample(store, input, manifest.dimension()));
    std::vector<std::vector<validation::VectorPair>> shard_pairs(shard_ids.size() + 1);
    for (const auto& [id, vector] : vectors) {
      const auto [earlier, is_new] = earlier_vectors.try_emplace(id, vector);
      if (is_new) continue;
      shard_pairs[FindShard(shard_ids, id)].push_back({earlier->second, vector, id});
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const bool is_other_space,
                              AreInDifferentSpaces(store, manifest, shard_pairs));
    has_trusted_input |= input.trusts_space();
    if (is_other_space ||
        (!is_verified && !has_trusted_input &&
         validation::HasPairsFromAnotherModel(shard_pairs, version::GetSchema(manifest).metric))) {
      return absl::FailedPreconditionError(fmt::format(
          "the --vectors of shard {} are in another space than those of lower shards; build the "
          "shards of the wrong input again{}",
          shard, is_other_space ? "" : kTrustAdvice));
    }
  }
  return absl::OkStatus();
}

// Removes the vectors that a worker's input had from `sample`. Returns, by id, those of them that
// only workers of other shards had.
absl::StatusOr<validation::VectorsById> RemoveFoundVectors(
    store::Store& store, const std::map<uint32_t, internal::StepInput>& inputs,
    const ShardIds& shard_ids, uint32_t dimension, RowsByVector& sample) {
  std::map<std::string, std::set<size_t>> shards_by_digest;
  for (const auto& [shard, input] : inputs) shards_by_digest[input.sample().digest()].insert(shard);
  validation::VectorsById unconfirmed_vectors;
  for (const auto& [digest, shards] : shards_by_digest) {
    if (sample.empty()) break;
    LOCKSTEP_ASSIGN_OR_RETURN(const validation::VectorsById vectors,
                              ReadInputSample(store, inputs.at(*shards.begin()), dimension));
    for (const auto& [id, vector] : vectors) {
      if (!sample.contains(vector)) continue;
      if (shards.contains(FindShard(shard_ids, id))) {
        sample.erase(vector);
      } else {
        unconfirmed_vectors[id] = vector;
      }
    }
  }
  absl::erase_if(unconfirmed_vectors,
                 [&](const auto& entry) { return sample.erase(entry.second) == 0; });
  return unconfirmed_vectors;
}

// Pairs `vectors` with those that the segments of `manifest` have for the same ids, by shard.
absl::StatusOr<std::vector<std::vector<validation::VectorPair>>> PairWithSegments(
    store::Store& store, const internal::Manifest& manifest, const ShardIds& shard_ids,
    const validation::VectorsById& vectors) {
  ShardIds requested_ids(shard_ids.size() + 1);
  for (const auto& [id, vector] : vectors) requested_ids[FindShard(shard_ids, id)].push_back(id);
  std::vector<std::vector<validation::VectorPair>> shard_pairs(shard_ids.size());
  for (size_t shard = 0; shard < shard_ids.size(); ++shard) {
    if (requested_ids[shard].empty()) continue;
    version::StoredShard stored(store, manifest.segments(static_cast<int>(shard)));
    LOCKSTEP_ASSIGN_OR_RETURN(const auto found, stored.FindRows(requested_ids[shard]));
    for (const uint32_t row : found.rows) {
      const uint64_t id = found.segment->GetIds()[row];
      shard_pairs[shard].push_back({vectors.at(id), found.segment->GetVector(row), id});
    }
  }
  return shard_pairs;
}

// Without ids, a sampled vector that the version lacks may belong to an item that changed, or to a
// row of another model. They can be told apart only if some worker's input shows the id.
absl::Status CheckSampleIsSubset(store::Store& store, const internal::Manifest& manifest,
                                 const internal::StepInput& prepared,
                                 const std::map<uint32_t, internal::StepInput>& inputs,
                                 const ShardIds& shard_ids) {
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::VectorSample sample,
                            ReadSampleWithoutIds(store, manifest, prepared));
  RowsByVector missing_rows = IndexDistinctVectors(sample, manifest.dimension());
  const size_t sampled_count = missing_rows.size();
  LOCKSTEP_ASSIGN_OR_RETURN(
      validation::VectorsById unconfirmed_vectors,
      RemoveFoundVectors(store, inputs, shard_ids, manifest.dimension(), missing_rows));
  double trusted_row_count = 0;
  for (const auto& [shard, input] : inputs) {
    if (!input.trusts_space()) continue;
    trusted_row_count += shard_ids[shard].size();
    absl::erase_if(unconfirmed_vectors, [&](const auto& entry) {
      return std::ranges::binary_search(shard_ids[shard], entry.first);
    });
  }
  // The trusted shards may lack their share of the sample, which varies by chance.
  const double expected_count =
      sampled_count * trusted_row_count / std::max<uint64_t>(version::GetRowCount(manifest), 1);
  if (missing_rows.size() > std::ceil(expected_count + (5 * std::sqrt(expected_count)))) {
    return absl::FailedPreconditionError(fmt::format(
        "some shards of version \"{}\" may be in another space than the input of --step prepare: "
        "that step had no --ids, and {} of its {} sampled vectors are in no shard, such as row {}; "
        "build the shards of a wrong input again, or give --step prepare the --ids of its sample{}",
        manifest.name(), missing_rows.size(), sampled_count,
        std::ranges::min(missing_rows | std::views::values), kTrustAdvice));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto shard_pairs,
                            PairWithSegments(store, manifest, shard_ids, unconfirmed_vectors));
  if (!validation::HasPairsFromAnotherModel(shard_pairs, version::GetSchema(manifest).metric))
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("a part of version \"{}\" is in another space than the input of --step prepare; "
                  "build the shards of the wrong input again{}",
                  manifest.name(), kTrustAdvice));
}

}  // namespace

absl::StatusOr<internal::StepInput> DescribePreparedInput(store::Store& store,
                                                          const BuildOptions& options,
                                                          const BuildInput& input, bool is_sample) {
  const index::Metric metric = options.version.metric;
  const size_t row_count = kPlanSampleBytes / (input.vectors->GetDimension() * sizeof(float));
  LOCKSTEP_ASSIGN_OR_RETURN(internal::VectorSample rows,
                            ReadSample(input, metric, SampleInputRows(input, row_count)));
  if (!input.files.ids.empty()) return DescribeInput(store, options, input, rows);
  internal::VectorSample sample;
  // The row numbers of a sample are no ids.
  if (!is_sample) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        sample, ReadSample(input, metric, SampleInputRows(input, kInputSampleRowCount)));
  }
  *sample.mutable_hits() = std::move(rows);
  return DescribeInput(store, options, input, sample);
}

absl::Status CheckStepProbes(const BuildOptions& options, const internal::Manifest& prepared) {
  const std::string source = fmt::format("--step prepare of version \"{}\"", prepared.name());
  if (!prepared.probes().empty())
    return CheckProbeFiles(options.version.probe_files, prepared, source);
  if (options.version.probe_files.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "--probes cannot be compared, because {} had none; repeat that step with --probes", source));
}

absl::StatusOr<internal::StepInput> AdmitWorkerInput(store::Store& store,
                                                     const BuildOptions& options,
                                                     const internal::Manifest& manifest,
                                                     const internal::StepInput& prepared,
                                                     uint64_t total_row_count,
                                                     const BuildInput& input, bool trust_space) {
  LOCKSTEP_RETURN_IF_ERROR(CheckWorkerFiles(manifest, prepared, input));
  const bool is_verified = trust_space || !manifest.probes().empty();
  LOCKSTEP_ASSIGN_OR_RETURN(validation::VectorsById prepared_vectors,
                            ReadInputSample(store, prepared, manifest.dimension()));
  // Row numbers are not comparable with ids.
  if (prepared.has_ids() == input.files.ids.empty()) prepared_vectors.clear();
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::vector<uint32_t> common_rows,
      CompareCommonIds(store, manifest, prepared_vectors, input, is_verified));
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::VectorSample prepared_sample,
                            ReadSampleWithoutIds(store, manifest, prepared));
  const RowsByVector sampled_vectors = IndexDistinctVectors(prepared_sample, manifest.dimension());
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint32_t> matching_rows,
                            FindMatchingRows(input, sampled_vectors));
  const auto has_share = [&](std::span<const uint32_t> rows, double sampled_count) {
    return HasShareOfSample(input, rows, sampled_count / total_row_count);
  };
  // CheckWorkersAgree compares a whole catalog with the sample and with every other worker.
  if (!is_verified && !input.ids.empty() && input.ids.size() < total_row_count &&
      !has_share(common_rows, prepared_vectors.size()) &&
      !has_share(matching_rows, sampled_vectors.size())) {
    return absl::FailedPreconditionError(fmt::format(
        "{} may be in another space than the input of --step prepare of version \"{}\": a shard "
        "lacks its share of the items that prepare sampled{}",
        input.files.vectors, manifest.name(), kTrustAdvice));
  }
  std::set<uint32_t> rows = SampleInputRows(input, kInputSampleRowCount);
  rows.insert(matching_rows.begin(), matching_rows.end());
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::VectorSample sample,
                            ReadSample(input, version::GetSchema(manifest).metric, rows));
  LOCKSTEP_ASSIGN_OR_RETURN(internal::StepInput description,
                            DescribeInput(store, options, input, sample));
  if (trust_space) description.set_trusts_space(true);
  return description;
}

absl::Status CheckWorkersAgree(store::Store& store, const internal::Manifest& manifest,
                               const internal::StepInput& prepared,
                               const std::map<uint32_t, internal::StepInput>& inputs,
                               bool trust_space) {
  const bool is_verified = trust_space || !manifest.probes().empty();
  LOCKSTEP_ASSIGN_OR_RETURN(const ShardIds shard_ids, ReadShardIds(store, manifest));
  LOCKSTEP_RETURN_IF_ERROR(CompareWorkerInputs(store, manifest, inputs, shard_ids, is_verified));
  LOCKSTEP_RETURN_IF_ERROR(CheckUniqueIds(manifest, shard_ids));
  return is_verified ? absl::OkStatus()
                     : CheckSampleIsSubset(store, manifest, prepared, inputs, shard_ids);
}

}  // namespace lockstep::builder
