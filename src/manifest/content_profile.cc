#include "manifest/content_profile.h"

#include <algorithm>

#include "common/parallel.h"
#include "manifest/content_summary.h"
#include "manifest/id_hash.h"
#include "manifest/manifest.h"

namespace lockstep::manifest {
namespace {

constexpr size_t kMaxConcurrentReadCount = 8;

// Adds the counts of `summary`, which describes `summarized_count` rows, scaled to `item_count`.
void AddSummary(const internal::ContentSummary& summary, uint64_t summarized_count,
                uint64_t item_count, ContentProfile& profile) {
  const double scale = static_cast<double>(item_count) / std::max<uint64_t>(1, summarized_count);
  for (const auto& bucket : summary.norm_buckets()) {
    profile.norm_counts[bucket.index()] += scale * bucket.row_count();
  }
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
              size_t dimension, ContentProfile& profile) {
  const uint64_t item_count = GetLiveRowCount(segment);
  const auto sampled_count = static_cast<uint64_t>(fingerprint.ids_size());
  uint64_t summarized_count = 0;
  for (const auto& bucket : fingerprint.summary().norm_buckets()) {
    summarized_count += bucket.row_count();
  }
  const bool has_summary = summarized_count > 0 || item_count == 0;
  profile.item_count += item_count;
  profile.has_all_summaries &= has_summary;
  AddSummary(fingerprint.summary(), has_summary ? summarized_count : segment.row_count(),
             item_count, profile);

  uint64_t largest_hash = 0;
  for (size_t row = 0; row < sampled_count; ++row) {
    const uint64_t id = fingerprint.ids(static_cast<int>(row));
    const std::span vector(fingerprint.values().data() + (row * dimension), dimension);
    profile.sampled_vectors[id].assign(vector.begin(), vector.end());
    largest_hash = std::max(largest_hash, GetSamplingHash(id));
    if (!has_summary) {
      profile.norm_counts[GetNormBucket(vector)] += static_cast<double>(item_count) / sampled_count;
    }
  }
  if (sampled_count < item_count) {
    profile.complete_hash_limit = std::min(profile.complete_hash_limit, largest_hash);
  }
}

}  // namespace

absl::StatusOr<ContentProfile> ReadContentProfile(store::Store& store,
                                                  const internal::Manifest& manifest,
                                                  const internal::Manifest& other,
                                                  std::optional<uint32_t> omitted_shard) {
  std::vector<internal::Fingerprint> fingerprints(manifest.segments_size());
  const auto read_shard = [&](size_t shard) -> absl::Status {
    internal::Fingerprint& fingerprint = fingerprints[shard];
    LOCKSTEP_ASSIGN_OR_RETURN(fingerprint, ReadFingerprint(store, manifest, shard));
    if (fingerprint.has_summary() || !manifest.has_tags()) return absl::OkStatus();
    LOCKSTEP_ASSIGN_OR_RETURN(*fingerprint.mutable_summary(),
                              ReadTagSummary(store, manifest.segments(static_cast<int>(shard))));
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(RunInParallel(fingerprints.size(), read_shard, kMaxConcurrentReadCount),
                 fmt::format("cannot compare the content of version \"{}\"", manifest.name())));

  absl::flat_hash_set<std::string> other_segments;
  for (const auto& segment : other.segments()) other_segments.insert(segment.SerializeAsString());
  ContentProfile profile{.name = manifest.name()};
  for (uint32_t shard = 0; shard < fingerprints.size(); ++shard) {
    if (shard == omitted_shard) continue;
    const internal::SegmentReference& segment = manifest.segments(static_cast<int>(shard));
    AddShard(segment, fingerprints[shard], manifest.dimension(), profile);
    if (other_segments.contains(segment.SerializeAsString())) continue;
    profile.changed_item_count += GetLiveRowCount(segment);
    std::ranges::copy(fingerprints[shard].ids(), std::back_inserter(profile.changed_sampled_ids));
  }
  return profile;
}

int32_t FindNormQuantile(const ContentProfile& profile, double quantile) {
  const auto first = profile.norm_counts.upper_bound(kZeroNormBucket);
  double remaining_count = 0;
  for (auto bucket = first; bucket != profile.norm_counts.end(); ++bucket) {
    remaining_count += quantile * bucket->second;
  }
  for (auto bucket = first; bucket != profile.norm_counts.end(); ++bucket) {
    remaining_count -= bucket->second;
    if (remaining_count <= 0) return bucket->first;
  }
  return 0;
}

double CountNormsAbove(const ContentProfile& profile, int32_t bucket_index) {
  double count = 0;
  for (const auto& [index, item_count] : profile.norm_counts) {
    if (index > bucket_index) count += item_count;
  }
  return count;
}

double ComputeDegenerateShare(const ContentProfile& profile) {
  absl::flat_hash_map<std::vector<float>, size_t> counts;
  size_t largest_count = 1;
  for (const auto& [id, vector] : profile.sampled_vectors) {
    if (GetNormBucket(vector) == kZeroNormBucket) continue;
    largest_count = std::max(largest_count, ++counts[vector]);
  }
  const auto zeros = profile.norm_counts.find(kZeroNormBucket);
  return ComputeShare(largest_count - 1, profile.sampled_vectors.size()) +
         (zeros == profile.norm_counts.end() ? 0 : ComputeShare(zeros->second, profile.item_count));
}

}  // namespace lockstep::manifest
