#include "validation/content_profile.h"

#include <algorithm>
#include <numeric>

#include "common/parallel.h"
#include "common/text.h"
#include "version/id_hash.h"
#include "version/manifest.h"
#include "version/vector_sample.h"

namespace lockstep::validation {
namespace {

void AddSummary(const internal::ContentSummary& summary, ContentProfile& profile) {
  for (const auto& tag : summary.tag_counts()) {
    ContentProfile::Tag& entry = profile.GetTag(tag.name());
    entry.item_count += tag.row_count();
    entry.sampled_ids.insert(tag.sampled_ids().begin(), tag.sampled_ids().end());
  }
  for (const auto& attribute : summary.attribute_counts())
    profile.attribute_counts[attribute.name()] += attribute.row_count();
}

void AddShard(const internal::SegmentReference& segment,
              const internal::VectorSample& vector_sample, uint32_t dimension,
              ContentProfile& profile) {
  const uint64_t item_count = segment.row_count();
  profile.item_count += item_count;
  AddSummary(vector_sample.summary(), profile);
  profile.sampled_ids.insert(vector_sample.ids().begin(), vector_sample.ids().end());
  AddVectors(vector_sample, dimension, profile.sampled_vectors);
  for (const uint64_t id : vector_sample.ids())
    profile.sample_weights[id] = GetSampleWeight(segment, vector_sample);
  AddVectors(vector_sample, dimension, profile.known_vectors);
  AddVectors(vector_sample.hits(), dimension, profile.known_vectors);
  profile.hit_ids.insert(vector_sample.hits().ids().begin(), vector_sample.hits().ids().end());
  if (static_cast<uint64_t>(vector_sample.ids_size()) < item_count) {
    uint64_t hash_limit = 0;
    for (const uint64_t id : vector_sample.ids())
      hash_limit = std::max(hash_limit, version::GetSamplingHash(id));
    profile.complete_hash_limit = std::min(profile.complete_hash_limit, hash_limit);
  }
}

void AddAnswers(const internal::SampleQueries& samples, uint32_t dimension,
                ContentProfile& profile) {
  const index::MatrixView queries{
      std::span(samples.query_values().data(), samples.query_values_size()), dimension};
  for (const internal::SegmentAnswers& segment : samples.segment_answers()) {
    for (size_t query = 0; query < std::min<size_t>(segment.answers_size(), queries.GetRowCount());
         ++query) {
      if (query == profile.answers.size()) {
        profile.answers.push_back({{queries.GetRow(query).begin(), queries.GetRow(query).end()}});
      }
      const internal::ExpectedAnswer& answer = segment.answers(static_cast<int>(query));
      for (int rank = 0; rank < std::min(answer.ids_size(), answer.scores_size()); ++rank) {
        profile.answers[query].scores[answer.ids(rank)] = answer.scores(rank);
        profile.hit_ids.insert(answer.ids(rank));
      }
    }
  }
}

}  // namespace

ContentProfile::Tag& ContentProfile::GetTag(std::string_view tag_name) {
  // Only a version with SampleQueries.tags_keep_selectors stores the selectors of its tags.
  return tags[NormalizeText(tag_name, /*strips_selectors=*/true)];
}

void ContentProfile::AddItem(const ItemFields& item, uint32_t shard, double weight) {
  if (!item.exists) return;
  shards[shard].item_count += weight;
  if (shard == omitted_shard) return;
  item_count += weight;
  for (const std::string& tag : item.tags) GetTag(tag).item_count += weight;
  for (const std::string& attribute : item.attributes) attribute_counts[attribute] += weight;
}

void ContentProfile::AddSampledItem(uint64_t id, const ItemFields& item) {
  if (!item.exists) return;
  sampled_ids.insert(id);
  for (const std::string& tag : item.tags) GetTag(tag).sampled_ids.insert(id);
}

absl::StatusOr<ContentProfile> ReadContentProfile(store::Store& store,
                                                  const internal::Manifest& manifest,
                                                  std::optional<uint32_t> omitted_shard) {
  std::vector<internal::VectorSample> vector_samples(manifest.segments_size());
  const auto read_shard = [&](size_t shard) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(vector_samples[shard],
                              version::ReadVectorSample(store, manifest, shard));
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(RunInParallel(vector_samples.size(), read_shard, kMaxConcurrentReadCount),
                 fmt::format("cannot compare the content of version \"{}\"", manifest.name())));

  ContentProfile profile{.name = manifest.name(), .metric = version::GetSchema(manifest).metric};
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::SampleQueries samples,
                            version::ReadSampleQueries(store, manifest));
  AddAnswers(samples, manifest.dimension(), profile);
  profile.omitted_shard = omitted_shard;
  for (uint32_t shard = 0; shard < vector_samples.size(); ++shard) {
    const internal::SegmentReference& segment = manifest.segments(static_cast<int>(shard));
    const auto& ids = vector_samples[shard].ids();
    profile.shards.push_back({static_cast<double>(segment.row_count()), {ids.begin(), ids.end()}});
    if (shard != omitted_shard)
      AddShard(segment, vector_samples[shard], manifest.dimension(), profile);
  }
  return profile;
}

double ComputeDegenerateShare(const ContentProfile& profile) {
  // By vector: the weights of the sampled rows that have it.
  absl::flat_hash_map<std::vector<float>, std::vector<double>> weights_by_vector;
  for (const auto& [id, vector] : profile.sampled_vectors)
    weights_by_vector[vector].push_back(profile.sample_weights.at(id));
  double zero_count = 0;
  double repeated_count = 0;
  for (const auto& [vector, weights] : weights_by_vector) {
    const double item_count = std::accumulate(weights.begin(), weights.end(), 0.0);
    if (std::ranges::count(vector, 0.0F) == std::ssize(vector)) {
      zero_count += item_count;
    } else {
      repeated_count = std::max(repeated_count, item_count - std::ranges::max(weights));
    }
  }
  return std::min(1.0, ComputeShare(zero_count + repeated_count, profile.item_count));
}

}  // namespace lockstep::validation
