#include "index/live/compaction.h"

#include <oneapi/tbb/task_arena.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "index/ivf/format/ivf_index.h"
#include "index/kernels/float16.h"
#include "index/live/item_fields.h"
#include "index/merged_lists.h"
#include "index/segment/segment_builder.h"

namespace lockstep::index {
namespace {

// Each segment has more than this multiple of the rows of the next one.
constexpr size_t kExactSizeRatio = 4;
// The same for lists, each of which costs a query more than an `exact` segment does.
constexpr size_t kListSizeRatio = 16;
// Every query scans up to this many rows of one compaction, which costs it 3 microseconds. More are
// divided into cells.
constexpr size_t kMaxUnpartitionedRowCount = 8192;

// A column is indexed again when this part of its rows has changed.
constexpr size_t kReindexingDivisor = 16;
constexpr size_t kDeferredReindexingDivisor = 4;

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
  // Without `has_cells`, all rows go to the outlier cell.
  RowCollector(const LiveShardOptions& options, bool has_cells)
      : options_(options), has_cells_(has_cells) {
    if (options.has_string_ids) columns_.string_ids.emplace();
    for (const auto& [name, type] : options.attributes) columns_.attributes.push_back({name, type});
  }

  void AddLiveRows(const Segment& segment) {
    const RowTags stored_tags = segment.GetTags().DecodeTags();
    const size_t dimension = segment.GetSchema().dimension;
    const Quantizer* const quantizer = options_.quantizer.get();
    const std::vector<uint32_t> cells = ListKnownCells(segment, quantizer);
    for (size_t row = 0; row < segment.GetRowCount(); ++row) {
      if (segment.IsDeleted(row)) continue;
      if (quantizer != nullptr) {
        const uint32_t outlier_cell = quantizer->GetModel().GetOutlierCell();
        const bool is_known = !cells.empty() && cells[row] != outlier_cell;
        cells_.push_back(is_known ? cells[row] : kUnknownCell);
        if (!has_cells_) cells_.back() = outlier_cell;
      }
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

  SegmentInput GetInput(Schema schema, uint32_t shard) const {
    schema.type = options_.quantizer != nullptr ? IndexType::kIvf : IndexType::kExact;
    return {.schema = schema,
            .shard = shard,
            .ids = ids_,
            .vectors = {values_, schema.dimension},
            .vector_type = FitsFloat16(values_) ? VectorType::kFloat16 : VectorType::kFloat32,
            .tags = &tags_.GetTags(),
            .quantizer = options_.quantizer.get(),
            .columns = &columns_,
            .known_cells = cells_};
  }

 private:
  const LiveShardOptions& options_;
  bool has_cells_;
  std::vector<uint32_t> cells_;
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

// At most one segment of each shard: buffers, or the results of one compaction.
struct Tier : WrittenSegment {
  bool HasIndex() const { return recency != kBufferRecency; }

  std::vector<size_t> shards;
};

// Returns the newest tiers whose copies fit in `max_bytes`, newest first.
std::vector<Tier> ListTiers(std::span<const std::vector<WrittenSegment>> shards,
                            const Quantizer* quantizer, uint64_t max_bytes) {
  std::vector<std::span<const WrittenSegment>> remaining(shards.begin(), shards.end());
  std::vector<Tier> tiers;
  size_t row_count = 0;
  uint64_t copy_bytes = 0;
  while (true) {
    Tier tier;
    for (const std::span<const WrittenSegment> segments : remaining) {
      if (!segments.empty()) tier.recency = std::max(tier.recency, segments.back().recency);
    }
    for (size_t shard = 0; shard < remaining.size(); ++shard) {
      if (remaining[shard].empty() || remaining[shard].back().recency != tier.recency) continue;
      const WrittenSegment& segment = remaining[shard].back();
      remaining[shard] = remaining[shard].first(remaining[shard].size() - 1);
      tier.shards.push_back(shard);
      tier.has_lists = segment.has_lists;
      tier.stored_row_count =
          segment.stored_row_count + (tier.has_lists ? 0 : tier.stored_row_count);
      tier.live_row_count += segment.live_row_count;
      tier.copy_bytes += segment.copy_bytes;
      tier.needs_reindexing |= segment.needs_reindexing;
    }
    row_count += tier.live_row_count;
    copy_bytes += tier.copy_bytes;
    const uint64_t unused_bytes = CountUnusedListBytes(quantizer, row_count);
    if (tier.shards.empty() || copy_bytes + unused_bytes > max_bytes) return tiers;
    tiers.push_back(std::move(tier));
  }
}

// Sets `result`, and returns its segment, or null if every row was deleted.
absl::StatusOr<Segment*> CompactShard(const CompactionSource& source, bool has_cells,
                                      CompactedSegment& result) {
  RowCollector rows(*source.options, has_cells);
  for (const Segment* segment : source.segments) rows.AddLiveRows(*segment);
  const SegmentInput input =
      rows.GetInput(source.segments[0]->GetSchema(), source.segments[0]->GetShard());
  if (input.ids.empty()) return nullptr;
  const auto owned = std::make_shared<OwnedSegment>();
  LOCKSTEP_ASSIGN_OR_RETURN(owned->bytes, BuildSegment(input));
  LOCKSTEP_ASSIGN_OR_RETURN(owned->segment, Segment::Open(owned->bytes.GetBytes()));
  result.segment = {owned, owned->segment.get()};
  result.size_bytes = owned->bytes.GetBytes().size();
  for (const Segment* segment : source.segments) {
    std::vector<uint32_t>& new_rows = result.new_rows.emplace_back(segment->GetRowCount());
    for (size_t row = 0; row < new_rows.size(); ++row) {
      new_rows[row] =
          segment->IsDeleted(row)
              ? CompactedSegment::kNoRow
              : result.segment->FindRow(segment->GetIds()[row]).value_or(CompactedSegment::kNoRow);
    }
  }
  return owned->segment.get();
}

absl::StatusOr<std::vector<CompactedSegment>> CompactShards(
    std::span<const CompactionSource> sources) {
  size_t row_count = 0;
  for (const CompactionSource& source : sources) {
    for (const Segment* segment : source.segments) row_count += segment->GetLiveRowCount();
  }
  const bool has_cells = row_count > kMaxUnpartitionedRowCount;
  std::vector<CompactedSegment> results(sources.size());
  // Without the null ones.
  std::vector<Segment*> segments;
  for (size_t i = 0; i < sources.size(); ++i) {
    LOCKSTEP_ASSIGN_OR_RETURN(Segment* const segment,
                              CompactShard(sources[i], has_cells, results[i]));
    if (segment != nullptr) segments.push_back(segment);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(
      const auto merged_lists,
      MergedLists::MergeWrittenRows(segments, sources[0].options->quantizer.get()));
  for (const std::shared_ptr<const MergedLists>& lists : merged_lists) {
    for (Segment* segment : segments) {
      if (lists->FindSegment(*segment).has_value()) segment->SetOwnLists(lists);
    }
  }
  for (CompactedSegment& result : results) {
    const MergedLists* const lists = result.segment ? result.segment->GetOwnLists() : nullptr;
    if (lists == nullptr) continue;
    result.size_bytes +=
        lists->GetSizeBytes() * result.segment->GetRowCount() / lists->GetRowCount();
  }
  return results;
}

}  // namespace

uint64_t CountUnusedListBytes(const Quantizer* quantizer, size_t row_count) {
  return quantizer != nullptr && row_count > kMaxUnpartitionedRowCount
             ? MergedLists::GetMaxUnusedBytes(*quantizer) +
                   row_count * MergedLists::GetSlotSizeBytes(*quantizer)
             : 0;
}

bool NeedsReindexing(const Segment& segment, bool is_deferred) {
  const size_t divisor = is_deferred ? kDeferredReindexingDivisor : kReindexingDivisor;
  const auto is_due = [&](const ColumnChanges& column) {
    return column.row_count >= std::max(segment.GetRowCount() / divisor, kMinCompactedRowCount);
  };
  return is_due(segment.GetChanges()->tags) ||
         std::ranges::any_of(segment.GetChanges()->attributes, is_due);
}

WrittenSegment DescribeSegment(const Segment& segment, uint64_t copy_bytes) {
  WrittenSegment description = {.recency = segment.HasIndex() ? 0 : WrittenSegment::kBufferRecency,
                                .stored_row_count = segment.GetRowCount(),
                                .live_row_count = segment.GetLiveRowCount(),
                                .copy_bytes = copy_bytes,
                                .needs_reindexing = NeedsReindexing(segment)};
  if (const MergedLists* const lists = segment.GetOwnLists()) {
    description.recency = lists->GetSerialNumber();
    description.stored_row_count = lists->GetRowCount();
    description.has_lists = true;
  }
  return description;
}

std::vector<size_t> CountDueSegments(std::span<const std::vector<WrittenSegment>> shards,
                                     const Quantizer* quantizer, uint64_t max_bytes) {
  const std::vector<Tier> tiers = ListTiers(shards, quantizer, max_bytes);
  size_t due_count = 0;
  size_t buffered_row_count = 0;
  for (size_t i = 0; i < tiers.size(); ++i) {
    const Tier& tier = tiers[i];
    if (!tier.HasIndex()) {
      buffered_row_count += tier.stored_row_count;
      if (buffered_row_count >= kMinCompactedRowCount) due_count = i + 1;
      continue;
    }
    // A newer tier is larger if its shards were loaded later.
    const bool is_misordered =
        i > 0 && tiers[i - 1].HasIndex() && tier.live_row_count < tiers[i - 1].live_row_count;
    if (is_misordered || tier.needs_reindexing || 2 * tier.live_row_count < tier.stored_row_count)
      due_count = i + 1;
  }
  std::vector<size_t> counts(shards.size());
  size_t row_count = 0;
  for (size_t i = 0; due_count > 0 && i < tiers.size(); ++i) {
    const size_t ratio = tiers[i].has_lists ? kListSizeRatio : kExactSizeRatio;
    if (i >= due_count && tiers[i].live_row_count > ratio * row_count) break;
    row_count += tiers[i].live_row_count;
    for (const size_t shard : tiers[i].shards) ++counts[shard];
  }
  return counts;
}

bool CanShareLists(const LiveShardOptions& left, const LiveShardOptions& right) {
  return left.quantizer != nullptr && right.quantizer != nullptr &&
         left.quantizer->GetHash() == right.quantizer->GetHash() &&
         left.attributes == right.attributes;
}

absl::StatusOr<std::vector<CompactedSegment>> CompactSegments(
    std::span<const CompactionSource> sources) {
  // The threads of oneTBB would compete with the searches.
  return tbb::task_arena(1).execute([&] { return CompactShards(sources); });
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
