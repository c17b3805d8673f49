#pragma once

#include <cstdint>

#include "common/status.h"

namespace lockstep {

// Returns how many more bytes this process can fill now, and still keep a reserve for its queries
// and threads without a failed allocation, swapping or the OOM killer. It is the least that the
// machine, each cgroup and the resource limits leave. Page cache counts as free.
uint64_t MeasureMemoryHeadroom();

// Fails with RESOURCE_EXHAUSTED unless the headroom is above `size_bytes`.
absl::Status CheckMemoryHeadroom(uint64_t size_bytes);

// Returns the pages of freed allocations to the kernel, which jemalloc otherwise does over about a
// second. Does nothing under another allocator.
void ReleaseFreeMemory();

}  // namespace lockstep
