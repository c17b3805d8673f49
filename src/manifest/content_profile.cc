#include "manifest/content_profile.h"

#include <algorithm>
#include <numeric>

#include "common/parallel.h"
#include "common/text.h"
#include "manifest/id_list.h"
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
  for (const uint64_t id : fingerprint.ids())
    profile.sample_weights[id] = GetSampleWeight(segment, fingerprint);
  AddVectors(fingerprint, dimension, profile.known_vectors);
  AddVectors(fingerprint.hits(), dimension, profile.known_vectors);
  profile.dead_ids.insert(sample.dead_hit_ids.begin(), sample.dead_hit_ids.end());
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

absl::StatusOr<ContentProfile> CountKeptRows(store::Store& store, const internal::Manifest& base,
                                             const internal::Manifest& upsert) {
  const auto append_ids = [&](const internal::Manifest& manifest, uint32_t shard,
                              absl::FunctionRef<bool(uint64_t)> select,
                              std::vector<uint64_t>& ids) {
    return VisitLiveIds(store, manifest, shard, select, [&](uint64_t id, RowLocation) {
      ids.push_back(id);
      return absl::OkStatus();
    });
  };
  std::vector<uint64_t> upsert_ids;
  for (const uint32_t shard : ListUnsharedShards(upsert, base)) {
    LOCKSTEP_RETURN_IF_ERROR(append_ids(upsert, shard, [](uint64_t) { return true; }, upsert_ids));
  }
  std::ranges::sort(upsert_ids);
  const auto is_deleted = [&](uint64_t id) { return !std::ranges::binary_search(upsert_ids, id); };
  std::vector<std::vector<uint64_t>> deleted_ids(base.segments_size());
  for (const uint32_t shard : ListUnsharedShards(base, upsert)) {
    LOCKSTEP_RETURN_IF_ERROR(append_ids(base, shard, is_deleted, deleted_ids[shard]));
  }
  ContentProfile profile;
  for (int shard = 0; shard < base.segments_size(); ++shard) {
    profile.item_count += GetLiveRowCount(base.segments(shard)) - deleted_ids[shard].size();
    if (deleted_ids[shard].empty()) {
      LOCKSTEP_ASSIGN_OR_RETURN(const ShardSample sample, ReadSummarizedSample(store, base, shard));
      AddSummary(sample.fingerprint.summary(), profile);
    } else {
      LOCKSTEP_ASSIGN_OR_RETURN(const internal::ContentSummary summary,
                                SummarizeLiveRows(store, base.segments(shard), deleted_ids[shard]));
      AddSummary(summary, profile);
    }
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

}  // namespace lockstep::manifest
