#include "manifest/fingerprint.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <set>

#include "absl/container/flat_hash_set.h"
#include "manifest/id_hash.h"
#include "manifest/id_list.h"
#include "manifest/manifest.h"
#include "manifest/stored_shard.h"

namespace lockstep::manifest {
namespace {

constexpr uint64_t kMaxHash = std::numeric_limits<uint64_t>::max();
// Half of the lowest share that the content gate has to tell from 0: a tenth of a tag on 2% of the
// items. Bounds the number of listed tags to 1,000 times the mean number of tags per row.
constexpr double kMinListedTagShare = 0.001;

// `sampled_rows` are the rows of the segment's fingerprint. `dead_rows` are unique, and not
// counted.
internal::ContentSummary SummarizeSegment(const index::Segment& segment,
                                          std::span<const uint32_t> sampled_rows,
                                          std::span<const uint32_t> dead_rows = {}) {
  internal::ContentSummary summary;
  for (const index::AttributeIndex& attribute : segment.GetAttributes()) {
    internal::ContentSummary::NamedCount& entry = *summary.add_attribute_counts();
    entry.set_name(std::string(attribute.GetName()));
    const auto has_value = [&](uint32_t row) {
      return attribute.GetCodes()[row] != index::AttributeIndex::kMissingCode;
    };
    entry.set_row_count(attribute.CountValues() - std::ranges::count_if(dead_rows, has_value));
    for (const uint32_t row : sampled_rows) {
      if (has_value(row)) entry.add_sampled_ids(segment.GetIds()[row]);
    }
  }
  std::vector<bool> is_sampled(segment.GetRowCount());
  for (const uint32_t row : sampled_rows) is_sampled[row] = true;
  std::vector<bool> is_dead(segment.GetRowCount());
  for (const uint32_t row : dead_rows) is_dead[row] = true;
  const index::TagIndex& tags = segment.GetTags();
  uint64_t unlisted_count = 0;
  for (size_t tag = 0; tag < tags.GetTagCount(); ++tag) {
    const index::TaggedRows rows = tags.GetRows(tag);
    size_t live_count = rows.row_count;
    if (!dead_rows.empty()) rows.VisitRows([&](size_t row) { live_count -= is_dead[row] ? 1 : 0; });
    const bool is_counted = IsCountedTag(live_count, segment.GetRowCount());
    internal::ContentSummary::NamedCount entry;
    rows.VisitRows([&](size_t row) {
      if (is_sampled[row]) entry.add_sampled_ids(segment.GetIds()[row]);
    });
    if (is_counted) {
      entry.set_row_count(live_count);
    } else {
      unlisted_count += live_count;
      if (entry.sampled_ids().empty()) continue;
    }
    entry.set_name(std::string(tags.GetName(tag)));
    *summary.add_tag_counts() = std::move(entry);
  }
  if (unlisted_count > 0) summary.add_tag_counts()->set_row_count(unlisted_count);
  return summary;
}

// Computes the summary of a base segment's `fingerprint` that was stored without one.
absl::Status AddSummary(store::Store& store, internal::SegmentReference segment,
                        internal::Fingerprint& fingerprint) {
  segment.clear_changes();
  StoredShard stored(store, segment);
  LOCKSTEP_ASSIGN_OR_RETURN(
      const auto layers, stored.FindLiveRows({fingerprint.ids().begin(), fingerprint.ids().end()},
                                             /*needs_vectors=*/false));
  for (const auto& layer : layers)
    *fingerprint.mutable_summary() = SummarizeSegment(*layer.segment, layer.rows);
  return absl::OkStatus();
}

// Whether the summaries of the layers of `segment` count tags or values that are not live.
bool NeedsLiveSummary(const internal::Manifest& manifest,
                      const internal::SegmentReference& segment) {
  uint64_t row_count = segment.row_count();
  for (const auto& delta : segment.changes().deltas()) row_count += delta.row_count();
  return row_count > GetLiveRowCount(segment) &&
         (manifest.has_tags() || !manifest.columns().attributes().empty());
}

void AddRow(const index::Segment& segment, size_t row, internal::Fingerprint& fingerprint) {
  const std::vector<float> vector = segment.GetVector(row);
  fingerprint.add_ids(segment.GetIds()[row]);
  fingerprint.mutable_values()->Add(vector.begin(), vector.end());
}

internal::Fingerprint SampleRows(const index::Segment& segment,
                                 const internal::SegmentAnswers& answers, uint64_t hash_limit) {
  std::vector<uint32_t> rows = SelectSample(segment.GetIds(), kFingerprintRowCount);
  std::erase_if(rows,
                [&](uint32_t row) { return GetSamplingHash(segment.GetIds()[row]) > hash_limit; });
  internal::Fingerprint fingerprint;
  *fingerprint.mutable_summary() = SummarizeSegment(segment, rows);
  for (const uint32_t row : rows) AddRow(segment, row, fingerprint);
  std::set<uint64_t> hit_ids;
  for (const auto& answer : answers.answers())
    hit_ids.insert(answer.ids().begin(), answer.ids().end());
  for (const uint64_t id : hit_ids) {
    if (const auto row = segment.FindRow(id)) AddRow(segment, *row, *fingerprint.mutable_hits());
  }
  return fingerprint;
}

// Returns the hash above which a full sample may lack rows of its segment of `row_count` rows.
uint64_t GetHashLimit(const internal::Fingerprint& fingerprint, uint64_t row_count) {
  const auto sampled_count = static_cast<uint64_t>(fingerprint.ids_size());
  if (sampled_count < kFingerprintRowCount || sampled_count >= row_count) return kMaxHash;
  return GetSamplingHash(std::ranges::max(fingerprint.ids(), {}, GetSamplingHash));
}

// Adds the rows of `part` that are up to `hash_limit` and not in `later_ids`, and its summary.
void AddLiveRows(internal::Fingerprint part, uint64_t hash_limit,
                 const absl::flat_hash_set<uint64_t>& later_ids, int64_t dimension,
                 internal::Fingerprint& result) {
  const auto is_omitted = [&](uint64_t id) {
    return GetSamplingHash(id) > hash_limit || later_ids.contains(id);
  };
  for (int row = 0; row < part.ids_size(); ++row) {
    if (is_omitted(part.ids(row))) continue;
    result.add_ids(part.ids(row));
    const auto values = part.values().begin() + (row * dimension);
    result.mutable_values()->Add(values, values + dimension);
  }
  internal::ContentSummary& summary = *part.mutable_summary();
  for (auto* const counts : {summary.mutable_tag_counts(), summary.mutable_attribute_counts()}) {
    for (auto& count : *counts) {
      auto& ids = *count.mutable_sampled_ids();
      ids.erase(std::remove_if(ids.begin(), ids.end(), is_omitted), ids.end());
    }
  }
  result.mutable_summary()->MergeFrom(part.summary());
  result.mutable_hits()->MergeFrom(part.hits());
}

// Returns the fingerprints of the base segment and the deltas, oldest first.
absl::StatusOr<std::vector<internal::Fingerprint>> ReadLayerFingerprints(
    store::Store& store, const internal::SegmentReference& segment, uint32_t dimension) {
  std::vector<internal::Fingerprint> parts(1);
  LOCKSTEP_ASSIGN_OR_RETURN(parts.front(),
                            ReadFingerprintBlob(store, segment.fingerprint(), dimension));
  for (const internal::DeltaReference& delta : segment.changes().deltas()) {
    LOCKSTEP_ASSIGN_OR_RETURN(parts.emplace_back(),
                              ReadFingerprintBlob(store, delta.fingerprint(), dimension));
  }
  return parts;
}

// The counts of the result's summary include dead rows.
ShardSample MergeFingerprints(const internal::SegmentReference& segment,
                              std::span<const internal::Fingerprint> parts, uint32_t dimension) {
  ShardSample sample{.hash_limit = GetHashLimit(parts.front(), segment.row_count())};
  for (int index = 0; index < segment.changes().deltas_size(); ++index) {
    sample.hash_limit =
        std::min(sample.hash_limit,
                 GetHashLimit(parts[index + 1], segment.changes().deltas(index).row_count()));
  }
  absl::flat_hash_set<uint64_t> later_ids;
  absl::flat_hash_set<uint64_t> known_ids;
  for (const internal::Fingerprint& part : std::views::reverse(parts)) {
    known_ids.insert(sample.fingerprint.ids().begin(), sample.fingerprint.ids().end());
    for (const uint64_t id : part.hits().ids()) {
      if (known_ids.insert(id).second && later_ids.contains(id)) sample.dead_hit_ids.push_back(id);
    }
    AddLiveRows(part, sample.hash_limit, later_ids, dimension, sample.fingerprint);
    later_ids.insert(part.ids().begin(), part.ids().end());
    later_ids.insert(part.deleted_ids().begin(), part.deleted_ids().end());
  }
  return sample;
}

}  // namespace

bool IsCountedTag(uint64_t tag_row_count, uint64_t segment_row_count) {
  return tag_row_count >= kMinListedTagShare * segment_row_count;
}

absl::StatusOr<internal::ContentSummary> SummarizeLiveRows(
    store::Store& store, const internal::SegmentReference& segment,
    std::span<const uint64_t> omitted_ids) {
  internal::ContentSummary summary;
  StoredShard stored(store, segment);
  absl::flat_hash_set<uint64_t> later_ids(omitted_ids.begin(), omitted_ids.end());
  for (size_t layer = stored.GetLayerCount(); layer-- > 0;) {
    const absl::StatusOr<const index::Segment*> rows = stored.LoadMetadata(layer);
    LOCKSTEP_RETURN_IF_ERROR(AddContext(rows.status(), "blob " + stored.GetBlob(layer).digest()));
    std::vector<uint32_t> dead_rows;
    for (const uint64_t id : later_ids) {
      if (const auto row = (*rows)->FindRow(id)) dead_rows.push_back(*row);
    }
    summary.MergeFrom(SummarizeSegment(**rows, {}, dead_rows));
    if (layer == 0) break;
    const internal::DeltaReference& delta = segment.changes().deltas(static_cast<int>(layer) - 1);
    LOCKSTEP_ASSIGN_OR_RETURN(
        const std::vector<uint64_t> ids,
        ReadIds(store, delta.ids(), delta.row_count() + delta.deleted_id_count()));
    later_ids.insert(ids.begin(), ids.end());
  }
  return summary;
}

absl::StatusOr<internal::Fingerprint> ReadFingerprintBlob(store::Store& store,
                                                          const internal::BlobReference& blob,
                                                          uint32_t dimension) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, store::ReadBlob(store, blob));
  internal::Fingerprint fingerprint;
  const auto is_complete = [&](const internal::Fingerprint& rows) {
    return rows.values_size() == int64_t{rows.ids_size()} * dimension;
  };
  if (!fingerprint.ParseFromString(bytes) || !is_complete(fingerprint) ||
      !is_complete(fingerprint.hits())) {
    return absl::DataLossError(
        fmt::format("blob {} is not a fingerprint of dimension {}", blob.digest(), dimension));
  }
  return fingerprint;
}

