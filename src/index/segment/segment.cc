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
  LOCKSTEP_ASSIGN_OR_RETURN(segment->filter_index_, FilterIndex::Open(file));
  LOCKSTEP_ASSIGN_OR_RETURN(segment->string_ids_, StringIdList::Open(file));
  if (segment->GetSchema().type != IndexType::kExact) {
    LOCKSTEP_ASSIGN_OR_RETURN(ListDirectory lists, ListDirectory::Open(file));
    segment->lists_ = std::make_shared<ListDirectory>(std::move(lists));
  }
  return segment;
}

std::unique_ptr<Segment> Segment::WithDeletedRows(std::span<const uint32_t> rows) const {
  auto view = std::make_unique<Segment>(*this);
  view->deleted_rows_.assign(rows.empty() ? 0 : GetWordCount(GetRowCount()), 0);
  SetBits(rows, view->deleted_rows_);
  return view;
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
  const auto found =
      std::ranges::lower_bound(rows_by_id_, id, {}, [this](uint32_t row) { return ids_[row]; });
  if (found == rows_by_id_.end() || ids_[*found] != id || IsDeleted(*found)) return std::nullopt;
  return *found;
}

}  // namespace lockstep::index
