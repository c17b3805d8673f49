#include "manifest/content_profile.h"

#include <algorithm>

#include "common/parallel.h"
#include "common/text.h"
#include "manifest/manifest.h"

namespace lockstep::manifest {
namespace {

constexpr size_t kMaxConcurrentReadCount = 8;

void AddSummary(const internal::ContentSummary& summary, ContentProfile& profile) {
  for (const auto& tag : summary.tag_counts()) {
    // The stored form of one input depends on the release that built it.
    ContentProfile::Tag& entry = profile.tags[NormalizeText(tag.name(), /*strips_selectors=*/true)];
    entry.item_count += tag.row_count();
    entry.sampled_ids.insert(tag.sampled_ids().begin(), tag.sampled_ids().end());
  }
  for (const auto& attribute : summary.attribute_counts()) {
    ContentProfile::Tag& entry = profile.attributes[attribute.name()];
    entry.item_count += attribute.row_count();
    entry.sampled_ids.insert(attribute.sampled_ids().begin(), attribute.sampled_ids().end());
  }
}

void AddShard(const internal::SegmentReference& segment, const ShardSample& sample,
              uint32_t dimension, ContentProfile& profile) {
  const internal::Fingerprint& fingerprint = sample.fingerprint;
  const uint64_t item_count = GetLiveRowCount(segment);
  profile.item_count += item_count;
  AddSummary(fingerprint.summary(), profile);
  AddVectors(fingerprint, dimension, profile.sampled_vectors);
  AddVectors(fingerprint, dimension, profile.known_vectors);
  AddVectors(fingerprint.hits(), dimension, profile.known_vectors);
  profile.hit_ids.insert(fingerprint.hits().ids().begin(), fingerprint.hits().ids().end());
  if (static_cast<uint64_t>(fingerprint.ids_size()) < item_count) {
    profile.complete_hash_limit = std::min(profile.complete_hash_limit, sample.hash_limit);
  }
}

void AddAnswers(const internal::SampleSet& samples, uint32_t dimension, ContentProfile& profile) {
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

absl::StatusOr<ContentProfile> ReadContentProfile(store::Store& store,
                                                  const internal::Manifest& manifest,
                                                  std::optional<uint32_t> omitted_shard) {
  std::vector<ShardSample> shard_samples(manifest.segments_size());
  const auto read_shard = [&](size_t shard) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(shard_samples[shard], ReadSummarizedSample(store, manifest, shard));
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(RunInParallel(shard_samples.size(), read_shard, kMaxConcurrentReadCount),
                 fmt::format("cannot compare the content of version \"{}\"", manifest.name())));

  ContentProfile profile{.name = manifest.name(), .metric = GetSchema(manifest).metric};
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::SampleSet samples, ReadSamples(store, manifest));
  AddAnswers(samples, manifest.dimension(), profile);
  if (samples.has_refresh_scope()) profile.refresh_scope = samples.refresh_scope();
  profile.shard_sampled_ids.resize(shard_samples.size());
  for (uint32_t shard = 0; shard < shard_samples.size(); ++shard) {
    if (shard == omitted_shard) continue;
    AddShard(manifest.segments(static_cast<int>(shard)), shard_samples[shard], manifest.dimension(),
             profile);
    const auto& ids = shard_samples[shard].fingerprint.ids();
    profile.shard_sampled_ids[shard].assign(ids.begin(), ids.end());
  }
  return profile;
}

double ComputeDegenerateShare(const ContentProfile& profile) {
  absl::flat_hash_map<std::vector<float>, size_t> counts;
  size_t zero_count = 0;
  size_t largest_count = 1;
  for (const auto& [id, vector] : profile.sampled_vectors) {
    if (std::ranges::count(vector, 0.0F) == std::ssize(vector)) {
      ++zero_count;
    } else {
      largest_count = std::max(largest_count, ++counts[vector]);
    }
  }
  return ComputeShare(zero_count + largest_count - 1, profile.sampled_vectors.size());
}

}  // namespace lockstep::manifest
