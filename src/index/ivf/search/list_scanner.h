#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "index/ivf/planning/probe_selector.h"
#include "index/ivf/search/block_kernel.h"
#include "index/ivf/search/row_refiner.h"
#include "index/ivf/search/row_set.h"

namespace lockstep::index {

// Scans the coarse codes of lists in the order of their addresses, and prefetches the next ones
// meanwhile. A list that several queries have queued is read from memory once. Not thread-safe.
class ListScanner {
 public:
  // The arguments stay valid until ScanQueuedLists. Returns the number of the probes' rows that
  // pass the filter. Those whose coarse codes are not worth reading go to `refiner` at once, as all
  // do if the lists have fewer than `min_coarse_row_count` rows.
  size_t QueueProbes(std::span<const Probe> probes, size_t min_coarse_row_count, RowSet& rows,
                     RowRefiner& refiner);

  // The queued tables have one code format.
  void ScanQueuedLists();

 private:
  struct Task {
    const uint8_t* blocks;
    FineList list;
    RowRange rows;
    // In `references_`, for a filter. Without one, the count is 0 and all `rows` are scanned.
    uint32_t first_reference;
    uint32_t reference_count;
    // In `fetched_blocks_`: the end of those that this task and the earlier ones read.
    uint32_t fetched_end;
    RowRefiner* refiner;
  };

  struct TaskOrder {
    const uint8_t* first_block;
    uint32_t task;
  };

  // Returns the blocks of `task`, which are valid until the next call.
  std::span<const BlockReference> ListReferences(const Task& task);
  // Returns the number of rows.
  size_t QueuePassingRows(RowRange range, RowSet& rows, RowSet::Table& table);
  // Lists each block that the ordered tasks read once, unless the reads are far apart.
  void ListFetchedBlocks(size_t block_size_bytes);

  std::vector<Task> tasks_;
  std::vector<TaskOrder> order_;
  // Later elements only keep their memory.
  std::vector<BlockReference> references_;
  size_t reference_count_ = 0;
  std::vector<const uint8_t*> fetched_blocks_;
  std::vector<BlockReference> unfiltered_references_;
  std::vector<RowRange> ranges_;
  std::vector<uint64_t> masks_;
};

}  // namespace lockstep::index
