#include "index/ivf/search/batch_scanner.h"

#include <algorithm>

#include "index/filter/bitmap.h"
#include "index/kernels/score.h"

namespace lockstep::index {
namespace {

constexpr size_t kMaxRetainedEstimateCount = 1 << 12;
// Multiplies the errors of the rows that are in no cell. Those are large, and near duplicates share
// them, so a search would miss all of a group together.
constexpr float kOutlierErrorFactor = 1.75F;

}  // namespace

void BatchScanner::AddQuery(const ScanTarget& target, std::span<const SearchPass::Range> ranges) {
  const std::span<const RowSet::Table> tables = target.rows->GetTables();
  const size_t first_output = output_count_;
  outputs_.resize(std::max(outputs_.size(), first_output + tables.size()));
  first_keys_.clear();
  for (const RowSet::Table& table : tables) {
    Output& output = outputs_[output_count_++];
    output.target = &target;
    output.table = &table;
    output.slot_count = 0;
    first_keys_.push_back(table.merged != nullptr ? FindFirstKey(*table.merged) : kNone);
  }
  for (const SearchPass::Range& range : ranges) {
    const RowSet::Table& table = tables[range.table];
    const uint32_t output = first_output + range.table;
    if (table.merged == nullptr) {
      ScoreRows(table, range, outputs_[output]);
      continue;
    }
    const uint32_t key = first_keys_[range.table] + range.list;
    if (list_indexes_[key] == kNone) {
      list_indexes_[key] = scanner_.AddList(table.merged->GetCodes(range.list));
      added_keys_.push_back(key);
    }
    const uint32_t mask_offset = table.has_masks ? AppendMasks(*target.rows, table, range) : kNone;
    ranges_.emplace_back(output, list_indexes_[key], range.begin_slot, range.end_slot, mask_offset);
    outputs_[output].slot_count += range.end_slot - range.begin_slot;
  }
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

uint32_t BatchScanner::AppendMasks(const RowSet& rows, const RowSet::Table& table,
                                   SearchPass::Range range) {
  const size_t offset = masks_.size();
  masks_.resize(offset + GetWordCount(range.end_slot) - range.begin_slot / 64);
  const std::span<uint64_t> masks = std::span(masks_).subspan(offset);
  rows.FillMasks(table, range.begin_slot / 64, masks);
  masks.front() &= ~uint64_t{0} << range.begin_slot % 64;
  masks.back() &= ~uint64_t{0} >> -range.end_slot % 64;
  return offset;
}

void BatchScanner::ScoreRows(const RowSet::Table& table, SearchPass::Range range, Output& output) {
  const ScanTarget& target = *output.target;
  const Segment& segment = target.rows->GetSegment(table);
  const ScoreFunction compute_score =
      GetScoreFunction(segment.GetSchema().metric, instruction_set_, segment.GetVectorType());
  const uint32_t offset = AppendMasks(*target.rows, table, range);
  VisitBits(std::span(masks_).subspan(offset), [&](uint32_t bit) {
    const uint32_t row = range.begin_slot / 64 * 64 + bit;
    const float score = target.terms->ScaleScore(compute_score(
        target.vector.data(), segment.GetVectorBytes(row).data(), target.vector.size()));
    if (score >= target.limits.min_score) output.estimates.push_back({row, score, 0});
  });
  masks_.resize(offset);
}

void BatchScanner::ScanBatch() {
  uint64_t slot_count = 0;
  for (const QueuedRange& queued : ranges_) {
    Output& output = outputs_[queued.output];
    ScanRange& range = scanner_.AddRange(output.target->limits);
    range.list = queued.list;
    range.begin_slot = queued.begin_slot;
    range.end_slot = queued.end_slot;
    range.slot_masks = queued.mask_offset == kNone ? nullptr : &masks_[queued.mask_offset];
    range.estimates = &output.estimates;
    if (queued.begin_slot >= output.table->first_outlier_slot) {
      range.coarse_margin *= kOutlierErrorFactor;
      range.fine_margin *= kOutlierErrorFactor;
    }
    slot_count += queued.end_slot - queued.begin_slot;
  }
  const float refined_fraction = static_cast<float>(scanner_.ScanLists()) /
                                 static_cast<float>(std::max<uint64_t>(slot_count, 1));
  const std::span<Output> outputs = std::span(outputs_).first(output_count_);
  for (const Output& output : outputs) {
    __builtin_prefetch(output.target->sink, 1);
    if (!output.table->erases_unnamed_rows) continue;
    const uint32_t* const sources = output.table->merged->GetRowSources().data();
    for (const FineEstimate& estimate : output.estimates)
      __builtin_prefetch(sources + estimate.slot);
  }
  for (const Output& output : outputs) {
    const FineEstimate* const end = output.target->sink->end_hint.load(std::memory_order_relaxed);
    for (size_t i = 0; end != nullptr && i < output.estimates.size();
         i += 64 / sizeof(FineEstimate)) {
      __builtin_prefetch(end + i, 1);
    }
  }
  for (Output& output : outputs) {
    if (output.slot_count == 0 && output.estimates.empty()) continue;
    const RowSet::Table& table = *output.table;
    if (table.erases_unnamed_rows) output.target->rows->EraseUnnamedRows(table, output.estimates);
    for (FineEstimate& estimate : output.estimates) {
      estimate.error *= estimate.slot >= table.first_outlier_slot ? kOutlierErrorFactor : 1;
      estimate.slot += table.first_row;
    }
    CandidateSink& sink = *output.target->sink;
    {
      const std::scoped_lock lock(sink.mutex);
      sink.estimates.insert(sink.estimates.end(), output.estimates.begin(), output.estimates.end());
      sink.end_hint.store(std::to_address(sink.estimates.end()), std::memory_order_relaxed);
      sink.refined_row_count += refined_fraction * static_cast<float>(output.slot_count);
    }
    output.estimates.clear();
    if (output.estimates.capacity() > kMaxRetainedEstimateCount) output.estimates.shrink_to_fit();
  }
  for (const uint32_t key : added_keys_) list_indexes_[key] = kNone;
  added_keys_.clear();
  ranges_.clear();
  output_count_ = 0;
  tables_.clear();
  masks_.clear();
}

}  // namespace lockstep::index
