#include <oneapi/tbb/global_control.h>

namespace {

// CTest runs many cases at once. With a thread per core, each would spend most of its time
// spinning.
const tbb::global_control parallelism(tbb::global_control::max_allowed_parallelism, 2);

}  // namespace
