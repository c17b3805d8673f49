#include "node/serving/scheduling/core_partition.h"

#include <algorithm>
#include <utility>

#include "absl/random/random.h"

namespace lockstep::node {

std::vector<cpu_set_t> PartitionCores(const cpu_set_t& cores, size_t thread_count) {
  const bool has_enough_cores = std::cmp_less_equal(thread_count, CPU_COUNT(&cores));
  std::vector<cpu_set_t> masks(thread_count, has_enough_cores ? cpu_set_t{} : cores);
  size_t core_count = 0;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores)) CPU_SET(core, &masks[core_count++ % thread_count]);
  }
  std::ranges::shuffle(masks, absl::BitGen());
  return masks;
}

}  // namespace lockstep::node
