#include "index/segment/segment.h"

#include <algorithm>

#include "index/exact/exact_index.h"
#include "index/kernels/float16.h"

namespace lockstep::index {
namespace {

// Also proves that the ids are unique and that `rows_by_id` is a permutation.
absl::Status ValidateIdLookup(std::span<const uint32_t> rows_by_id, std::span<const uint64_t> ids) {
  for (size_t i = 0; i < rows_by_id.size(); ++i) {
    if (rows_by_id[i] >= ids.size()) {
      return MakeDataLoss("the id lookup lists row {} of {} rows", rows_by_id[i], ids.size());
    }
    if (i > 0 && ids[rows_by_id[i - 1]] >= ids[rows_by_id[i]]) {
      return MakeDataLoss("the id lookup is not ascending at id {}", ids[rows_by_id[i]]);
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<std::unique_ptr<Segment>> Segment::Open(std::span<const std::byte> bytes) {
  LOCKSTEP_ASSIGN_OR_RETURN(const SegmentFile file, SegmentFile::Parse(bytes));
  LOCKSTEP_ASSIGN_OR_RETURN(std::unique_ptr<Segment> segment, OpenRows(file));
  segment->size_bytes_ = bytes.size();
  if (segment->GetSchema().type == IndexType::kExact) {
    LOCKSTEP_ASSIGN_OR_RETURN(segment->exact_index_, ExactIndex::Open(file));
  }
  return segment;
}

absl::StatusOr<std::unique_ptr<Segment>> Segment::OpenRows(const SegmentFile& file) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::unique_ptr<Segment> segment, OpenWithoutColumns(file));
  LOCKSTEP_ASSIGN_OR_RETURN(segment->filter_index_, FilterIndex::Open(file));
  LOCKSTEP_ASSIGN_OR_RETURN(segment->string_ids_, StringIdList::Open(file));
  return segment;
}

absl::StatusOr<std::unique_ptr<Segment>> Segment::OpenWithoutColumns(const SegmentFile& file) {
  std::unique_ptr<Segment> segment(new Segment);
  segment->properties_ = file.GetProperties();
  const size_t row_count = segment->properties_.row_count;
  segment->vector_size_bytes_ =
      segment->GetSchema().dimension * GetValueSizeBytes(segment->GetVectorType());
  LOCKSTEP_ASSIGN_OR_RETURN(segment->ids_, file.GetArray<uint64_t>(SectionKind::kIds, row_count));
  LOCKSTEP_ASSIGN_OR_RETURN(
      segment->vectors_,
      file.GetArray<std::byte>(SectionKind::kVectors, row_count * segment->vector_size_bytes_));
  LOCKSTEP_ASSIGN_OR_RETURN(segment->rows_by_id_,
                            file.GetArray<uint32_t>(SectionKind::kRowsById, row_count));
  LOCKSTEP_RETURN_IF_ERROR(ValidateIdLookup(segment->rows_by_id_, segment->ids_));
  segment->filter_index_.row_count = row_count;
  if (segment->GetSchema().type != IndexType::kExact) {
    LOCKSTEP_ASSIGN_OR_RETURN(ListDirectory lists, ListDirectory::Open(file));
    segment->lists_ = std::make_shared<ListDirectory>(std::move(lists));
  }
  return segment;
}

Segment Segment::ViewRows(SegmentProperties properties, std::span<const uint64_t> ids,
                          std::span<const float> vectors, StringIdList string_ids,
                          const RowChanges* changes) {
  Segment segment;
  segment.properties_ = properties;
  segment.filter_index_.row_count = segment.properties_.row_count = ids.size();
  segment.ids_ = ids;
  segment.vectors_ = std::as_bytes(vectors);
  segment.vector_size_bytes_ = properties.schema.dimension * sizeof(float);
  segment.string_ids_ = string_ids;
  segment.changes_ = changes;
  return segment;
}

Segment Segment::WithChanges(const RowChanges* changes) const {
  Segment view = *this;
  view.changes_ = changes;
  return view;
}

Segment Segment::WithFilterIndex(FilterIndex filter_index) const {
  Segment view = *this;
  view.filter_index_ = std::move(filter_index);
  return view;
}

AttributeColumn Segment::FindColumn(std::string_view attribute) const {
  return {FindAttribute(GetAttributes(), attribute),
          changes_ != nullptr ? changes_->FindAttribute(attribute) : nullptr};
}

std::vector<float> Segment::GetVector(size_t row) const {
  std::vector<float> values(GetSchema().dimension);
  ReadVectors(row, values);
  return values;
}

void Segment::ReadVectors(size_t first_row, std::span<float> values) const {
  const std::byte* const bytes = GetVectorBytes(first_row).data();
  if (GetVectorType() == VectorType::kFloat16) {
    ConvertValues({reinterpret_cast<const Float16*>(bytes), values.size()}, values.data());
  } else {
    std::copy_n(reinterpret_cast<const float*>(bytes), values.size(), values.begin());
  }
}

std::optional<size_t> Segment::FindRow(uint64_t id) const {
  if (rows_by_id_.empty()) {
    // Only the last row with the id can be live.
    for (size_t row = ids_.size(); row-- > 0;) {
      if (ids_[row] == id) return IsDeleted(row) ? std::nullopt : std::optional(row);
    }
    return std::nullopt;
  }
  const auto found =
      std::ranges::lower_bound(rows_by_id_, id, {}, [this](uint32_t row) { return ids_[row]; });
  if (found == rows_by_id_.end() || ids_[*found] != id || IsDeleted(*found)) return std::nullopt;
  return *found;
}

}  // namespace lockstep::index
