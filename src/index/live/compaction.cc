#include "index/live/compaction.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "index/live/item_fields.h"
#include "index/segment/segment_builder.h"

namespace lockstep::index {
namespace {

// Scoring this many rows one by one costs a query about as much as one more segment does.
constexpr size_t kMinCompactedRowCount = 64;
// Each segment has more than this multiple of the rows of the next one.
constexpr size_t kSegmentSizeRatio = 4;

// A column is indexed again when this part of its rows has changed.
constexpr size_t kReindexingDivisor = 16;

class TagCollector {
 public:
  void AddRow(std::span<const std::string> names) {
    for (const std::string& name : names) {
      const auto [entry, is_new] = name_indexes_.try_emplace(name, tags_.names.size());
      if (is_new) tags_.names.push_back(name);
      tags_.name_indexes.push_back(entry->second);
    }
    tags_.offsets.push_back(tags_.name_indexes.size());
  }
  const RowTags& GetTags() const { return tags_; }

 private:
  RowTags tags_ = {.offsets = {0}};
  absl::flat_hash_map<std::string, uint32_t> name_indexes_;
};

// The input of BuildSegment.
class RowCollector {
 public:
  explicit RowCollector(const LiveShardOptions& options) : options_(options) {
    if (options.has_string_ids) columns_.string_ids.emplace();
    for (const auto& [name, type] : options.attributes) columns_.attributes.push_back({name, type});
  }

  void AddLiveRows(const Segment& segment) {
    const RowTags stored_tags = segment.GetTags().DecodeTags();
    const size_t dimension = segment.GetSchema().dimension;
    for (size_t row = 0; row < segment.GetRowCount(); ++row) {
      if (segment.IsDeleted(row)) continue;
      ids_.push_back(segment.GetIds()[row]);
      values_.resize(values_.size() + dimension);
      segment.ReadVectors(row, std::span(values_).last(dimension));
      if (columns_.string_ids) {
        columns_.string_ids->AppendValue(segment.GetStringIds().GetValue(row));
      }
      const std::vector<std::string> attributes = ReadAttributes(segment, options_, row);
      for (size_t i = 0; i < attributes.size(); ++i) {
        columns_.attributes[i].values.AppendValue(attributes[i]);
      }
      tags_.AddRow(ReadTags(segment, stored_tags, row));
    }
  }

  SegmentInput GetInput(const Schema& schema, uint32_t shard) const {
    return {.schema = schema,
            .shard = shard,
            .ids = ids_,
            .vectors = {values_, schema.dimension},
            .tags = &tags_.GetTags(),
            .columns = &columns_};
  }

 private:
  const LiveShardOptions& options_;
  std::vector<uint64_t> ids_;
  std::vector<float> values_;
  TagCollector tags_;
  Columns columns_;
};

struct OwnedSegment {
  PageBuffer bytes;
  std::unique_ptr<Segment> segment;
  // Null unless `segment` refers to it.
  std::shared_ptr<const Segment> base;
};

// Returns a segment file with only the columns of `state` that differ from its base.
absl::StatusOr<PageBuffer> WriteChangedColumns(const Segment& state,
                                               const LiveShardOptions& options) {
  std::vector<uint32_t> rows(state.GetRowCount());
  std::iota(rows.begin(), rows.end(), 0);
  TagCollector tags;
  const bool has_tags = state.GetChanges()->tags.DiffersFromBase();
  if (has_tags) {
    const RowTags stored_tags = state.GetTags().DecodeTags();
    for (const uint32_t row : rows) tags.AddRow(ReadTags(state, stored_tags, row));
  }
  const RowTags no_tags;
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<Section> sections,
                            EncodeTags(has_tags ? tags.GetTags() : no_tags, rows));
  size_t position = 0;
  for (const auto& [name, type] : options.attributes) {
    const AttributeColumn column = state.FindColumn(name);
    if (column.changes == nullptr) continue;
    Attribute attribute = {name, type};
    for (const uint32_t row : rows) attribute.values.AppendValue(column.GetValue(row));
    EncodeAttribute(attribute, position++, rows, sections);
  }
  return WriteSections(
      {.schema = state.GetSchema(), .row_count = static_cast<uint32_t>(rows.size())}, sections);
}

}  // namespace

