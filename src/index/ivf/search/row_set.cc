#include "index/ivf/search/row_set.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "index/filter/bitmap.h"
#include "index/filter/excluded_ids.h"
#include "index/filter/id_set.h"
#include "index/ivf/format/ivf_index.h"
#include "index/merged_lists.h"

namespace lockstep::index {
namespace {

// A query that names less of a merged table than this searches its segments' own tables.
constexpr double kMinMergedFraction = 0.2;
// A shorter blocklist is checked for the best rows only, because each change of it makes the masks
// look up every scanned row again.
constexpr float kMinMaskedFraction = 0.3F;
// The blocklist may name items that the catalog lacks.
constexpr float kMaxMaskedFraction = 0.95F;
// Of all tables together.
constexpr size_t kSampledWordCount = 32;

}  // namespace

void RowSet::StartQuery(const SearchQuery& query, float catalog_row_count) {
  query_ = &query;
  masked_fraction_ = static_cast<float>(query.blocked_ids.size()) / catalog_row_count;
  if (query.blocked_id_set == nullptr || masked_fraction_ < kMinMaskedFraction)
    masked_fraction_ = 0;
  table_count_ = row_count_ = max_passing_count_ = 0;
  segments_.clear();
  unassigned_segments_.assign(query.segments.begin(), query.segments.end());
  for (const std::shared_ptr<const MergedLists>& merged : query.merged_lists)
    AddMergedLists(*merged);
  for (const Segment* segment : unassigned_segments_) {
    if (segment->GetRowCount() == 0) continue;
    AddTable(segment->GetIndex<IvfIndex>().table, segment->GetFilterIndex(), {}, segments_.size());
    segments_.push_back(segment);
  }
  needs_verification_ =
      HasExclusions(query) || std::ranges::any_of(segments_, [](const Segment* segment) {
        return segment == nullptr || !segment->GetDeletedRows().empty();
      });
}

void RowSet::AddMergedLists(const MergedLists& merged) {
  const size_t first_segment = segments_.size();
  segments_.resize(first_segment + merged.GetSegmentCount());
  size_t row_count = 0;
  const size_t taken_count = std::erase_if(unassigned_segments_, [&](const Segment* segment) {
    const std::optional<uint32_t> index = merged.FindSegment(*segment);
    if (!index.has_value()) return false;
    segments_[first_segment + *index] = segment;
    row_count += segment->GetRowCount();
    return true;
  });
  if (taken_count > 0 && row_count >= kMinMergedFraction * merged.GetTable().GetRowCount()) {
    return AddTable(merged.GetTable(), merged.GetFilterIndex(), merged.GetRowSources(),
                    first_segment);
  }
  for (const Segment* segment : std::span(segments_).subspan(first_segment)) {
    if (segment != nullptr) unassigned_segments_.push_back(segment);
  }
  segments_.resize(first_segment);
}

void RowSet::AddTable(const ListTable& lists, const FilterIndex& filter_index,
                      std::span<const uint32_t> row_sources, size_t first_segment) {
  if (tables_.size() == table_count_) tables_.emplace_back();
  Table& table = tables_[table_count_];
  table.lists = &lists;
  table.first_row = 0;
  if (table_count_ > 0) {
    const Table& previous = tables_[table_count_ - 1];
    table.first_row =
        previous.first_row + GetBlockCount(previous.lists->GetRowCount()) * kBlockRowCount;
  }
  table.row_sources = row_sources;
  table.first_segment = first_segment;
  table.matcher.StartFilter(filter_index, query_->filter);
  row_count_ += lists.GetRowCount();
  max_passing_count_ += table.matcher.GetMaxPassingCount();
  ++table_count_;
}

float RowSet::EstimatePassingCount() {
  const float allowed_fraction = 1 - std::min(masked_fraction_, kMaxMaskedFraction);
  if (!HasConditions(query_->filter)) return allowed_fraction * static_cast<float>(row_count_);
  const size_t stride = GetWordCount(row_count_) / kSampledWordCount + 1;
  size_t sampled_count = 1;
  size_t word = stride / 2;
  for (Table& table : GetTables()) {
    const size_t word_count = GetWordCount(table.lists->GetRowCount());
    for (; word < word_count; word += stride) {
      uint64_t mask = 0;
      table.matcher.FillMasks(word, {&mask, 1});
      sampled_count += std::popcount(mask);
    }
    word -= word_count;
  }
  // The sample misses a filter that selects few cells, and the bound is loose for a conjunction.
  const auto bound = static_cast<float>(max_passing_count_);
  return allowed_fraction *
         std::sqrt(bound * std::clamp<float>(sampled_count * stride, bound / 16, bound));
}

size_t RowSet::ClearBlockedRows(const Table& table, std::span<BlockReference> references) {
  const BlockedRowCache& cache = table.lists->GetBlockedRows();
  const uint32_t serial_number = query_->blocked_id_set->GetSerialNumber();
  size_t count = 0;
  for (const BlockReference reference : references) {
    BlockedRowCache::BlockMasks masks = cache.GetMasks(reference.block, serial_number);
    if (const uint32_t unknown = reference.row_mask & ~uint32_t{masks.known}; unknown != 0) {
      const BlockedRowCache::BlockMasks found = FindBlockedRows(table, {reference.block, unknown});
      masks.known |= found.known;
      masks.blocked |= found.blocked;
      if (found.known != 0) cache.StoreMasks(reference.block, serial_number, masks);
    }
    // A row that stays unknown is of a segment that the query does not name.
    const uint32_t row_mask = reference.row_mask & masks.known & ~uint32_t{masks.blocked};
    references[count] = {reference.block, row_mask};
    count += row_mask != 0 ? 1 : 0;
  }
  return count;
}

BlockedRowCache::BlockMasks RowSet::FindBlockedRows(const Table& table, BlockReference reference) {
  rows_.resize(kBlockRowCount);
  rows_.resize(
      ListBlockRows(InstructionSet::kPortable, {&reference, 1}, table.first_row, rows_.data()));
  ResolveRows(rows_, references_);
  BlockedRowCache::BlockMasks masks;
  std::array<uint64_t, kBlockRowCount> ids = {};
  for (size_t i = 0; i < rows_.size(); ++i) {
    if (references_[i].segment == nullptr) continue;
    ids[rows_[i] % kBlockRowCount] = references_[i].GetId();
    masks.known |= 1U << (rows_[i] % kBlockRowCount);
  }
  if (masks.known != 0) masks.blocked = query_->blocked_id_set->FindIds(ids) & masks.known;
  return masks;
}

void RowSet::ListPassingRows(std::vector<uint32_t>& rows) {
  rows.clear();
  for (Table& table : GetTables()) {
    if (table.matcher.GetMaxPassingCount() == 0) continue;
    table.matcher.FillBitmap(bitmap_);
    VisitBits(bitmap_, [&](uint32_t row) { rows.push_back(table.first_row + row); });
  }
}

void RowSet::ResolveRows(std::span<const uint32_t> rows,
                         std::vector<RowReference>& references) const {
  references.resize(rows.size());
  const auto tables = std::span(tables_).first(table_count_);
  RowReference* const output = references.data();
  for (size_t first = 0, end = 0; first < rows.size(); first = end) {
    const Table& table = std::ranges::upper_bound(tables, rows[first], {}, &Table::first_row)[-1];
    const uint32_t first_row = table.first_row;
    const uint32_t row_count = table.lists->GetRowCount();
    const Segment* const* const segments = &segments_[table.first_segment];
    const uint32_t* const sources = table.row_sources.data();
    for (; end < rows.size() && rows[end] - first_row < row_count; ++end) {
      if (sources != nullptr) __builtin_prefetch(sources + (rows[end] - first_row), 0, 2);
    }
    for (size_t i = first; i < end; ++i) {
      constexpr uint32_t kRowCount = MergedLists::kMaxSegmentRowCount;
      const uint32_t row = rows[i] - first_row;
      output[i] = sources == nullptr
                      ? RowReference{segments[0], row}
                      : RowReference{segments[sources[row] / kRowCount], sources[row] % kRowCount};
    }
  }
}

void RowSet::KeepRejectedRows(std::span<const uint32_t> rows, std::vector<uint32_t>& indexes) {
  rows_.resize(indexes.size());
  std::ranges::transform(indexes, rows_.begin(), [&](uint32_t i) { return rows[i]; });
  ResolveRows(rows_, references_);
  const bool has_exclusions = HasExclusions(*query_);
  for (const RowReference& row : references_) {
    if (has_exclusions && row.segment != nullptr) __builtin_prefetch(&row.GetId());
  }
  size_t rejected_count = 0;
  for (size_t first = 0; first < references_.size(); first += kIdBatchSize) {
    const size_t count = std::min(kIdBatchSize, references_.size() - first);
    std::array<uint64_t, kIdBatchSize> ids = {};
    uint32_t rejected = 0;
    for (size_t i = 0; i < count; ++i) {
      const RowReference& row = references_[first + i];
      rejected |= uint32_t{row.segment == nullptr || row.segment->IsDeleted(row.row)} << i;
      if (has_exclusions && row.segment != nullptr) ids[i] = row.GetId();
    }
    if (has_exclusions) rejected |= FindExcludedIds(*query_, {ids.data(), count});
    for (; rejected != 0; rejected &= rejected - 1) {
      indexes[rejected_count++] = indexes[first + std::countr_zero(rejected)];
    }
  }
  indexes.resize(rejected_count);
}

}  // namespace lockstep::index
