#include "index/live/partial_compaction.h"

#include <algorithm>
#include <map>
#include <utility>

namespace lockstep::index {
namespace {

constexpr size_t kStoredRowsPerDeletedRow = 8;

// Of the segments of one joint compaction.
struct CopySize {
  void AddSegment(const WrittenSegment& segment) {
    row_count += segment.live_row_count;
    size_bytes += segment.copy_bytes;
  }
  uint64_t CountBytes(const Quantizer* quantizer) const {
    return size_bytes + CountUnusedListBytes(quantizer, row_count);
  }

  size_t row_count = 0;
  uint64_t size_bytes = 0;
};

bool IsBuffer(const WrittenSegment& segment) {
  return segment.recency == WrittenSegment::kBufferRecency;
}

}  // namespace

std::vector<SegmentRange> SelectOldestBuffers(std::span<const std::vector<WrittenSegment>> shards,
                                              const Quantizer* quantizer, uint64_t max_bytes) {
  std::vector<SegmentRange> ranges(shards.size());
  CopySize selected;
  size_t stored_row_count = 0;
  bool has_skipped = false;
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    const std::span<const WrittenSegment> segments = shards[shard];
    SegmentRange& range = ranges[shard];
    range.first_index = std::ranges::find_if(segments, IsBuffer) - segments.begin();
    for (const WrittenSegment& segment : segments.subspan(range.first_index)) {
      CopySize extended = selected;
      extended.AddSegment(segment);
      if (extended.CountBytes(quantizer) > max_bytes) {
        has_skipped = true;
        break;
      }
      selected = extended;
      stored_row_count += segment.stored_row_count;
      ++range.count;
    }
  }
  if (!has_skipped || stored_row_count < kMinCompactedRowCount) return {};
  return ranges;
}

std::vector<SegmentRange> SelectSparseSegments(std::span<const std::vector<WrittenSegment>> shards,
                                               const Quantizer* quantizer, uint64_t max_bytes) {
  // The segments whose memory is freed together: those of one MergedLists, or one without lists.
  struct Group {
    CopySize copy;
    size_t stored_row_count = 0;
    // Each is a shard and an index in its segments.
    std::vector<std::pair<size_t, size_t>> members;
  };
  std::vector<Group> groups;
  std::map<uint64_t, size_t> group_indexes;
  CopySize total;
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    for (size_t index = 0; index < shards[shard].size(); ++index) {
      const WrittenSegment& segment = shards[shard][index];
      total.AddSegment(segment);
      if (IsBuffer(segment)) continue;
      const size_t group_index =
          segment.has_lists
              ? group_indexes.try_emplace(segment.recency, groups.size()).first->second
              : groups.size();
      Group& group = group_index == groups.size() ? groups.emplace_back() : groups[group_index];
      group.copy.AddSegment(segment);
      group.stored_row_count = segment.stored_row_count;
      group.members.emplace_back(shard, index);
    }
  }
  if (total.CountBytes(quantizer) <= max_bytes) return {};
  const auto count_deleted_rows = [](const Group& group) {
    return group.stored_row_count - group.copy.row_count;
  };
  std::erase_if(groups, [&](const Group& group) {
    return count_deleted_rows(group) * kStoredRowsPerDeletedRow < group.stored_row_count ||
           group.copy.CountBytes(quantizer) > max_bytes;
  });
  if (groups.empty()) return {};
  std::vector<SegmentRange> ranges(shards.size());
  for (const auto& [shard, index] :
       std::ranges::max_element(groups, {}, count_deleted_rows)->members)
    ranges[shard] = {index, 1};
  return ranges;
}

}  // namespace lockstep::index
