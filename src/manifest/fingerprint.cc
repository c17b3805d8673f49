#include "manifest/fingerprint.h"

#include <algorithm>
#include <limits>
#include <ranges>
#include <set>

#include "absl/container/flat_hash_set.h"
#include "manifest/id_hash.h"
#include "manifest/id_list.h"
#include "manifest/stored_shard.h"

namespace lockstep::manifest {
namespace {

constexpr uint64_t kMaxHash = std::numeric_limits<uint64_t>::max();
// Bounds the number of listed tags to 200 times the mean number of tags per row.
constexpr double kMinListedTagShare = 0.005;

// `sampled_rows` are the rows of the segment's fingerprint.
internal::ContentSummary SummarizeSegment(const index::Segment& segment,
                                          std::span<const uint32_t> sampled_rows) {
  internal::ContentSummary summary;
  for (const index::AttributeIndex& attribute : segment.GetAttributes()) {
    internal::ContentSummary::NamedCount& entry = *summary.add_attribute_counts();
    entry.set_name(std::string(attribute.GetName()));
    entry.set_row_count(attribute.CountValues());
  }
  std::vector<bool> is_sampled(segment.GetRowCount());
  for (const uint32_t row : sampled_rows) is_sampled[row] = true;
  const index::TagIndex& tags = segment.GetTags();
  uint64_t unlisted_count = 0;
  for (size_t tag = 0; tag < tags.GetTagCount(); ++tag) {
    const index::TaggedRows rows = tags.GetRows(tag);
    if (rows.row_count < kMinListedTagShare * segment.GetRowCount()) {
      unlisted_count += rows.row_count;
      continue;
    }
    internal::ContentSummary::NamedCount& entry = *summary.add_tag_counts();
    entry.set_name(std::string(tags.GetName(tag)));
    entry.set_row_count(rows.row_count);
    rows.VisitRows([&](size_t row) {
      if (is_sampled[row]) entry.add_sampled_ids(segment.GetIds()[row]);
    });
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
  for (auto& tag : *part.mutable_summary()->mutable_tag_counts()) {
    auto& ids = *tag.mutable_sampled_ids();
    ids.erase(std::remove_if(ids.begin(), ids.end(), is_omitted), ids.end());
  }
  result.mutable_summary()->MergeFrom(part.summary());
  result.mutable_hits()->MergeFrom(part.hits());
}

}  // namespace

internal::Fingerprint ComputeFingerprint(const index::Segment& segment,
                                         const internal::SegmentAnswers& answers) {
  return SampleRows(segment, answers, kMaxHash);
}

absl::StatusOr<internal::Fingerprint> ComputeDeltaFingerprint(
    store::Store& store, const internal::Manifest& manifest, const index::Segment& segment,
    const internal::SegmentAnswers& answers, std::span<const uint64_t> deleted_ids) {
  const internal::SegmentReference& base = manifest.segments(segment.GetShard());
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::Fingerprint base_fingerprint,
                            ReadFingerprintBlob(store, base.fingerprint(), manifest.dimension()));
  const uint64_t hash_limit = GetHashLimit(base_fingerprint, base.row_count());
  internal::Fingerprint fingerprint = SampleRows(segment, answers, hash_limit);
  for (const uint64_t id : deleted_ids) {
    if (GetSamplingHash(id) <= hash_limit) fingerprint.add_deleted_ids(id);
  }
  return fingerprint;
}

absl::StatusOr<internal::Fingerprint> ReadFingerprint(store::Store& store,
                                                      const internal::Manifest& manifest,
                                                      uint32_t shard) {
  const internal::SegmentReference& segment = manifest.segments(shard);
  std::vector<internal::Fingerprint> parts(1);
  LOCKSTEP_ASSIGN_OR_RETURN(
      parts.front(), ReadFingerprintBlob(store, segment.fingerprint(), manifest.dimension()));
  if (manifest.has_tags() && !parts.front().has_summary()) {
    LOCKSTEP_RETURN_IF_ERROR(AddSummary(store, segment, parts.front()));
  }
  if (!segment.has_changes()) return std::move(parts.front());
  uint64_t hash_limit = GetHashLimit(parts.front(), segment.row_count());
  for (const internal::DeltaReference& delta : segment.changes().deltas()) {
    LOCKSTEP_ASSIGN_OR_RETURN(parts.emplace_back(), ReadFingerprintBlob(store, delta.fingerprint(),
                                                                        manifest.dimension()));
    hash_limit = std::min(hash_limit, GetHashLimit(parts.back(), delta.row_count()));
  }
  internal::Fingerprint result;
  absl::flat_hash_set<uint64_t> later_ids;
  for (const internal::Fingerprint& part : std::views::reverse(parts)) {
    AddLiveRows(part, hash_limit, later_ids, manifest.dimension(), result);
    later_ids.insert(part.ids().begin(), part.ids().end());
    later_ids.insert(part.deleted_ids().begin(), part.deleted_ids().end());
  }
  return result;
}

}  // namespace lockstep::manifest
