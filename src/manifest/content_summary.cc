#include "manifest/content_summary.h"

#include <Eigen/Core>
#include <cmath>
#include <map>

namespace lockstep::manifest {
namespace {

// Bounds the number of listed tags to 200 times the mean number of tags per row.
constexpr double kMinListedTagShare = 0.005;

void AddTagCounts(std::span<const index::TagCount> tags, uint64_t row_count,
                  internal::ContentSummary& summary) {
  uint64_t unlisted_count = 0;
  for (const index::TagCount& tag : tags) {
    if (tag.row_count < kMinListedTagShare * static_cast<double>(row_count)) {
      unlisted_count += tag.row_count;
      continue;
    }
    internal::ContentSummary::NamedCount& entry = *summary.add_tag_counts();
    entry.set_name(std::string(tag.name));
    entry.set_row_count(tag.row_count);
  }
  if (unlisted_count > 0) summary.add_tag_counts()->set_row_count(unlisted_count);
}

}  // namespace

int32_t GetNormBucket(std::span<const float> vector) {
  const double norm =
      Eigen::Map<const Eigen::VectorXf>(vector.data(), std::ssize(vector)).cast<double>().norm();
  if (norm == 0 || !std::isfinite(norm)) return kZeroNormBucket;
  return static_cast<int32_t>(std::floor(kNormBucketsPerOctave * std::log2(norm)));
}

internal::ContentSummary SummarizeSegment(const index::Segment& segment,
                                          std::span<const uint32_t> sampled_rows) {
  std::map<int32_t, uint64_t> row_counts;
  for (size_t row = 0; row < segment.GetRowCount(); ++row) {
    ++row_counts[GetNormBucket(segment.GetVector(row))];
  }
  internal::ContentSummary summary;
  for (const auto& [bucket_index, row_count] : row_counts) {
    internal::ContentSummary::NormBucket& bucket = *summary.add_norm_buckets();
    bucket.set_index(bucket_index);
    bucket.set_row_count(row_count);
  }
  for (const index::AttributeIndex& attribute : segment.GetAttributes()) {
    internal::ContentSummary::NamedCount& entry = *summary.add_attribute_counts();
    entry.set_name(std::string(attribute.GetName()));
    entry.set_row_count(attribute.CountValues());
  }
  const index::TagIndex& tags = segment.GetTags();
  std::vector<index::TagCount> tag_counts;
  tag_counts.reserve(tags.GetTagCount());
  for (size_t tag = 0; tag < tags.GetTagCount(); ++tag) {
    tag_counts.push_back({tags.GetName(tag), static_cast<uint32_t>(tags.GetRows(tag).row_count)});
  }
  AddTagCounts(tag_counts, segment.GetRowCount(), summary);
  std::vector<bool> is_sampled(segment.GetRowCount());
  for (const uint32_t row : sampled_rows) is_sampled[row] = true;
  size_t next_tag = 0;
  for (internal::ContentSummary::NamedCount& entry : *summary.mutable_tag_counts()) {
    const std::optional<size_t> tag = tags.FindTag(entry.name(), next_tag);
    if (!tag) continue;
    tags.GetRows(*tag).VisitRows([&](size_t row) {
      if (is_sampled[row]) entry.add_sampled_ids(segment.GetIds()[row]);
    });
  }
  return summary;
}

absl::StatusOr<internal::ContentSummary> ReadTagSummary(store::Store& store,
                                                        const internal::SegmentReference& segment) {
  const auto read_range = [&](uint64_t offset, uint64_t size_bytes) -> absl::StatusOr<std::string> {
    std::string bytes;
    const absl::Status status = store.ReadObject(store::GetBlobKey(segment.blob().digest()),
                                                 {offset, size_bytes}, [&](std::string_view chunk) {
                                                   bytes += chunk;
                                                   return absl::OkStatus();
                                                 });
    if (absl::IsNotFound(status)) return absl::DataLossError(status.message());
    LOCKSTEP_RETURN_IF_ERROR(status);
    return bytes;
  };
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string entries,
                            index::ReadSection(read_range, index::SectionKind::kTagEntries));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string names,
                            index::ReadSection(read_range, index::SectionKind::kTagNames));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto tags, index::ParseTagCounts(entries, names));
  internal::ContentSummary summary;
  AddTagCounts(tags, segment.row_count(), summary);
  return summary;
}

}  // namespace lockstep::manifest
