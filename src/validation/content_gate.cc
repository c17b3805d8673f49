#include "validation/content_gate.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "validation/content_checks.h"
#include "validation/log_overlay.h"
#include "version/manifest.h"

namespace lockstep::validation {
namespace {

// Returns the only shard that `candidate` has emptied, which is how a category is withdrawn.
// Its items count as lost, but its tags do not.
std::optional<uint32_t> FindEmptiedShard(const internal::Manifest& active,
                                         const internal::Manifest& candidate) {
  if (active.segments_size() != candidate.segments_size()) return std::nullopt;
  std::optional<uint32_t> emptied;
  for (int shard = 0; shard < active.segments_size(); ++shard) {
    const uint64_t row_count = active.segments(shard).row_count();
    if (row_count == 0 || candidate.segments(shard).row_count() > 0) continue;
    if (emptied || ComputeShare(row_count, version::GetRowCount(active)) > kMaxLostItemShare) {
      return std::nullopt;
    }
    emptied = shard;
  }
  return emptied;
}

}  // namespace

absl::StatusOr<std::vector<v1::ContentCheck>> CompareContent(store::Store& store,
                                                             const internal::Manifest& active,
                                                             const internal::Manifest& candidate,
                                                             const LogReplayer& replay_log,
                                                             size_t max_written_bytes) {
  LOCKSTEP_ASSIGN_OR_RETURN(ContentProfile active_profile,
                            ReadContentProfile(store, active, FindEmptiedShard(active, candidate)));
  LOCKSTEP_ASSIGN_OR_RETURN(ContentProfile candidate_profile, ReadContentProfile(store, candidate));
  for (const uint32_t shard : version::ListUnsharedShards(active, candidate))
    active_profile.shards[shard].is_changed = true;
  for (const uint32_t shard : version::ListUnsharedShards(candidate, active))
    candidate_profile.shards[shard].is_changed = true;
  LOCKSTEP_RETURN_IF_ERROR(ApplyLogToProfiles(
      store, active, candidate, replay_log, max_written_bytes, active_profile, candidate_profile));
  ContentComparison comparison{active, candidate, active_profile, candidate_profile};
  AddItemChecks(comparison);
  AddVectorChecks(comparison);
  AddFieldChecks(comparison);
  return std::move(comparison.checks);
}

absl::Status CheckContentLimits(std::span<const v1::ContentCheck> checks) {
  std::vector<std::string> failures;
  for (const v1::ContentCheck& check : checks) {
    if (!check.exceeded()) continue;
    failures.push_back(fmt::format("{} is {:.3g}%, over the limit of {:.3g}% ({})", check.name(),
                                   100 * check.value(), 100 * check.limit(), check.description()));
  }
  if (failures.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("its content differs too much from the active version: {}; check the input of "
                  "the build, or use --accept-content-change",
                  fmt::join(failures, "; ")));
}

}  // namespace lockstep::validation
