#include "version/vector_sample.h"

#include <set>
#include <span>
#include <vector>

#include "version/id_list.h"
#include "version/stored_shard.h"

namespace lockstep::version {
namespace {

// Half of the lowest share that the content gate has to tell from 0: a tenth of a tag on 2% of the
// items. Bounds the number of counted tags to 1,000 times the mean number of tags per row.
constexpr double kMinCountedTagShare = 0.001;

// `sampled_rows` are the rows of the segment's vector sample.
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
  uint64_t infrequent_count = 0;
  for (size_t tag = 0; tag < tags.GetTagCount(); ++tag) {
    const index::TaggedRows rows = tags.GetRows(tag);
    internal::ContentSummary::NamedCount entry;
    rows.VisitRows([&](size_t row) {
      if (is_sampled[row]) entry.add_sampled_ids(segment.GetIds()[row]);
    });
    if (IsCountedTag(rows.row_count, segment.GetRowCount())) {
      entry.set_row_count(rows.row_count);
    } else {
      infrequent_count += rows.row_count;
      if (entry.sampled_ids().empty()) continue;
    }
    entry.set_name(std::string(tags.GetName(tag)));
    *summary.add_tag_counts() = std::move(entry);
  }
  if (infrequent_count > 0) summary.add_tag_counts()->set_row_count(infrequent_count);
  return summary;
}

void AddRow(const index::Segment& segment, size_t row, internal::VectorSample& vector_sample) {
  const std::vector<float> vector = segment.GetVector(row);
  vector_sample.add_ids(segment.GetIds()[row]);
  vector_sample.mutable_values()->Add(vector.begin(), vector.end());
}

}  // namespace

bool IsCountedTag(uint64_t tag_row_count, uint64_t segment_row_count) {
  return tag_row_count >= kMinCountedTagShare * segment_row_count;
}

internal::VectorSample ComputeVectorSample(const index::Segment& segment,
                                           const internal::SegmentAnswers& answers) {
  const std::vector<uint32_t> rows = SelectSample(segment.GetIds(), kVectorSampleRowCount);
  internal::VectorSample vector_sample;
  *vector_sample.mutable_summary() = SummarizeSegment(segment, rows);
  for (const uint32_t row : rows) AddRow(segment, row, vector_sample);
  std::set<uint64_t> hit_ids;
  for (const auto& answer : answers.answers())
    hit_ids.insert(answer.ids().begin(), answer.ids().end());
  for (const uint64_t id : hit_ids) {
    if (const auto row = segment.FindRow(id)) AddRow(segment, *row, *vector_sample.mutable_hits());
  }
  return vector_sample;
}

absl::StatusOr<internal::VectorSample> ReadVectorSampleBlob(store::Store& store,
                                                            const internal::BlobReference& blob,
                                                            uint32_t dimension) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, store::ReadBlob(store, blob));
  internal::VectorSample vector_sample;
  const auto is_complete = [&](const internal::VectorSample& rows) {
    return rows.values_size() == int64_t{rows.ids_size()} * dimension;
  };
  if (!vector_sample.ParseFromString(bytes) || !is_complete(vector_sample) ||
      !is_complete(vector_sample.hits())) {
    return absl::DataLossError(
        fmt::format("blob {} is not a vector sample of dimension {}", blob.digest(), dimension));
  }
  return vector_sample;
}

absl::StatusOr<internal::VectorSample> ReadVectorSample(store::Store& store,
                                                        const internal::Manifest& manifest,
                                                        uint32_t shard) {
  return ReadVectorSampleBlob(store, manifest.segments(shard).fingerprint(), manifest.dimension());
}

absl::StatusOr<internal::VectorSample> ResampleShard(store::Store& store,
                                                     const internal::Manifest& manifest,
                                                     uint32_t shard) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::vector<uint64_t> ids,
                            ReadSegmentIds(store, manifest.segments(shard)));
  std::vector<uint64_t> sampled_ids;
  for (const uint32_t index : SelectSample(ids, kVectorSampleRowCount))
    sampled_ids.push_back(ids[index]);
  StoredShard stored(store, manifest.segments(shard));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto found, stored.FindRows(sampled_ids));
  internal::VectorSample vector_sample;
  for (const uint32_t row : found.rows) AddRow(*found.segment, row, vector_sample);
  return vector_sample;
}

}  // namespace lockstep::version