internal::Fingerprint ComputeFingerprint(const index::Segment& segment,
                                         const internal::SegmentAnswers& answers) {
  return SampleRows(segment, answers, kMaxHash);
}

absl::StatusOr<internal::Fingerprint> ComputeDeltaFingerprint(
    store::Store& store, const internal::Manifest& manifest, const index::Segment& segment,
    const internal::SegmentAnswers& answers, std::span<const uint64_t> deleted_ids) {
  const internal::SegmentReference& base = manifest.segments(segment.GetShard());
  internal::SegmentReference older_layers = base;
  older_layers.mutable_changes()->mutable_deltas()->RemoveLast();
  LOCKSTEP_ASSIGN_OR_RETURN(const auto older_parts,
                            ReadLayerFingerprints(store, older_layers, manifest.dimension()));
  std::set<uint64_t> older_hit_ids;
  for (const internal::Fingerprint& part : older_parts)
    older_hit_ids.insert(part.hits().ids().begin(), part.hits().ids().end());
  const uint64_t hash_limit = GetHashLimit(older_parts.front(), base.row_count());
  internal::Fingerprint fingerprint = SampleRows(segment, answers, hash_limit);
  for (const uint64_t id : deleted_ids) {
    if (GetSamplingHash(id) <= hash_limit || older_hit_ids.contains(id))
      fingerprint.add_deleted_ids(id);
  }
  for (const uint64_t id : older_hit_ids) {
    if (segment.FindRow(id).has_value()) fingerprint.add_deleted_ids(id);
  }
  if (NeedsLiveSummary(manifest, base)) {
    LOCKSTEP_ASSIGN_OR_RETURN(*fingerprint.mutable_live_summary(), SummarizeLiveRows(store, base));
  }
  return fingerprint;
}

