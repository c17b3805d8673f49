#include "node/serving/scheduling/core_binding.h"

#include <unistd.h>

#include <utility>

#include "node/serving/scheduling/core_partition.h"

namespace lockstep::node {

void CoreBinding::BindThread(size_t thread_index) {
  std::unique_lock lock(mutex_);
  UpdateMasks();
  const cpu_set_t mask = masks_[thread_index];
  lock.unlock();
  sched_setaffinity(0, sizeof(mask), &mask);
}

void CoreBinding::SwapCores(size_t thread_index, size_t other_index, pid_t other_id) {
  std::unique_lock lock(mutex_);
  UpdateMasks();
  std::swap(masks_[thread_index], masks_[other_index]);
  const cpu_set_t mask = masks_[thread_index];
  const cpu_set_t other_mask = masks_[other_index];
  lock.unlock();
  sched_setaffinity(other_id, sizeof(other_mask), &other_mask);
  sched_setaffinity(0, sizeof(mask), &mask);
}

void CoreBinding::UpdateMasks() {
  cpu_set_t cores{};
  if (sched_getaffinity(getpid(), sizeof(cores), &cores) != 0) return;
  if (CPU_EQUAL(&cores, &allowed_cores_)) return;
  allowed_cores_ = cores;
  masks_ = PartitionCores(cores, masks_.size());
}

}  // namespace lockstep::node
