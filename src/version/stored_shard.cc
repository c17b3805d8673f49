#include "version/stored_shard.h"

#include <functional>

namespace lockstep::version {

absl::StatusOr<const index::Segment*> StoredShard::LoadSegment() {
  if (segment_ == nullptr) {
    LOCKSTEP_ASSIGN_OR_RETURN(buffer_, PageBuffer::Allocate(blob_.size_bytes()));
    LOCKSTEP_RETURN_IF_ERROR(store::ReadBlobInto(store_, blob_, buffer_.GetBytes()));
    LOCKSTEP_ASSIGN_OR_RETURN(segment_, index::Segment::Open(buffer_.GetBytes()));
  }
  return segment_.get();
}

absl::StatusOr<const index::Segment*> StoredShard::LoadMetadata() {
  if (segment_ != nullptr) return segment_.get();
  if (!partial_segment_.has_value()) {
    absl::StatusOr<index::PartialSegment> opened = index::PartialSegment::Open(
        std::bind_front(store::ReadBlobRange, std::ref(store_), blob_.digest()),
        blob_.size_bytes());
    LOCKSTEP_RETURN_IF_ERROR(AddContext(opened.status(), "blob " + blob_.digest()));
    partial_segment_ = *std::move(opened);
  }
  return &partial_segment_->GetSegment();
}

absl::StatusOr<StoredShard::FoundRows> StoredShard::FindRows(const std::vector<uint64_t>& ids,
                                                             bool needs_vectors) {
  FoundRows found;
  LOCKSTEP_ASSIGN_OR_RETURN(found.segment, LoadMetadata());
  for (const uint64_t id : ids) {
    if (const std::optional<size_t> row = found.segment->FindRow(id)) found.rows.push_back(*row);
  }
  if (segment_ == nullptr && needs_vectors && !found.rows.empty()) {
    LOCKSTEP_RETURN_IF_ERROR(
        AddContext(partial_segment_->LoadVectors(found.rows), "blob " + blob_.digest()));
  }
  return found;
}

}  // namespace lockstep::version
