#pragma once

#include <sched.h>

#include <cstddef>
#include <vector>

namespace lockstep::node {

// Divides `cores` into one affinity mask per thread. The masks are disjoint, unless there are more
// threads than cores; then each is `cores`. Their order is random, so that the busiest threads of
// several processes on one machine do not get the same cores.
std::vector<cpu_set_t> PartitionCores(const cpu_set_t& cores, size_t thread_count);

}  // namespace lockstep::node
