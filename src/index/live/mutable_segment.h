#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "index/live/change_memory.h"
#include "index/live/item_fields.h"
#include "index/live/live_shard.h"
#include "index/live/tag_editor.h"
#include "index/live/tag_sizes.h"
#include "index/live/vectorless_items.h"
#include "index/live/versioned_column.h"
#include "index/segment/segment.h"

namespace lockstep::index {

// What the segments of one LiveShard share.
struct ShardContext {
  LiveShardOptions options;
  ChangeMemory memory;
  VectorlessItems vectorless_items{memory};
  // The one that changes are written in, which has no reader. Only the writer uses it.
  uint64_t generation = 1;
};

// A segment and the changes of its rows. The segment is the base, the result of a compaction, or
// a buffer of appended rows without an index. Not thread-safe.
class MutableSegment {
 public:
  static constexpr size_t kMaxAppendedRowCount = 4096;

  // `owned_bytes` is the part of the memory of `stored` that counts as that of changes.
  MutableSegment(std::shared_ptr<ShardContext> context, std::shared_ptr<const Segment> stored,
                 uint64_t owned_bytes);
  // An empty buffer for rows of the schema and the shard of `base`.
  MutableSegment(std::shared_ptr<ShardContext> context, const Segment& base);
  MutableSegment(const MutableSegment&) = delete;
  MutableSegment& operator=(const MutableSegment&) = delete;
  ~MutableSegment();

  // Includes the uncommitted changes.
  const Segment& GetNewestState() const { return newest_state_; }
  // Returns the state at the end of the current generation, which the caller then pins and ends.
  // The result must not outlive this object.
  std::shared_ptr<const Segment> CaptureState();

  bool IsBuffer() const { return buffer_ != nullptr; }
  bool CanAppend() const;
  // The memory that the next GrowBuffer adds, or 0 if `appended_row_count` rows do not cause one.
  uint64_t CountGrowthBytes(uint64_t appended_row_count) const;
  // Returns the row, which has no tag and no attribute.
  uint32_t AppendRow(uint64_t id, std::string_view string_id, std::span<const float> vector);

  void DeleteRow(uint32_t row);
  // The first call for a segment with many tags takes time in proportion to them.
  StoredTags ReadStoredTags(uint32_t row);
  // The memory that such a first call would still allocate.
  uint64_t CountTagTableBytes() const;
  // The sums over the stored tags of all rows.
  const TagSizes& GetTagSizes() const { return tag_sizes_; }
  // The memory of the newest changed tags and attributes, which indexing them frees.
  uint64_t CountChangedValueBytes() const;
  // An upper bound on the memory of a compacted copy, or of the base's reindexed columns.
  uint64_t EstimateCopyBytes(bool has_vectors) const;
  void SetTagList(uint32_t row, std::string_view tag_list);
  // `attribute` is an index in LiveShardOptions::attributes.
  void SetAttribute(uint32_t row, size_t attribute, std::string_view value);

  // Until StopRecording, no row is appended, and the changed ones are recorded. The caller pins and
  // ends the current generation, and keeps it pinned for CopyChanges.
  void StartRecording();
  // Returns distinct rows.
  std::vector<uint32_t> StopRecording();
  // Gives `row` the changes that `source_row` of `source` has. This segment stores the row as it
  // was at the last StartRecording of `source`.
  void CopyChanges(uint32_t row, const MutableSegment& source, uint32_t source_row);
  // For a segment that has indexed the columns of `source` again: takes its deleted rows.
  void InheritRows(const MutableSegment& source);

 private:
  // Its vectors never reallocate, since captured states refer to them.
  struct RowBuffer {
    std::vector<uint64_t> ids;
    std::vector<float> values;
    std::vector<uint32_t> string_id_offsets;
    std::vector<char> string_id_bytes;
  };
  // The indexes in `columns_`.
  static constexpr size_t kDeletedColumn = 0;
  static constexpr size_t kTagColumn = 1;
  static constexpr size_t kFirstAttributeColumn = 2;

  void CreateColumns(size_t max_row_count);
  // Of each row of a buffer's capacity.
  uint64_t GetBufferRowBytes() const;
  // Replaces `buffer_` by a copy with twice its capacity. Each counts until no state refers to it.
  void GrowBuffer();
  void SetValue(size_t column, uint32_t row, std::string_view value);
  void AddOwnedBytes(int64_t size_bytes);

  std::shared_ptr<ShardContext> context_;
  // Exactly one of these two is null.
  std::shared_ptr<const Segment> stored_;
  std::shared_ptr<RowBuffer> buffer_;
  int64_t owned_bytes_ = 0;
  RowChanges changes_;
  std::deque<VersionedColumn> columns_;
  Segment newest_state_;
  // Null after a change.
  std::shared_ptr<const Segment> captured_state_;
  RowTags stored_tags_;
  // Whether its names are ascending and distinct, which TagIndex::Alias can prevent.
  bool has_sorted_tags_ = false;
  // Of `stored_tags_`, once it is decoded.
  uint64_t tag_table_bytes_ = 0;
  TagSizes tag_sizes_;
  std::optional<std::vector<uint32_t>> recorded_rows_;
  // As of StartRecording.
  ColumnChanges recorded_tags_;
};

}  // namespace lockstep::index
