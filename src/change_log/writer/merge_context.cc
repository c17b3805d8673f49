#include "change_log/writer/merge_context.h"

#include <atomic>
#include <span>

#include "version/probes.h"

namespace lockstep::change_log {

absl::StatusOr<bool> MergeContext::ReadReplacedObjects(
    internal::LogHistory history, uint64_t checkpoint_position,
    absl::FunctionRef<absl::Status(const LogReader&)> read) const {
  std::atomic<bool> has_store_failed = false;
  const ObjectSource source = [&](const std::string& key, uint64_t max_size_bytes) {
    absl::StatusOr<std::string> bytes = store.ReadObject(key, max_size_bytes);
    if (!bytes.ok() && !absl::IsNotFound(bytes.status())) has_store_failed = true;
    return bytes;
  };
  absl::Status status =
      read(LogReader(scheduler, {source}, std::move(history), checkpoint_position));
  if (!status.ok() && has_store_failed) return status;
  return status.ok();
}

bool HaveOtherModels(const internal::Space& left, const internal::Space& right) {
  if (left.dimension() != right.dimension()) return true;
  if (left.probe_values().empty() || right.probe_values().empty()) return false;
  const auto get_probes = [](const internal::Space& space) {
    return std::span(space.probe_values().data(), space.probe_values_size());
  };
  return !version::CheckProbes(get_probes(left), get_probes(right), left.dimension()).ok();
}

}  // namespace lockstep::change_log
