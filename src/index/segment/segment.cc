#include "index/segment/segment.h"

#include <algorithm>

#include "index/exact/exact_index.h"
#include "index/ivf/ivf_index.h"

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

absl::StatusOr<std::unique_ptr<const SegmentIndex>> OpenIndex(const SegmentFile& file) {
  if (file.GetProperties().schema.type == IndexType::kExact) return ExactIndex::Open(file);
  return IvfIndex::Open(file);
}

}  // namespace

absl::StatusOr<std::unique_ptr<Segment>> Segment::Open(std::span<const std::byte> bytes) {
  LOCKSTEP_ASSIGN_OR_RETURN(const SegmentFile file, SegmentFile::Parse(bytes));
  std::unique_ptr<Segment> segment(new Segment);
  segment->properties_ = file.GetProperties();
  const size_t row_count = segment->properties_.row_count;
  const uint32_t dimension = segment->GetSchema().dimension;
  segment->vectors_.dimension = dimension;
  LOCKSTEP_ASSIGN_OR_RETURN(segment->ids_, file.GetArray<uint64_t>(SectionKind::kIds, row_count));
  LOCKSTEP_ASSIGN_OR_RETURN(segment->vectors_.values,
                            file.GetArray<float>(SectionKind::kVectors, row_count * dimension));
  LOCKSTEP_ASSIGN_OR_RETURN(segment->rows_by_id_,
                            file.GetArray<uint32_t>(SectionKind::kRowsById, row_count));
  LOCKSTEP_RETURN_IF_ERROR(ValidateIdLookup(segment->rows_by_id_, segment->ids_));
  LOCKSTEP_ASSIGN_OR_RETURN(segment->tags_, TagIndex::Open(file));
  LOCKSTEP_ASSIGN_OR_RETURN(segment->index_, OpenIndex(file));
  return segment;
}

std::optional<size_t> Segment::FindRow(uint64_t id) const {
  const auto found =
      std::ranges::lower_bound(rows_by_id_, id, {}, [this](uint32_t row) { return ids_[row]; });
  if (found == rows_by_id_.end() || ids_[*found] != id) return std::nullopt;
  return *found;
}

}  // namespace lockstep::index
