#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "common/page_buffer.h"
#include "common/status.h"
#include "index/segment/partial_segment.h"
#include "index/segment/segment.h"
#include "lockstep/internal/manifest.pb.h"
#include "store/store.h"

namespace lockstep::version {

// The segment of one shard, read from the store and verified when it is first needed. Results are
// valid as long as the object. Not thread-safe.
class StoredShard {
 public:
  // Both arguments outlive the object.
  StoredShard(store::Store& store, const internal::SegmentReference& reference)
      : store_(store), blob_(reference.blob()) {}

  absl::StatusOr<const index::Segment*> LoadSegment();
  // The same for the ids, tags, attributes and cells, without the vectors.
  absl::StatusOr<const index::Segment*> LoadMetadata();

  struct FoundRows {
    const index::Segment* segment = nullptr;
    std::vector<uint32_t> rows;
  };
  // Returns the rows of those `ids` that the segment has. Reads no other row's vector, and none
  // without `needs_vectors`.
  absl::StatusOr<FoundRows> FindRows(const std::vector<uint64_t>& ids, bool needs_vectors = true);

 private:
  store::Store& store_;
  const internal::BlobReference& blob_;
  PageBuffer buffer_;
  std::unique_ptr<const index::Segment> segment_;
  std::optional<index::PartialSegment> partial_segment_;
};

}  // namespace lockstep::version