absl::StatusOr<internal::Fingerprint> ReadFingerprint(store::Store& store,
                                                      const internal::Manifest& manifest,
                                                      uint32_t shard) {
  const internal::SegmentReference& segment = manifest.segments(shard);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto parts,
                            ReadLayerFingerprints(store, segment, manifest.dimension()));
  internal::Fingerprint fingerprint =
      MergeFingerprints(segment, parts, manifest.dimension()).fingerprint;
  return fingerprint;
}

absl::StatusOr<internal::Fingerprint> ResampleShard(store::Store& store,
                                                    const internal::Manifest& manifest,
                                                    uint32_t shard) {
  std::vector<uint64_t> live_ids;
  const auto append_id = [&](uint64_t id, RowLocation) {
    live_ids.push_back(id);
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      VisitLiveIds(store, manifest, shard, [](uint64_t) { return true; }, append_id));
  std::vector<uint64_t> sampled_ids;
  for (const uint32_t index : SelectSample(live_ids, kFingerprintRowCount))
    sampled_ids.push_back(live_ids[index]);
  StoredShard stored(store, manifest.segments(shard));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto layers, stored.FindLiveRows(std::move(sampled_ids)));
  internal::Fingerprint fingerprint;
  for (const StoredShard::LayerRows& layer : layers) {
    for (const uint32_t row : layer.rows) AddRow(*layer.segment, row, fingerprint);
  }
  return fingerprint;
}

