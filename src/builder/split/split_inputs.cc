#include "builder/split/split_inputs.h"

#include <fmt/ranges.h>
#include <oneapi/tbb/parallel_sort.h>

#include <algorithm>
#include <set>

#include "absl/container/flat_hash_map.h"
#include "builder/input/probe_files.h"
#include "builder/input/shard_list.h"
#include "builder/segment/row_metadata.h"
#include "common/parallel.h"
#include "validation/displacement.h"
#include "version/id_list.h"
#include "version/vector_sample.h"

namespace lockstep::builder {
namespace {

// For the comparison of workers with one another.
constexpr size_t kInputSampleRowCount = 1024;
// The size of the vectors that --step prepare keeps for the comparison with the workers.
constexpr size_t kPlanSampleBytes = 32 << 20;
// For a worker whose input is one small shard.
constexpr size_t kShardSampleRowCount = 16;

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

// Returns whether `input` has a vector of the sample of a `prepared` input without ids. A vector
// that the sample repeats is a placeholder, which any model's export may have.
absl::StatusOr<bool> HasSampledVector(store::Store& store, const internal::StepInput& prepared,
                                      const BuildInput& input) {
  constexpr uint64_t kChunkRowCount = 1024;
  const uint32_t dimension = input.vectors->GetDimension();
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::VectorSample sample,
                            version::ReadVectorSampleBlob(store, prepared.sample(), dimension));
  absl::flat_hash_map<absl::Span<const float>, uint32_t> counts;
  for (int offset = 0; offset < sample.hits().values_size(); offset += static_cast<int>(dimension))
    ++counts[absl::Span<const float>(&sample.hits().values()[offset], dimension)];
  std::vector<float> values;
  for (uint64_t row = 0; row < input.ids.size() && !counts.empty(); row += kChunkRowCount) {
    values.resize(std::min(kChunkRowCount, input.ids.size() - row) * dimension);
    LOCKSTEP_RETURN_IF_ERROR(input.vectors->ReadRows(row, values));
    for (size_t offset = 0; offset < values.size(); offset += dimension) {
      const auto found = counts.find(absl::Span<const float>(&values[offset], dimension));
      if (found != counts.end() && found->second == 1) return true;
    }
  }
  return false;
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
                                 const ShardIds& shard_ids) {
  std::set<std::string> sample_digests;
  validation::VectorsById earlier_vectors;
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
    if (is_other_space) {
      return absl::FailedPreconditionError(fmt::format(
          "the --vectors of shard {} are in another space than those of lower shards; build the "
          "shards of the wrong input again",
          shard));
    }
  }
  return absl::OkStatus();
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

absl::StatusOr<internal::StepInput> DescribeWorkerInput(store::Store& store,
                                                        const BuildOptions& options,
                                                        const BuildInput& input,
                                                        index::Metric metric) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      const internal::VectorSample sample,
      ReadSample(input, metric, SampleInputRows(input, kInputSampleRowCount)));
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

absl::Status CheckWorkerInput(store::Store& store, const internal::Manifest& manifest,
                              const internal::StepInput& prepared, uint64_t total_row_count,
                              const BuildInput& input, bool trust_space) {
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
  LOCKSTEP_RETURN_IF_ERROR(CheckAllAttributesGiven(input, manifest));
  LOCKSTEP_ASSIGN_OR_RETURN(validation::VectorsById prepared_vectors,
                            ReadInputSample(store, prepared, manifest.dimension()));
  // Row numbers are not comparable with ids.
  if (prepared.has_ids() == input.files.ids.empty()) prepared_vectors.clear();
  std::vector<uint32_t> rows;
  std::vector<uint32_t> row_shards;
  for (uint32_t shard = 0; shard < input.shard_rows.size(); ++shard) {
    for (const uint32_t row : input.shard_rows[shard]) {
      if (prepared_vectors.contains(input.ids[row])) rows.push_back(row);
    }
    row_shards.resize(rows.size(), shard);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<float> values,
                            ReadVectors(input, version::GetSchema(manifest).metric, rows));
  std::vector<std::vector<validation::VectorPair>> shard_pairs(input.shard_rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    const auto vector = index::MatrixView{values, manifest.dimension()}.GetRow(index);
    const uint64_t id = input.ids[rows[index]];
    shard_pairs[row_shards[index]].push_back(
        {std::move(prepared_vectors[id]), {vector.begin(), vector.end()}, id});
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const bool is_other_space,
                            AreInDifferentSpaces(store, manifest, shard_pairs));
  if (is_other_space) {
    return absl::FailedPreconditionError(
        fmt::format("{} is in another space than the input of --step prepare of version \"{}\": "
                    "common ids have unrelated vectors",
                    input.files.vectors, manifest.name()));
  }
  // CheckWorkersAgree compares a whole catalog with every other worker.
  if (trust_space || !manifest.probes().empty() || !rows.empty() || input.ids.empty() ||
      input.ids.size() >= total_row_count) {
    return absl::OkStatus();
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const bool has_sampled_vector,
                            HasSampledVector(store, prepared, input));
  if (has_sampled_vector) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{} may be in another space than the input of --step prepare of version \"{}\": it has none "
      "of the items that prepare sampled; give every step --probes, or pass --trust-space if the "
      "vectors come from the same model",
      input.files.vectors, manifest.name()));
}

absl::Status CheckWorkersAgree(store::Store& store, const internal::Manifest& manifest,
                               const std::map<uint32_t, internal::StepInput>& inputs) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ShardIds shard_ids, ReadShardIds(store, manifest));
  LOCKSTEP_RETURN_IF_ERROR(CompareWorkerInputs(store, manifest, inputs, shard_ids));
  return CheckUniqueIds(manifest, shard_ids);
}

}  // namespace lockstep::builder
