#include "index/segment/segment_builder.h"

#include <algorithm>
#include <iterator>
#include <limits>
#include <numeric>

#include "index/columns/segment_columns.h"
#include "index/exact/exact_index.h"
#include "index/ivf/format/ivf_index.h"
#include "index/kernels/score.h"
#include "index/segment/partial_segment.h"
#include "index/segment/segment_file.h"

namespace lockstep::index {
namespace {

absl::Status ValidateInput(const SegmentInput& input) {
  const uint32_t dimension = input.schema.dimension;
  if (dimension < 1 || dimension > kMaxDimension) {
    return absl::InvalidArgumentError(
        fmt::format("dimension {} is not between 1 and {}", dimension, kMaxDimension));
  }
  if (input.ids.size() > std::numeric_limits<uint32_t>::max()) {
    return absl::InvalidArgumentError(
        fmt::format("shard {} has {} rows, but a segment holds fewer than 2^32", input.shard,
                    input.ids.size()));
  }
  if (input.vectors.values.size() != input.ids.size() * dimension ||
      (!input.ids.empty() && input.vectors.dimension != dimension)) {
    return absl::InvalidArgumentError(fmt::format(
        "{} values in rows of {} are not the vectors of {} ids with dimension {}",
        input.vectors.values.size(), input.vectors.dimension, input.ids.size(), dimension));
  }
  for (size_t row = 0; row < input.ids.size(); ++row) {
    const absl::Status status = ValidateVector(input.schema.metric, input.vectors.GetRow(row));
    if (!status.ok()) return AddContext(status, fmt::format("id {}", input.ids[row]));
  }
  if (input.vector_type == VectorType::kFloat16 && !FitsFloat16(input.vectors.values)) {
    return absl::InvalidArgumentError(
        fmt::format("shard {} has a value that float16 does not hold exactly", input.shard));
  }
  return absl::OkStatus();
}

absl::StatusOr<std::vector<uint32_t>> SortRowsById(std::span<const uint64_t> ids) {
  std::vector<uint32_t> rows(ids.size());
  std::iota(rows.begin(), rows.end(), 0);
  const auto get_id = [ids](uint32_t row) { return ids[row]; };
  std::ranges::sort(rows, {}, get_id);
  const auto duplicate = std::ranges::adjacent_find(rows, {}, get_id);
  if (duplicate != rows.end()) {
    return absl::InvalidArgumentError(fmt::format("duplicate id {}", ids[*duplicate]));
  }
  return rows;
}

absl::StatusOr<EncodedIndex> EncodeIndex(const SegmentInput& input,
                                         std::span<const uint32_t> rows_by_id) {
  if (input.schema.type == IndexType::kExact) return EncodeExactIndex(input, rows_by_id);
  LOCKSTEP_RETURN_IF_ERROR(CheckQuantizer(input.quantizer, input.schema));
  return EncodeIvfIndex(input, rows_by_id);
}

std::vector<Section> EncodeIds(std::span<const uint64_t> input_ids,
                               std::span<const uint32_t> input_rows,
                               std::vector<uint32_t> rows_by_id) {
  std::vector<uint64_t> ids(input_rows.size());
  std::vector<uint32_t> segment_rows(input_rows.size());
  for (uint32_t row = 0; row < input_rows.size(); ++row) {
    ids[row] = input_ids[input_rows[row]];
    segment_rows[input_rows[row]] = row;
  }
  for (uint32_t& row : rows_by_id) row = segment_rows[row];
  return {MakeSection(SectionKind::kIds, ids), MakeSection(SectionKind::kRowsById, rows_by_id)};
}

// The vectors are most of the file, so they are copied once, directly to their final offsets.
absl::StatusOr<PageBuffer> WriteFile(const SegmentInput& input, const EncodedIndex& index) {
  std::vector<SectionSize> sizes;
  sizes.reserve(index.sections.size() + 1);
  for (const Section& section : index.sections)
    sizes.push_back({section.kind, section.bytes.size()});
  sizes.push_back(
      {SectionKind::kVectors, input.vectors.values.size() * GetValueSizeBytes(input.vector_type)});
  if (input.has_vector_checksums) {
    sizes.push_back(
        {SectionKind::kVectorChecksums, GetVectorChecksumBytes(sizes.back().size_bytes)});
  }
  const SegmentProperties properties = {.schema = input.schema,
                                        .shard = input.shard,
                                        .row_count = static_cast<uint32_t>(input.ids.size()),
                                        .vector_type = input.vector_type};
  LOCKSTEP_ASSIGN_OR_RETURN(SegmentFileWriter writer, SegmentFileWriter::Create(properties, sizes));
  for (size_t i = 0; i < index.sections.size(); ++i) {
    std::ranges::copy(index.sections[i].bytes, writer.GetSectionBytes(i).begin());
  }
  std::byte* output = writer.GetSectionBytes(index.sections.size()).data();
  for (const uint32_t input_row : index.input_rows) {
    const std::span<const float> vector = input.vectors.GetRow(input_row);
    if (input.vector_type == VectorType::kFloat16) {
      ConvertValues(vector, reinterpret_cast<Float16*>(output));
    } else {
      std::ranges::copy(std::as_bytes(vector), output);
    }
    output += vector.size() * GetValueSizeBytes(input.vector_type);
  }
  if (input.has_vector_checksums) {
    ComputeVectorChecksums(writer.GetSectionBytes(index.sections.size()),
                           writer.GetSectionBytes(index.sections.size() + 1));
  }
  return writer.FinishFile();
}

}  // namespace

absl::StatusOr<PageBuffer> BuildSegment(const SegmentInput& input) {
  LOCKSTEP_RETURN_IF_ERROR(ValidateInput(input));
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<uint32_t> rows_by_id, SortRowsById(input.ids));
  LOCKSTEP_ASSIGN_OR_RETURN(EncodedIndex index, EncodeIndex(input, rows_by_id));
  LOCKSTEP_CHECK(index.input_rows.size() == input.ids.size());
  const RowTags no_tags;
  LOCKSTEP_ASSIGN_OR_RETURN(
      std::vector<Section> tag_sections,
      EncodeTags(input.tags != nullptr ? *input.tags : no_tags, index.input_rows));
  std::ranges::move(tag_sections, std::back_inserter(index.sections));
  std::ranges::move(EncodeIds(input.ids, index.input_rows, std::move(rows_by_id)),
                    std::back_inserter(index.sections));
  if (input.columns != nullptr) {
    LOCKSTEP_RETURN_IF_ERROR(EncodeColumns(*input.columns, index.input_rows, index.sections));
  }
  return WriteFile(input, index);
}

}  // namespace lockstep::index
