// The tags of a segment's rows, stored per tag, and the evaluation of filters on them.

#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/segment/segment_file.h"
#include "index/types.h"

namespace lockstep::index {

// Row r has the tags names[name_indexes[i]] for i in [offsets[r], offsets[r + 1]). Names may be
// unused or repeated, and in any order.
struct RowTags {
  std::vector<std::string> names;
  // One more element than rows, or empty if no row has a tag.
  std::vector<uint64_t> offsets;
  std::vector<uint32_t> name_indexes;
};

// Returns the tag sections of a segment whose row i is row `input_rows[i]` of `tags`.
absl::StatusOr<std::vector<Section>> EncodeTags(const RowTags& tags,
                                                std::span<const uint32_t> input_rows);

// Returns whether `filter`, which may be null, can reject a row.
inline bool HasConditions(const TagFilter* filter) {
  return filter != nullptr &&
         !(filter->all_of.empty() && filter->any_of.empty() && filter->none_of.empty());
}

struct PassingRows {
  // One word per 64 rows, with bit r % 64 of word r / 64 set if row r passes.
  std::span<const uint64_t> bitmap;
  size_t row_count = 0;
};

// A view of the tag sections of a segment. Thread-safe.
class TagIndex {
 public:
  // An element of the dictionary, which is sorted by name.
  struct Entry {
    uint64_t name_offset;
    // In elements of the bitmap section or of the row section, whichever `row_count` implies.
    uint64_t data_offset;
    uint32_t name_size;
    uint32_t row_count;
  };

  static absl::StatusOr<TagIndex> Open(const SegmentFile& file);

  // Makes `bitmap` that of the rows that pass `filter` (see PassingRows), and returns their number.
  // Many tags are found faster if they are in ascending order.
  size_t EvaluateFilter(const TagFilter& filter, std::vector<uint64_t>& bitmap) const;
  // As EvaluateFilter, but returns a stored bitmap instead of `scratch` if one is the result.
  PassingRows FindPassingRows(const TagFilter& filter, std::vector<uint64_t>& scratch) const;

 private:
  absl::Status ValidateEntry(size_t index) const;
  std::string_view GetName(const Entry& entry) const;
  // Returns null if no row has the tag. Searches from `next_index` on with growing steps, unless
  // `name` comes earlier, and updates it.
  const Entry* FindEntry(std::string_view name, size_t& next_index) const;
  // Returns the stored bitmap of the rows that have a tag of `names`, or nothing if there is none.
  std::optional<PassingRows> FindStoredBitmap(std::span<const std::string> names) const;
  // Returns the bitmap of the rows that have a tag of `names`: a stored one, or `scratch`.
  std::span<const uint64_t> FindTaggedRows(std::span<const std::string> names,
                                           std::span<uint64_t> scratch) const;

  size_t row_count_ = 0;
  std::span<const Entry> entries_;
  std::span<const char> names_;
  std::span<const uint32_t> rows_;
  std::span<const uint64_t> bitmaps_;
};

}  // namespace lockstep::index
