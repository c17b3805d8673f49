#include "index/ivf/search/row_set.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

#include "index/filter/bitmap.h"
#include "index/filter/excluded_ids.h"
#include "index/filter/id_set.h"
#include "index/filter/passing_rows.h"

namespace lockstep::index {
namespace {

// A shorter blocklist is checked for the best rows only, because each change of it makes the masks
// look up every scanned row again.
constexpr float kMinMaskedFraction = 0.3F;
// Below this, looking up the best rows in the BlockedRowCache saves less than it costs.
constexpr float kMinCachedFraction = 0.03F;
// Masks cost more than refining few needless rows.
constexpr float kMaxMaskedNamedFraction = 0.55F;
// The blocklist may name items that the catalog lacks.
constexpr float kMaxBlockedFraction = 0.95F;
// Of all tables together.
constexpr size_t kSampledWordCount = 32;
// With so few passing slots in those words, scoring all passing rows is nearly always cheapest.
constexpr size_t kMaxNarrowSampleCount = 6;

size_t GetSampleStride(size_t slot_count) {
  return GetWordCount(slot_count) / kSampledWordCount + 1;
}

// An unused slot repeats the source of the last row of its list, so it passes if that row does.
uint64_t FindUsedSlots(const MergedLists& merged, size_t word) {
  const std::span<const uint32_t> sources = merged.GetRowSources().subspan(64 * word, 64);
  const auto used_count = std::ranges::find(sources, sources.back()) - sources.begin() + 1;
  return ~uint64_t{0} >> (64 - used_count);
}

}  // namespace

void RowSet::StartQuery(const SearchQuery& query, const IvfModel& model) {
  filter_ = query.filter;
  has_conditions_ = HasConditions(query.filter);
  blocked_fraction_ =
      std::min(static_cast<float>(CountBlockedIds(query)) / model.row_count, kMaxBlockedFraction);
  cached_ids_ = blocked_fraction_ >= kMinCachedFraction ? query.blocked_id_set : nullptr;
  masked_ids_ = blocked_fraction_ >= kMinMaskedFraction ? query.blocked_id_set : nullptr;
  table_count_ = slot_count_ = row_count_ = named_row_count_ = live_row_count_ = 0;
  max_passing_count_ = listed_row_count_ = written_list_size_count_ = second_slot_count_ = 0;
  written_cell_rows_ = {};
  scans_unnamed_rows_ = false;
  list_sizes_.clear();
  segment_list_sizes_.clear();
  segments_.clear();
  unassigned_segments_.assign(query.segments.begin(), query.segments.end());
  for (const Segment* segment : query.segments) {
    named_row_count_ += segment->GetRowCount();
    live_row_count_ += segment->GetLiveRowCount();
  }
  masks_deleted_rows_ = static_cast<float>(named_row_count_ - live_row_count_) >
                        kMinMaskedFraction * static_cast<float>(named_row_count_);
  for (const auto& merged : query.merged_lists) AddMergedLists(*merged, model.GetOutlierCell());
  written_rows_.first = slot_count_;
  for (const Segment* segment : query.segments) {
    const MergedLists* const lists = segment->GetOwnLists();
    if (lists == nullptr || std::ranges::count(GetTables(), lists, &Table::merged) > 0) continue;
    AddMergedLists(*lists, model.GetOutlierCell());
    tables_[table_count_ - 1].is_written = true;
    tables_[table_count_ - 1].first_outlier_slot = 0;
    if (lists->GetListSizes().empty()) continue;
    ++written_list_size_count_;
    second_slot_count_ += lists->GetSecondSlotCount();
    written_cell_rows_.stored_count += lists->GetRowCount();
    for (const Segment* named : std::span(segments_).last(lists->GetSegmentCount())) {
      written_cell_rows_.named_count += named != nullptr ? named->GetRowCount() : 0;
      written_cell_rows_.live_count += named != nullptr ? named->GetLiveRowCount() : 0;
    }
  }
  written_rows_.count = slot_count_ - written_rows_.first;
  for (const Segment* segment : unassigned_segments_) {
    if (segment->GetRowCount() > 0) AddSegment(*segment, model.GetOutlierCell() + 1);
  }
  if (!segment_list_sizes_.empty()) list_sizes_.emplace(list_sizes_.begin(), segment_list_sizes_);
  if (has_conditions_) TightenPassingCount(query);
}

void RowSet::TightenPassingCount(const SearchQuery& query) {
  size_t stored_count = 0;
  for (const Table& table : GetTables()) stored_count += table.matcher.GetMaxPassingCount();
  if (max_passing_count_ <= 2 * stored_count ||
      CountSampledSlots(GetSampleStride(slot_count_)) > kMaxNarrowSampleCount) {
    return;
  }
  std::vector<uint64_t> bitmap;
  max_passing_count_ = 0;
  for (const Segment* segment : query.segments)
    max_passing_count_ += FindPassingRows(*segment, filter_, bitmap);
}

void RowSet::AddMergedLists(const MergedLists& merged, uint32_t outlier_cell) {
  const size_t first_segment = segments_.size();
  segments_.resize(first_segment + merged.GetSegmentCount());
  size_t named_row_count = 0;
  std::erase_if(unassigned_segments_, [&](const Segment* segment) {
    if (segment->GetOwnLists() != nullptr && segment->GetOwnLists() != &merged) return false;
    const std::optional<uint32_t> index = merged.FindSegment(*segment);
    if (!index.has_value()) return false;
    segments_[first_segment + *index] = segment;
    named_row_count += segment->GetRowCount();
    return true;
  });
  if (named_row_count == 0) return segments_.resize(first_segment);
  Table& table = AddTable(merged.GetFilterIndex(), nullptr);
  table.merged = &merged;
  table.first_outlier_slot = merged.GetLists()[outlier_cell].GetFirstSlot();
  table.first_segment = first_segment;
  const bool is_partial = named_row_count < merged.GetRowCount();
  table.masks_unnamed_rows =
      is_partial &&
      (HasFilter() || static_cast<float>(named_row_count) <
                          kMaxMaskedNamedFraction * static_cast<float>(merged.GetRowCount()));
  table.named_boundaries.clear();
  for (uint32_t i = 0; table.masks_unnamed_rows && i < merged.GetSegmentCount(); ++i) {
    if ((segments_[first_segment + i] != nullptr) != (table.named_boundaries.size() % 2 == 1))
      table.named_boundaries.push_back(i);
  }
  scans_unnamed_rows_ |= is_partial && !table.masks_unnamed_rows;
  table.has_masks = HasFilter() || table.masks_unnamed_rows;
  if (has_conditions_ || masks_deleted_rows_) StartSegmentMatchers(table);
  if (!table.has_changes) max_passing_count_ += table.matcher.GetMaxPassingCount();
  row_count_ += merged.GetRowCount();
  if (merged.GetListSizes().empty()) return;
  list_sizes_.push_back(merged.GetListSizes());
  listed_row_count_ += merged.GetRowCount();
}

void RowSet::AddSegment(const Segment& segment, uint32_t list_count) {
  const Table& table = AddTable(segment.GetFilterIndex(), segment.GetChanges());
  segments_.push_back(&segment);
  max_passing_count_ += table.matcher.GetMaxPassingCount();
  row_count_ += segment.GetRowCount();
  listed_row_count_ += segment.GetRowCount();
  segment_list_sizes_.resize(list_count);
  const ListDirectory& lists = segment.GetLists();
  for (uint32_t cell = 0; cell < list_count; ++cell) {
    const uint32_t* const offsets = lists.FindOffsets(cell);
    for (uint32_t band = 0; offsets != nullptr && band < lists.GetBandCount(); ++band) {
      segment_list_sizes_[cell][band] += static_cast<float>(offsets[band + 1] - offsets[band]);
    }
  }
}

RowSet::Table& RowSet::AddTable(const FilterIndex& filter_index, const RowChanges* changes) {
  if (tables_.size() == table_count_) tables_.emplace_back();
  Table& table = tables_[table_count_++];
  table.merged = nullptr;
  table.masks_unnamed_rows = table.has_changes = table.is_written = false;
  table.has_masks = true;
  table.passing_sources.clear();
  table.first_row = slot_count_;
  table.first_segment = segments_.size();
  table.matcher.StartFilter(filter_index, filter_, changes);
  slot_count_ += filter_index.row_count;
  return table;
}

void RowSet::StartSegmentMatchers(Table& table) {
  const auto segments = std::span(segments_).subspan(table.first_segment);
  table.has_changes = std::ranges::any_of(segments, [&](const Segment* segment) {
    const RowChanges* const changes = segment != nullptr ? segment->GetChanges() : nullptr;
    return changes != nullptr &&
           (masks_deleted_rows_ || (has_conditions_ && ReadsChangedColumn(*filter_, *changes)));
  });
  if (!table.has_changes) return;
  segment_matchers_.resize(std::max(segment_matchers_.size(), segments_.size()));
  for (size_t i = table.first_segment; i < segments_.size(); ++i) {
    if (segments_[i] == nullptr) continue;
    FilterMatcher& matcher = segment_matchers_[i];
    matcher.StartFilter(segments_[i]->GetFilterIndex(), filter_, segments_[i]->GetChanges());
    max_passing_count_ += std::min(matcher.GetMaxPassingCount(), segments_[i]->GetLiveRowCount());
  }
  // The second slots of a list are from anywhere in their segments.
  if (table.merged->GetSecondSlotCount() == 0) return;
  const size_t word_count = (size_t{1} << table.merged->GetSourceShift()) / 64;
  table.passing_sources.resize(segments.size() * word_count);
  for (size_t i = 0; i < segments.size(); ++i) {
    if (segments[i] == nullptr) continue;
    FillSegmentMasks(table.first_segment + i, 0,
                     std::span(table.passing_sources)
                         .subspan(i * word_count, GetWordCount(segments[i]->GetRowCount())));
  }
}

void RowSet::FillSegmentMasks(size_t segment, size_t first_word, std::span<uint64_t> masks) const {
  segment_matchers_[segment].FillMasks(first_word, masks);
  if (masks_deleted_rows_) ClearDeletedRows(*segments_[segment], first_word, masks);
}

RowSet::PlannedRows RowSet::GetPlannedRows() const {
  const bool omits_written_rows =
      written_list_size_count_ > 0 && !HasFilter() && !IsMostlyWritten();
  const RowCounts omitted = omits_written_rows ? written_cell_rows_ : RowCounts();
  const auto named_count = static_cast<float>(named_row_count_ - omitted.named_count);
  const auto live_count = static_cast<float>(live_row_count_ - omitted.live_count);
  return {.list_sizes =
              std::span(list_sizes_)
                  .first(list_sizes_.size() - (omits_written_rows ? written_list_size_count_ : 0)),
          .row_count = static_cast<float>(listed_row_count_ - omitted.stored_count),
          .named_fraction = named_count / static_cast<float>(row_count_ - omitted.stored_count),
          .passing_fraction = omits_written_rows
                                  ? (1 - blocked_fraction_) * live_count / named_count
                                  : EstimatePassingFraction(),
          .unplanned_share = static_cast<float>(omitted.live_count) / live_count};
}

size_t RowSet::CountSampledSlots(size_t stride) const {
  size_t sampled_count = 0;
  size_t word = stride / 2;
  for (const Table& table : GetTables()) {
    const size_t word_count = GetWordCount(table.matcher.GetRowCount());
    for (; word < word_count; word += stride) {
      uint64_t mask = 0;
      FillPassingMasks(table, word, {&mask, 1});
      if (table.has_changes) mask &= FindUsedSlots(*table.merged, word);
      sampled_count += std::popcount(mask);
    }
    word -= word_count;
  }
  return sampled_count;
}

float RowSet::EstimatePassingFraction() const {
  const auto named_count = static_cast<float>(named_row_count_);
  const float live_fraction = static_cast<float>(live_row_count_) / named_count;
  const float unmasked_fraction =
      (1 - blocked_fraction_) * (masks_deleted_rows_ ? 1 : live_fraction);
  if (!has_conditions_) return (1 - blocked_fraction_) * live_fraction;
  const size_t stride = GetSampleStride(slot_count_);
  const size_t sampled_count = 1 + CountSampledSlots(stride);
  // The sample misses a filter that selects few cells, and the bound is loose for a conjunction.
  const auto bound = static_cast<float>(GetMaxPassingCount());
  return unmasked_fraction / named_count *
         std::sqrt(bound * std::clamp<float>(sampled_count * stride, bound / 16, bound));
}

void RowSet::FillMasks(const Table& table, size_t first_word, std::span<uint64_t> masks) const {
  FillPassingMasks(table, first_word, masks);
  if (masked_ids_ != nullptr && table.merged != nullptr) ClearBlockedRows(table, first_word, masks);
}

void RowSet::FillPassingMasks(const Table& table, size_t first_word,
                              std::span<uint64_t> masks) const {
  if (table.has_changes) return GatherMasks(table, first_word, masks);
  table.matcher.FillMasks(first_word, masks);
  if (table.masks_unnamed_rows)
    table.merged->GetSegmentMasks().ClearOmittedSlots(table.named_boundaries, first_word, masks);
}

// A segment orders its rows by list too, so those of a range of slots are near each other.
void RowSet::GatherMasks(const Table& table, size_t first_word, std::span<uint64_t> masks) const {
  const size_t segment_count = table.merged->GetSegmentCount();
  const uint32_t* const sources = &table.merged->GetRowSources()[64 * first_word];
  if (!table.passing_sources.empty()) {
    std::ranges::fill(masks, 0);
    for (size_t slot = 0; slot < 64 * masks.size(); ++slot)
      masks[slot / 64] |= uint64_t{HasBit(table.passing_sources, sources[slot])} << slot % 64;
    return;
  }
  const uint32_t shift = table.merged->GetSourceShift();
  // By segment: its lowest and highest source, and what turns a source into a bit of `words`.
  std::array<uint32_t, MergedLists::kMaxSegmentCount> lowest;
  std::array<uint32_t, MergedLists::kMaxSegmentCount> highest;
  std::array<uint32_t, MergedLists::kMaxSegmentCount> offsets;
  std::fill_n(lowest.begin(), segment_count, UINT32_MAX);
  std::fill_n(highest.begin(), segment_count, 0);
  for (const uint32_t source : std::span(sources, 64 * masks.size())) {
    const uint32_t segment = source >> shift;
    lowest[segment] = std::min(lowest[segment], source);
    highest[segment] = std::max(highest[segment], source);
  }
  MaskBuffer words;
  for (size_t i = 0; i < segment_count; ++i) {
    if (lowest[i] > highest[i]) continue;
    const size_t begin = words.size();
    offsets[i] = 64 * (begin - lowest[i] / 64);
    words.resize(begin + highest[i] / 64 - lowest[i] / 64 + 1);
    if (segments_[table.first_segment + i] == nullptr) continue;
    FillSegmentMasks(table.first_segment + i, table.merged->SplitSource(lowest[i]).second / 64,
                     std::span(words).subspan(begin));
  }
  const uint64_t* const bits = words.data();
  CallVectorized(GetInstructionSet(), [&] {
    for (size_t i = 0; i < masks.size(); ++i) {
      uint64_t mask = 0;
#pragma clang loop vectorize(disable) unroll_count(8)
      for (size_t lane = 64; lane-- > 0;) {
        const uint32_t source = sources[64 * i + lane];
        const uint32_t bit = source + offsets[source >> shift];
        mask = 2 * mask + (bits[bit / 64] >> bit % 64 & 1);
      }
      masks[i] = mask;
    }
  });
}

size_t RowSet::RemoveUnnamedRows(std::span<FineEstimate> estimates) const {
  if (!scans_unnamed_rows_) return estimates.size();
  for (const FineEstimate& estimate : estimates) PrefetchSource(estimate.slot);
  size_t kept_count = 0;
  for (const FineEstimate estimate : estimates) {
    const Table& table = FindTable(estimate.slot);
    estimates[kept_count] = estimate;
    kept_count += ResolveSlot(table, estimate.slot - table.first_row).segment != nullptr ? 1 : 0;
  }
  return kept_count;
}

void RowSet::ClearBlockedRows(const Table& table, size_t first_word,
                              std::span<uint64_t> masks) const {
  constexpr uint32_t kRowCount = BlockedRowCache::kRowsPerWord;
  const BlockedRowCache& cache = table.merged->GetBlockedRows();
  const uint32_t serial_number = masked_ids_->GetSerialNumber();
  for (uint32_t offset = 0; offset < 64 * masks.size(); offset += kRowCount) {
    const uint32_t first_slot = 64 * first_word + offset;
    BlockedRowCache::BlockMasks cached = cache.GetMasks(first_slot / kRowCount, serial_number);
    const auto unknown = static_cast<uint16_t>(masks[offset / 64] >> offset % 64 & ~cached.known);
    if (unknown != 0) {
      std::array<uint64_t, kRowCount> ids = {};
      for (uint32_t bits = unknown; bits != 0; bits &= bits - 1) {
        const int lane = std::countr_zero(bits);
        ids[lane] = ResolveSlot(table, first_slot + lane).GetId();
      }
      cached.known |= unknown;
      cached.blocked |= masked_ids_->FindIds(ids) & unknown;
      cache.StoreMasks(first_slot / kRowCount, serial_number, cached);
    }
    masks[offset / 64] &= ~(uint64_t{cached.blocked} << offset % 64);
  }
}

size_t RowSet::RemoveBlockedRows(std::span<uint32_t> rows) const {
  if (cached_ids_ == nullptr || masked_ids_ != nullptr) return rows.size();
  for (const uint32_t row : rows) {
    const Table& table = FindTable(row);
    if (table.merged != nullptr) table.merged->GetBlockedRows().PrefetchRow(row - table.first_row);
  }
  using enum BlockedRowCache::RowState;
  const uint32_t serial_number = cached_ids_->GetSerialNumber();
  return rows.size() -
         std::ranges::remove_if(rows, [&](uint32_t row) {
           const Table& table = FindTable(row);
           if (table.merged == nullptr) return false;
           const BlockedRowCache& cache = table.merged->GetBlockedRows();
           const uint32_t slot = row - table.first_row;
           if (const auto state = cache.GetState(slot, serial_number); state != kUnknown)
             return state == kBlocked;
           const bool is_blocked = cached_ids_->ContainsId(ResolveSlot(table, slot).GetId());
           cache.StoreState(slot, serial_number, is_blocked);
           return is_blocked;
         }).size();
}

const RowSet::Table& RowSet::FindTable(uint32_t row) const {
  if (table_count_ == 1 || row < tables_[1].first_row) return tables_.front();
  return *std::prev(std::ranges::upper_bound(GetTables(), row, {}, &Table::first_row));
}

void RowSet::PrefetchSource(uint32_t row) const {
  const Table& table = FindTable(row);
  if (table.merged == nullptr) return;
  __builtin_prefetch(&table.merged->GetRowSources()[row - table.first_row], 0, 2);
}

RowReference RowSet::ResolveSlot(const Table& table, uint32_t slot) const {
  if (table.merged == nullptr) return {&GetSegment(table), slot};
  const auto [segment, row] = table.merged->SplitSource(table.merged->GetRowSources()[slot]);
  return {segments_[table.first_segment + segment], row};
}

uint32_t RowSet::FindListKey(uint32_t row) const {
  const Table& table = FindTable(row);
  const uint32_t slot = row - table.first_row;
  if (table.merged == nullptr) return GetSegment(table).GetLists().FindListKey(slot);
  // The last list that starts at or before the slot, without unpredictable branches.
  const std::span<const MergedLists::List> lists = table.merged->GetLists();
  size_t index = 0;
  for (size_t count = lists.size(); count > 1; count -= count / 2)
    index += lists[index + count / 2].GetFirstSlot() <= slot ? count / 2 : 0;
  uint32_t band = 0;
  for (const uint32_t end : lists[index].band_ends)
    band += end <= slot - lists[index].GetFirstSlot() ? 1 : 0;
  return GetListKey(index, std::min(band, kBandCount - 1));
}

void RowSet::ResolveRows(std::span<const uint32_t> rows,
                         std::vector<RowReference>& references) const {
  for (const uint32_t row : rows) PrefetchSource(row);
  references.resize(rows.size());
  std::ranges::transform(rows, references.begin(), [&](uint32_t row) {
    const Table& table = FindTable(row);
    return ResolveSlot(table, row - table.first_row);
  });
}

}  // namespace lockstep::index
