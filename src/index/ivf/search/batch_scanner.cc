#include "index/ivf/search/batch_scanner.h"

#include <algorithm>

#include "index/filter/bitmap.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

// Multiplies the errors of the rows that are in no cell. Those are large, and near duplicates share
// them, so a search would miss all of a group together.
constexpr float kOutlierErrorFactor = 1.75F;

// Returns the first line of SegmentMasks that `range` needs, and their number.
std::pair<size_t, size_t> FindMaskLines(SearchPass::Range range) {
  constexpr size_t kLineSlotCount = 64 * SegmentMasks::kLineWordCount;
  const size_t first_line = range.begin_slot / kLineSlotCount;
  return {first_line, (range.end_slot - 1) / kLineSlotCount + 1 - first_line};
}

}  // namespace

void BatchScanner::AddQuery(const ScanTarget& target, size_t partition,
                            std::span<const SearchPass::Range> ranges) {
  const std::span<const RowSet::Table> tables = target.rows->GetTables();
  CandidateSink::Output& output = target.sink->outputs[partition];
  first_keys_.clear();
  for (const RowSet::Table& table : tables) {
    first_keys_.push_back(table.merged != nullptr ? FindFirstKey(*table.merged) : kNone);
  }
  for (const SearchPass::Range& range : ranges) {
    if (first_keys_[range.table] == kNone) continue;
    __builtin_prefetch(&list_indexes_[first_keys_[range.table] + range.list]);
    if (!tables[range.table].masks_unnamed_rows) continue;
    const auto [first_line, line_count] = FindMaskLines(range);
    tables[range.table].merged->GetSegmentMasks().PrefetchLines(first_line, line_count);
  }
  uint64_t slot_count = 0;
  for (const SearchPass::Range& range : ranges) {
    const RowSet::Table& table = tables[range.table];
    if (table.merged == nullptr) {
      ScoreRows(target, range, output.estimates);
      continue;
    }
    const uint32_t key = first_keys_[range.table] + range.list;
    if (list_indexes_[key] == kNone) {
      list_indexes_[key] = scanner_.AddList(table.merged->GetCodes(range.list));
      added_keys_.push_back(key);
    }
    ScanRange& added = scanner_.AddRange(target.limits);
    added.list = list_indexes_[key];
    added.begin_slot = range.begin_slot;
    added.end_slot = range.end_slot;
    added.slot_offset = table.first_row;
    added.error_factor = range.begin_slot >= table.first_outlier_slot ? kOutlierErrorFactor : 1;
    added.slot_masks = nullptr;
    if (table.has_masks) {
      added.slot_masks = target.rows->HasFilter() ? MakeMasks(*target.rows, range).data()
                                                  : MakeSegmentMasks(table, range);
    }
    added.estimates = &output.estimates;
    slot_count += range.end_slot - range.begin_slot;
  }
  outputs_.emplace_back(&output, slot_count);
}

uint32_t BatchScanner::FindFirstKey(const MergedLists& merged) {
  uint32_t key = 0;
  for (const MergedLists* table : tables_) {
    if (table == &merged) return key;
    key += table->GetLists().size();
  }
  tables_.push_back(&merged);
  list_indexes_.resize(std::max(list_indexes_.size(), key + merged.GetLists().size()), kNone);
  return key;
}

std::span<const uint64_t> BatchScanner::MakeMasks(const RowSet& rows, SearchPass::Range range) {
  const size_t count = GetWordCount(range.end_slot) - range.begin_slot / 64;
  const std::span masks(std::pmr::polymorphic_allocator<uint64_t>(&mask_memory_).allocate(count),
                        count);
  std::ranges::fill(masks, 0);
  rows.FillMasks(rows.GetTables()[range.table], range.begin_slot / 64, masks);
  masks.front() &= ~uint64_t{0} << range.begin_slot % 64;
  masks.back() &= ~uint64_t{0} >> -range.end_slot % 64;
  return masks;
}

const uint64_t* BatchScanner::MakeSegmentMasks(const RowSet::Table& table,
                                               SearchPass::Range range) {
  const auto [first_line, line_count] = FindMaskLines(range);
  SegmentMasks::Line* const lines =
      std::pmr::polymorphic_allocator<SegmentMasks::Line>(&mask_memory_).allocate(line_count);
  table.merged->GetSegmentMasks().WriteLines(table.named_boundaries, first_line,
                                             {lines, line_count});
  return reinterpret_cast<const uint64_t*>(lines) +
         range.begin_slot / 64 % SegmentMasks::kLineWordCount;
}

void BatchScanner::ScoreRows(const ScanTarget& target, SearchPass::Range range,
                             std::vector<FineEstimate>& estimates) {
  const RowSet::Table& table = target.rows->GetTables()[range.table];
  const Segment& segment = target.rows->GetSegment(table);
  const ScoreFunction compute_score =
      GetScoreFunction(segment.GetSchema().metric, instruction_set_, segment.GetVectorType());
  VisitBits(MakeMasks(*target.rows, range), [&](uint32_t bit) {
    const uint32_t row = range.begin_slot / 64 * 64 + bit;
    const float score = target.terms->ScaleScore(compute_score(
        target.vector.data(), segment.GetVectorBytes(row).data(), target.vector.size()));
    if (score >= target.limits.min_score) estimates.push_back({table.first_row + row, score, 0});
  });
}

void BatchScanner::ScanBatch() {
  if (outputs_.empty()) return;
  uint64_t total_slot_count = 1;
  for (const auto& [output, slot_count] : outputs_) total_slot_count += slot_count;
  const float refined_fraction =
      static_cast<float>(scanner_.ScanLists()) / static_cast<float>(total_slot_count);
  for (const auto& [output, slot_count] : outputs_) {
    output->refined_row_count += refined_fraction * static_cast<float>(slot_count);
  }
  for (const uint32_t key : added_keys_) list_indexes_[key] = kNone;
  added_keys_.clear();
  outputs_.clear();
  tables_.clear();
  mask_memory_.release();
}

}  // namespace lockstep::index
