#include "manifest/content_profile.h"

#include <algorithm>

#include "common/parallel.h"
#include "manifest/id_hash.h"
#include "manifest/manifest.h"

namespace lockstep::manifest {
namespace {

constexpr size_t kMaxConcurrentReadCount = 8;

// Adds the counts of `summary`, which describes `summarized_count` rows, scaled to `item_count`.
void AddSummary(const internal::ContentSummary& summary, uint64_t summarized_count,
                uint64_t item_count, ContentProfile& profile) {
  const double scale = static_cast<double>(item_count) / std::max<uint64_t>(1, summarized_count);
  for (const auto& tag : summary.tag_counts()) {
    ContentProfile::Tag& entry = profile.tags[tag.name()];
    entry.item_count += scale * tag.row_count();
    entry.sampled_ids.insert(tag.sampled_ids().begin(), tag.sampled_ids().end());
  }
  for (const auto& attribute : summary.attribute_counts()) {
    profile.attribute_item_counts[attribute.name()] += scale * attribute.row_count();
  }
}

void AddShard(const internal::SegmentReference& segment, const internal::Fingerprint& fingerprint,
              uint32_t dimension, ContentProfile& profile) {
  const uint64_t item_count = GetLiveRowCount(segment);
  const auto sampled_count = static_cast<uint64_t>(fingerprint.ids_size());
  uint64_t summarized_count = segment.row_count();
  for (const auto& delta : segment.changes().deltas()) summarized_count += delta.row_count();
  profile.item_count += item_count;
  AddSummary(fingerprint.summary(), summarized_count, item_count, profile);
  AddVectors(fingerprint, dimension, profile.sampled_vectors);
  AddVectors(fingerprint, dimension, profile.known_vectors);
  AddVectors(fingerprint.hits(), dimension, profile.known_vectors);
  profile.hit_ids.insert(fingerprint.hits().ids().begin(), fingerprint.hits().ids().end());
  if (sampled_count < item_count) {
    uint64_t largest_hash = 0;
    for (const uint64_t id : fingerprint.ids())
      largest_hash = std::max(largest_hash, GetSamplingHash(id));
    profile.complete_hash_limit = std::min(profile.complete_hash_limit, largest_hash);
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
                                                  const internal::Manifest& other,
                                                  std::optional<uint32_t> omitted_shard) {
  std::vector<internal::Fingerprint> fingerprints(manifest.segments_size());
  const auto read_shard = [&](size_t shard) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(fingerprints[shard], ReadFingerprint(store, manifest, shard));
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(RunInParallel(fingerprints.size(), read_shard, kMaxConcurrentReadCount),
                 fmt::format("cannot compare the content of version \"{}\"", manifest.name())));

  ContentProfile profile{.name = manifest.name(), .metric = GetSchema(manifest).metric};
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::SampleSet samples, ReadSamples(store, manifest));
  AddAnswers(samples, manifest.dimension(), profile);
  const std::vector<uint32_t> changed_shards = ListUnsharedShards(manifest, other);
  for (uint32_t shard = 0; shard < fingerprints.size(); ++shard) {
    if (shard == omitted_shard) continue;
    const internal::SegmentReference& segment = manifest.segments(static_cast<int>(shard));
    AddShard(segment, fingerprints[shard], manifest.dimension(), profile);
    if (!std::ranges::binary_search(changed_shards, shard)) continue;
    profile.changed_item_count += GetLiveRowCount(segment);
    std::ranges::copy(fingerprints[shard].ids(), std::back_inserter(profile.changed_sampled_ids));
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
