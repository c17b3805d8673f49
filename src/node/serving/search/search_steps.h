// The steps of index/query_search.h for a prepared task. No I/O.

#pragma once

#include <span>

#include "node/fault_injector.h"
#include "node/serving/search/search_task.h"

namespace lockstep::node {

// Each either finishes the task, or adds the cost of its next pass to `task.cost`.
void StartTaskSearch(SearchTask& task, const FaultInjector& faults, index::SearchScratch& scratch);
void FinishTaskPass(SearchTask& task, index::SearchScratch& scratch);

// The argument of index::ScanPartition.
class ScanBatch {
 public:
  // Skips the tasks that are finished.
  void AddTasks(std::span<const TaskPointer> tasks);
  void AddBatch(const ScanBatch& other);
  void ScanPartition(size_t partition, index::SearchScratch& scratch) const;
  void Clear();

 private:
  std::vector<index::QuerySearch*> searches_;
  double slowdown_sum_ = 0;
};

// Searches `tasks` as one batch on the calling thread, whatever their outcome so far.
void SearchTasks(std::span<const TaskPointer> tasks, const FaultInjector& faults,
                 index::SearchScratch& scratch);

}  // namespace lockstep::node