absl::StatusOr<ShardSample> ReadSummarizedSample(store::Store& store,
                                                 const internal::Manifest& manifest,
                                                 uint32_t shard) {
  const internal::SegmentReference& segment = manifest.segments(shard);
  LOCKSTEP_ASSIGN_OR_RETURN(auto parts,
                            ReadLayerFingerprints(store, segment, manifest.dimension()));
  if (manifest.has_tags() && !parts.front().has_summary()) {
    LOCKSTEP_RETURN_IF_ERROR(AddSummary(store, segment, parts.front()));
  }
  ShardSample sample = MergeFingerprints(segment, parts, manifest.dimension());
  if (!NeedsLiveSummary(manifest, segment)) return sample;
  if (!parts.back().has_live_summary()) {
    LOCKSTEP_ASSIGN_OR_RETURN(*parts.back().mutable_live_summary(),
                              SummarizeLiveRows(store, segment));
  }
  internal::ContentSummary& summary = *sample.fingerprint.mutable_summary();
  for (auto& attribute : *summary.mutable_attribute_counts()) attribute.clear_row_count();
  for (auto& tag : *summary.mutable_tag_counts()) tag.clear_row_count();
  summary.MergeFrom(parts.back().live_summary());
  return sample;
}

}  // namespace lockstep::manifest
