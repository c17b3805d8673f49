#include "index/ivf/search/list_scanner.h"

#include <algorithm>
#include <bit>

#include "index/ivf/format/fine_codes.h"

namespace lockstep::index {
namespace {

// The prefetches lead the scan by at least the first, and run ahead by up to the second while
// several queries scan a list that is already cached.
constexpr size_t kMinPrefetchBytes = 6 << 10;
constexpr size_t kMaxPrefetchBytes = 128 << 10;

// Reading a byte of scattered fine codes costs about this many bytes of coarse ones.
constexpr float kFineByteCost = 2;

}  // namespace

size_t ListScanner::QueueProbes(std::span<const Probe> probes, size_t min_coarse_row_count,
                                RowSet& rows, RowRefiner& refiner) {
  ranges_.clear();
  size_t list_row_count = 0;
  for (const RowSet::Table& table : rows.GetTables()) {
    if (table.matcher.GetMaxPassingCount() == 0) continue;
    const ListTable& lists = *table.lists;
    for (const Probe& probe : probes) lists.PrefetchBucket(probe.first_key);
    for (const Probe& probe : probes) lists.PrefetchLists(probe.first_key);
    for (const Probe& probe : probes) {
      const RowRange range = ranges_.emplace_back(lists.FindRows(probe.first_key, probe.end_key));
      list_row_count += range.end - range.begin;
    }
  }
  const size_t block_size_bytes = GetBlockSizeBytes(refiner.GetCoarseFormat());
  size_t passing_count = 0;
  const RowRange* next_range = ranges_.data();
  for (RowSet::Table& table : rows.GetTables()) {
    if (table.matcher.GetMaxPassingCount() == 0) continue;
    const ListTable& lists = *table.lists;
    const float fine_row_cost =
        kFineByteCost * static_cast<float>(GetFineRowSizeBytes(lists.GetQuantizer().dimension));
    for (const Probe& probe : probes) {
      const RowRange range = *next_range++;
      if (range.begin >= range.end) continue;
      Task task = {.blocks = lists.GetBlocks(),
                   .list = {lists.GetFineCodes(), table.first_row, probe.terms},
                   .rows = range,
                   .first_reference = static_cast<uint32_t>(reference_count_),
                   .refiner = &refiner};
      const size_t row_count =
          rows.HasFilter() ? QueuePassingRows(range, rows, table) : range.end - range.begin;
      if (row_count == 0) continue;
      passing_count += row_count;
      task.reference_count = reference_count_ - task.first_reference;
      const size_t block_count = rows.HasFilter()
                                     ? task.reference_count
                                     : GetBlockCount(range.end) - range.begin / kBlockRowCount;
      if (probe.has_outliers || list_row_count < min_coarse_row_count ||
          row_count * fine_row_cost < block_count * block_size_bytes) {
        refiner.AddRows(task.list, ListReferences(task));
        reference_count_ = task.first_reference;
        continue;
      }
      order_.push_back({task.blocks + range.begin / kBlockRowCount * block_size_bytes,
                        static_cast<uint32_t>(tasks_.size())});
      tasks_.push_back(task);
    }
  }
  return passing_count;
}

std::span<const BlockReference> ListScanner::ListReferences(const Task& task) {
  if (task.reference_count > 0)
    return std::span(references_).subspan(task.first_reference, task.reference_count);
  const uint32_t first_block = task.rows.begin / kBlockRowCount;
  const uint32_t count = GetBlockCount(task.rows.end) - first_block;
  if (unfiltered_references_.size() < count) unfiltered_references_.resize(count);
  const std::span<BlockReference> references = std::span(unfiltered_references_).first(count);
  for (uint32_t i = 0; i < count; ++i) references[i] = {first_block + i, kAllBlockRows};
  references.front().row_mask &= kAllBlockRows << (task.rows.begin % kBlockRowCount);
  references.back().row_mask &= kAllBlockRows >> (-task.rows.end % kBlockRowCount);
  return references;
}

size_t ListScanner::QueuePassingRows(RowRange range, RowSet& rows, RowSet::Table& table) {
  if (const size_t capacity = reference_count_ + (range.end - range.begin) / kBlockRowCount + 12;
      references_.size() < capacity) {
    references_.resize(2 * capacity);
  }
  const uint32_t first_word = range.begin / 64;
  masks_.resize((range.end + 63) / 64 - first_word);
  table.matcher.FillMasks(first_word, masks_);
  masks_.front() &= ~uint64_t{0} << (range.begin % 64);
  masks_.back() &= ~uint64_t{0} >> (-range.end % 64);
  return CallVectorized(GetInstructionSet(), [&] {
    BlockReference* const first = &references_[reference_count_];
    BlockReference* reference = first;
    uint32_t block = first_word * (64 / kBlockRowCount);
    for (const uint64_t mask : masks_) {
      for (size_t shift = 0; shift < 64; shift += kBlockRowCount) {
        *reference = {block++, static_cast<uint32_t>(mask >> shift) & kAllBlockRows};
        reference += reference->row_mask != 0 ? 1 : 0;
      }
    }
    std::span<BlockReference> queued(first, reference);
    if (rows.MasksBlockedRows()) queued = queued.first(rows.ClearBlockedRows(table, queued));
    reference_count_ += queued.size();
    size_t row_count = 0;
    for (const BlockReference& block_rows : queued) row_count += std::popcount(block_rows.row_mask);
    return row_count;
  });
}

void ListScanner::ListFetchedBlocks(size_t block_size_bytes) {
  fetched_blocks_.clear();
  // The earlier tasks read most blocks from the current task's first up to this address.
  const uint8_t* covered_end = nullptr;
  for (const TaskOrder& entry : order_) {
    Task& task = tasks_[entry.task];
    const size_t block_count = GetBlockCount(task.rows.end) - task.rows.begin / kBlockRowCount;
    const uint8_t* const end = entry.first_block + block_count * block_size_bytes;
    if (task.reference_count == 0 || 4 * task.reference_count >= 3 * block_count) {
      covered_end = std::max(covered_end, entry.first_block);
      for (; covered_end < end; covered_end += block_size_bytes)
        fetched_blocks_.push_back(covered_end);
    } else if (covered_end < end) {
      for (const BlockReference& reference : ListReferences(task)) {
        fetched_blocks_.push_back(task.blocks + reference.block * block_size_bytes);
      }
    }
    task.fetched_end = fetched_blocks_.size();
  }
}

void ListScanner::ScanQueuedLists() {
  if (tasks_.empty()) return;
  const size_t block_size_bytes = GetBlockSizeBytes(tasks_.front().refiner->GetCoarseFormat());
  std::ranges::sort(order_, {}, &TaskOrder::first_block);
  ListFetchedBlocks(block_size_bytes);
  const auto get_fetched = [&](size_t index) {
    return fetched_blocks_.data() + std::min(index, fetched_blocks_.size());
  };
  PrefetchQueue queue = {.next = get_fetched(0)};
  for (; queue.next < get_fetched(kMinPrefetchBytes / block_size_bytes + 1); ++queue.next) {
    PrefetchBlock(*queue.next, block_size_bytes);
  }
  const size_t max_lead = kMaxPrefetchBytes / block_size_bytes;
  for (const TaskOrder& entry : order_) {
    const Task& task = tasks_[entry.task];
    queue.end = get_fetched(task.fetched_end + max_lead);
    task.refiner->ScanBlocks(task.list, task.blocks, ListReferences(task), queue);
  }
  tasks_.clear();
  order_.clear();
  reference_count_ = 0;
}

}  // namespace lockstep::index
