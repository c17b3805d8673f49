// The tags of a segment's rows, stored per tag.

#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/status.h"
#include "index/filter/bitmap.h"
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

// Each list of rows is not empty, has no repeated row, and may be in any order.
using RowsByTag = std::map<std::string_view, std::vector<uint32_t>>;

// Returns the tag sections of `row_count` rows.
std::vector<Section> EncodeRowsByTag(RowsByTag rows_by_tag, size_t row_count);

// The rows that have one tag: a bitmap or an ascending list, and the other is empty.
struct TaggedRows {
  std::span<const uint64_t> bitmap;
  std::span<const uint32_t> rows;
  size_t row_count = 0;

  template <typename Visit>
  void VisitRows(Visit visit) const {
    VisitBits(bitmap, visit);
    for (const uint32_t row : rows) visit(row);
  }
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

  // Tags are numbered in ascending order of name.
  size_t GetTagCount() const { return entries_.size(); }
  std::string_view GetName(size_t tag) const { return GetName(entries_[tag]); }
  TaggedRows GetRows(size_t tag) const;
  // Returns nothing if no row has the tag. Searches from `next_tag` on with growing steps, unless
  // `name` comes earlier, and updates it.
  std::optional<size_t> FindTag(std::string_view name, size_t& next_tag) const;

  // A tag whose stored name NormalizeText changes, as it may in a segment from `migrate`.
  struct Alias {
    std::string normalized_name;
    size_t tag;

    auto operator<=>(const Alias&) const = default;
  };
  std::span<const Alias> FindAliases(const std::string& normalized_name) const {
    return std::ranges::equal_range(aliases_, normalized_name, {}, &Alias::normalized_name);
  }

  // Returns the tags of every row, with the names that a filter finds them by.
  RowTags DecodeTags() const;
  // The same for some distinct, ascending rows, in time at least proportional to the number of
  // tags.
  std::vector<std::vector<std::string>> FindRowTags(std::span<const uint32_t> rows) const;
  // About how many tags and listed rows FindRowTags visits for `row_count` rows.
  size_t EstimateRowTagsCost(size_t row_count) const;

 private:
  absl::Status ValidateEntry(size_t index) const;
  std::string_view GetName(const Entry& entry) const;

  size_t row_count_ = 0;
  std::span<const Entry> entries_;
  std::span<const char> names_;
  std::span<const uint32_t> rows_;
  std::span<const uint64_t> bitmaps_;
  // Ascending.
  std::vector<Alias> aliases_;
};

}  // namespace lockstep::index