bool NeedsReindexing(const Segment& segment) {
  const auto is_due = [&](const ColumnChanges& column) {
    return column.row_count >=
           std::max(segment.GetRowCount() / kReindexingDivisor, kMinCompactedRowCount);
  };
  return is_due(segment.GetChanges()->tags) ||
         std::ranges::any_of(segment.GetChanges()->attributes, is_due);
}

size_t CountDueSegments(std::span<const Segment* const> segments) {
  size_t first = segments.size();
  size_t buffered_row_count = 0;
  for (size_t i = segments.size(); i-- > 0;) {
    const size_t row_count = segments[i]->GetRowCount();
    if (!segments[i]->HasIndex()) {
      buffered_row_count += row_count;
      if (buffered_row_count >= kMinCompactedRowCount) first = i;
    } else if (2 * segments[i]->GetLiveRowCount() < row_count || NeedsReindexing(*segments[i])) {
      first = i;
    }
  }
  if (first == segments.size()) return 0;
  size_t row_count = 0;
  for (const Segment* segment : segments.subspan(first)) row_count += segment->GetLiveRowCount();
  while (first > 0 && segments[first - 1]->GetLiveRowCount() <= kSegmentSizeRatio * row_count) {
    row_count += segments[--first]->GetLiveRowCount();
  }
  return segments.size() - first;
}

absl::StatusOr<CompactedSegment> CompactSegments(std::span<const Segment* const> sources,
                                                 const LiveShardOptions& options) {
  RowCollector rows(options);
  for (const Segment* source : sources) rows.AddLiveRows(*source);
  const SegmentInput input = rows.GetInput(sources[0]->GetSchema(), sources[0]->GetShard());
  CompactedSegment result;
  if (input.ids.empty()) return result;
  const auto owned = std::make_shared<OwnedSegment>();
  LOCKSTEP_ASSIGN_OR_RETURN(owned->bytes, BuildSegment(input));
  LOCKSTEP_ASSIGN_OR_RETURN(owned->segment, Segment::Open(owned->bytes.GetBytes()));
  result.segment = {owned, owned->segment.get()};
  result.size_bytes = owned->bytes.GetBytes().size();
  for (const Segment* source : sources) {
    std::vector<uint32_t>& new_rows = result.new_rows.emplace_back(source->GetRowCount());
    for (size_t row = 0; row < new_rows.size(); ++row) {
      new_rows[row] =
          source->IsDeleted(row)
              ? CompactedSegment::kNoRow
              : result.segment->FindRow(source->GetIds()[row]).value_or(CompactedSegment::kNoRow);
    }
  }
  return result;
}

absl::StatusOr<CompactedSegment> ReindexColumns(std::shared_ptr<const Segment> base,
                                                const Segment& state,
                                                const LiveShardOptions& options) {
  const auto owned = std::make_shared<OwnedSegment>();
  LOCKSTEP_ASSIGN_OR_RETURN(owned->bytes, WriteChangedColumns(state, options));
  LOCKSTEP_ASSIGN_OR_RETURN(const SegmentFile file, SegmentFile::Parse(owned->bytes.GetBytes()));
  LOCKSTEP_ASSIGN_OR_RETURN(FilterIndex index, FilterIndex::Open(file));
  if (!state.GetChanges()->tags.DiffersFromBase()) index.tags = base->GetTags();
  for (const AttributeIndex& attribute : base->GetAttributes()) {
    if (FindAttribute(index.attributes, attribute.GetName()) == nullptr) {
      index.attributes.push_back(attribute);
    }
  }
  owned->segment = std::make_unique<Segment>(base->WithFilterIndex(std::move(index)));
  owned->base = std::move(base);
  return CompactedSegment{{owned, owned->segment.get()}, owned->bytes.GetBytes().size()};
}

}  // namespace lockstep::index
