#include "net/listener/memory_budget.h"

#include <algorithm>

#include "common/process.h"
#include "common/units.h"

namespace lockstep {

MemoryBudget& MemoryBudget::GetProcessBudget() {
  static MemoryBudget budget(std::min<size_t>(512 << 20, GetAvailableMemoryBytes() / 10));
  return budget;
}

absl::Status MemoryReservation::ChangeSize(size_t size_bytes) {
  size_t used_bytes = budget_.used_bytes_;
  do {
    const size_t other_bytes = used_bytes - size_bytes_;
    if (size_bytes > size_bytes_ && other_bytes + size_bytes * 3 / 2 > budget_.limit_bytes_) {
      return absl::ResourceExhaustedError(fmt::format(
          "the memory for client requests is short: this client needs {}, and others hold {} of "
          "{}; read the responses, send smaller batches or retry later",
          FormatSize(size_bytes), FormatSize(other_bytes), FormatSize(budget_.limit_bytes_)));
    }
  } while (!budget_.used_bytes_.compare_exchange_weak(used_bytes,
                                                      used_bytes - size_bytes_ + size_bytes));
  size_bytes_ = size_bytes;
  return absl::OkStatus();
}

}  // namespace lockstep
