#include "index/ivf/search/row_set.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "index/filter/bitmap.h"
#include "index/filter/excluded_ids.h"
#include "index/filter/id_set.h"
#include "index/filter/passing_rows.h"

namespace lockstep::index {
namespace {

// A shorter blocklist is checked for the best rows only, because each change of it makes the masks
// look up every scanned row again.
constexpr float kMinMaskedFraction = 0.3F;
// The blocklist may name items that the catalog lacks.
constexpr float kMaxMaskedFraction = 0.95F;
// Of all tables together.
constexpr size_t kSampledWordCount = 32;

}  // namespace

void RowSet::StartQuery(const SearchQuery& query, const IvfModel& model) {
  dimension_ = model.centroids.dimension;
  outlier_cell_ = model.GetOutlierCell();
  filter_ = query.filter;
  has_conditions_ = HasConditions(query.filter);
  masked_fraction_ = static_cast<float>(CountBlockedIds(query)) / model.row_count;
  masked_ids_ = masked_fraction_ >= kMinMaskedFraction ? query.blocked_id_set : nullptr;
  table_count_ = row_count_ = named_row_count_ = live_row_count_ = max_passing_count_ = 0;
  page_tables_.clear();
  page_codes_.clear();
  segments_.clear();
  unassigned_segments_.assign(query.segments.begin(), query.segments.end());
  for (const Segment* segment : query.segments) {
    named_row_count_ += segment->GetRowCount();
    live_row_count_ += segment->GetLiveRowCount();
  }
  masks_deleted_rows_ = static_cast<float>(named_row_count_ - live_row_count_) >
                        kMinMaskedFraction * static_cast<float>(named_row_count_);
  for (const Segment* segment : unassigned_segments_) {
    if (segment->GetRowCount() == 0) continue;
    AddTable(segment->GetLists(), segment->GetFilterIndex(), query.filter, segment->GetChanges());
    segments_.push_back(segment);
  }
}

void RowSet::AddTable(const ListDirectory& lists, const FilterIndex& filter_index,
                      const TagFilter* filter, const RowChanges* changes) {
  if (tables_.size() == table_count_) tables_.emplace_back();
  Table& table = tables_[table_count_];
  table.lists = &lists;
  table.merged = nullptr;
  table.has_unnamed_segments = table.has_changes = false;
  table.first_row = page_tables_.size() * kPageRowCount;
  table.first_segment = segments_.size();
  table.matcher.StartFilter(filter_index, filter, changes);
  page_tables_.resize(page_tables_.size() + filter_index.row_count / kPageRowCount + 1,
                      table_count_++);
  row_count_ += filter_index.row_count;
  max_passing_count_ += table.matcher.GetMaxPassingCount();
}

void RowSet::StartSegmentFilters(Table& table, float named_fraction) {
  segment_filters_.resize(std::max(segment_filters_.size(), segments_.size()));
  for (size_t i = table.first_segment; i < segments_.size(); ++i) {
    SegmentFilter& state = segment_filters_[i];
    state.changed_columns.clear();
    state.deleted_rows = nullptr;
    state.word = UINT32_MAX;
    if (segments_[i] == nullptr || segments_[i]->GetChanges() == nullptr) continue;
    const RowChanges& changes = *segments_[i]->GetChanges();
    if (has_conditions_) ListChangedColumns(changes, *filter_, state.changed_columns);
    if (masks_deleted_rows_) state.deleted_rows = &changes.deleted_rows;
    table.has_changes |= state.HasChanges();
  }
  if (!table.has_changes) return;
  float passing_count = 0;
  for (size_t i = table.first_segment; i < segments_.size(); ++i) {
    if (segments_[i] == nullptr) continue;
    FilterMatcher& matcher = segment_filters_[i].matcher;
    matcher.StartFilter(segments_[i]->GetFilterIndex(), filter_, segments_[i]->GetChanges());
    passing_count +=
        static_cast<float>(std::min(matcher.GetMaxPassingCount(), segments_[i]->GetLiveRowCount()));
  }
  // Like the bound that it replaces, it includes the segments that the query does not name.
  max_passing_count_ -= table.matcher.GetMaxPassingCount();
  max_passing_count_ += static_cast<size_t>(std::ceil(passing_count / named_fraction));
}

void RowSet::SegmentFilter::EvaluateWord(uint32_t new_word) {
  word = new_word;
  changed_rows = 0;
  for (const ColumnChanges* column : changed_columns) {
    changed_rows |= column->is_reindexed ? ~uint64_t{0} : column->GetRowMask(word);
  }
  if (changed_rows != 0) matcher.FillMasks(word, {&passing_rows, 1});
  const uint64_t deleted = deleted_rows != nullptr ? deleted_rows->GetRowMask(word) : 0;
  changed_rows |= deleted;
  passing_rows &= ~deleted;
}

void RowSet::ApplyChanges(const Table& table, uint32_t begin, uint32_t end,
                          std::span<uint64_t> masks) {
  constexpr uint32_t kRowCount = MergedLists::kMaxSegmentRowCount;
  const uint32_t* const sources = table.merged->GetRowSources().data();
  for (uint32_t row = begin; row < end; ++row) {
    SegmentFilter& state = segment_filters_[table.first_segment + sources[row] / kRowCount];
    if (!state.HasChanges()) continue;
    const uint32_t segment_row = sources[row] % kRowCount;
    if (state.word != segment_row / 64) state.EvaluateWord(segment_row / 64);
    const uint64_t changed = (state.changed_rows >> segment_row % 64 & 1) << row % 64;
    const uint64_t passing = state.passing_rows >> segment_row % 64 << row % 64;
    uint64_t& mask = masks[row / 64 - begin / 64];
    mask = (mask & ~changed) | (passing & changed);
  }
}

void RowSet::ListPassingRows(const Table& table, std::vector<RowReference>& references) {
  references.clear();
  for (const Segment* segment :
       std::span(segments_).subspan(table.first_segment, table.merged->GetSegmentCount())) {
    if (segment == nullptr || FindPassingRows(*segment, filter_, masks_) == 0) continue;
    VisitBits(masks_, [&](uint32_t row) { references.push_back({segment, row}); });
  }
}

float RowSet::GetUnmaskedBlockedFraction() const {
  return masked_fraction_ < kMinMaskedFraction ? masked_fraction_ : 0;
}

float RowSet::EstimatePassingFraction() {
  const float allowed_fraction =
      GetNamedFraction() *
      (masked_ids_ != nullptr ? 1 - std::min(masked_fraction_, kMaxMaskedFraction) : 1);
  if (!has_conditions_ && !masks_deleted_rows_) return allowed_fraction;
  const size_t stride = GetWordCount(row_count_) / kSampledWordCount + 1;
  size_t sampled_count = 1;
  size_t word = stride / 2;
  for (Table& table : GetTables()) {
    const size_t word_count = GetWordCount(table.matcher.GetRowCount());
    for (; word < word_count; word += stride) {
      uint64_t mask = 0;
      table.matcher.FillMasks(word, {&mask, 1});
      if (table.has_changes) {
        ApplyChanges(table, 64 * word, std::min(64 * (word + 1), table.matcher.GetRowCount()),
                     {&mask, 1});
      }
      sampled_count += std::popcount(mask);
    }
    word -= word_count;
  }
  // The sample misses a filter that selects few cells, and the bound is loose for a conjunction.
  const auto bound = static_cast<float>(max_passing_count_);
  return allowed_fraction / static_cast<float>(row_count_) *
         std::sqrt(bound * std::clamp<float>(sampled_count * stride, bound / 16, bound));
}

void RowSet::FillMasks(Table& table, uint32_t begin, uint32_t end) {
  masks_.resize(GetWordCount(end) - begin / 64);
  table.matcher.FillMasks(begin / 64, masks_);
  if (table.has_changes) ApplyChanges(table, begin, end, masks_);
  masks_.front() &= ~uint64_t{0} << begin % 64;
  masks_.back() &= ~uint64_t{0} >> -end % 64;
  if (!table.has_unnamed_segments) return;
  const uint32_t* const sources = table.merged->GetRowSources().data();
  const Segment* const* const segments = &segments_[table.first_segment];
  for (uint32_t row = begin; row < end;) {
    uint64_t& mask = masks_[row / 64 - begin / 64];
    uint64_t unnamed = 0;
    for (const uint32_t word_end = std::min(end, (row | 63) + 1); row < word_end; ++row) {
      unnamed |= uint64_t{segments[sources[row] / MergedLists::kMaxSegmentRowCount] == nullptr}
                 << row % 64;
    }
    mask &= ~unnamed;
  }
}

void RowSet::AppendMaskedBlocks(Table& table, uint32_t begin, uint32_t end, CellTerms cell,
                                std::vector<RowRange>& ranges) {
  FillMasks(table, begin, end);
  const uint32_t first_block = begin / kBlockRowCount;
  size_t count = ranges.size();
  ranges.resize(count + GetBlockCount(end) - first_block);
  for (uint32_t block = first_block; block < GetBlockCount(end); ++block) {
    uint32_t mask = masks_[block / 4 - first_block / 4] >> block % 4 * kBlockRowCount & 0xFFFF;
    if (masked_ids_ != nullptr) mask = ClearBlockedRows(table, block, mask);
    ranges[count] = MakeRange(table, block * kBlockRowCount, (block + 1) * kBlockRowCount, cell);
    ranges[count].row_mask = mask;
    count += mask != 0 ? 1 : 0;
  }
  ranges.resize(count);
}

void RowSet::AppendRows(Table& table, uint32_t begin, uint32_t end, std::vector<uint32_t>& rows) {
  FillMasks(table, begin, end);
  VisitBits(masks_, [&](uint32_t bit) { rows.push_back(table.first_row + begin / 64 * 64 + bit); });
}

uint32_t RowSet::ClearBlockedRows(const Table& table, uint32_t block, uint32_t row_mask) const {
  const BlockedRowCache& cache = table.merged->GetBlockedRows();
  BlockedRowCache::BlockMasks masks = cache.GetMasks(block, masked_ids_->GetSerialNumber());
  std::array<uint64_t, kBlockRowCount> ids = {};
  const uint32_t resolved = row_mask & ~uint32_t{masks.known};
  for (uint32_t bits = resolved; bits != 0; bits &= bits - 1) {
    const int lane = std::countr_zero(bits);
    ids[lane] = ResolveRow(table, block * kBlockRowCount + lane).GetId();
  }
  if (resolved != 0) {
    masks.known |= resolved;
    masks.blocked |= masked_ids_->FindIds(ids) & resolved;
    cache.StoreMasks(block, masked_ids_->GetSerialNumber(), masks);
  }
  return row_mask & ~uint32_t{masks.blocked};
}

RowReference RowSet::ResolveRow(const Table& table, uint32_t table_row) const {
  if (table.merged == nullptr) return {segments_[table.first_segment], table_row};
  constexpr uint32_t kRowCount = MergedLists::kMaxSegmentRowCount;
  const uint32_t source = table.merged->GetRowSources()[table_row];
  return {segments_[table.first_segment + source / kRowCount], source % kRowCount};
}

bool RowSet::IsInOutlierCell(uint32_t row) const {
  const Table& table = FindTable(row);
  const uint32_t* const offsets = table.lists->FindOffsets(outlier_cell_);
  return offsets != nullptr && row - table.first_row >= offsets[0];
}

void RowSet::ResolveRows(std::span<const uint32_t> rows,
                         std::vector<RowReference>& references) const {
  for (const uint32_t row : rows) {
    const Table& table = FindTable(row);
    if (table.merged != nullptr)
      __builtin_prefetch(&table.merged->GetRowSources()[row - table.first_row]);
  }
  references.resize(rows.size());
  std::ranges::transform(rows, references.begin(), [&](uint32_t row) {
    const Table& table = FindTable(row);
    return ResolveRow(table, row - table.first_row);
  });
}

}  // namespace lockstep::index
