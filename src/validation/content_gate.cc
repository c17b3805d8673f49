#include "validation/content_gate.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "validation/content_checks.h"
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
                                                             const LogReplayer& replay_log) {
  LOCKSTEP_ASSIGN_OR_RETURN(ContentProfile active_profile,
                            ReadContentProfile(store, active, FindEmptiedShard(active, candidate)));
  LOCKSTEP_ASSIGN_OR_RETURN(ContentProfile candidate_profile, ReadContentProfile(store, candidate));
  const auto read_written_ids = [&](absl::FunctionRef<bool(uint64_t)> select) {
    return WrittenIds::Read(replay_log, FindOldestPosition(active, candidate), active, candidate,
                            select);
  };
  const auto run_checks = [&](const WrittenIds& written) {
    ContentComparison comparison{active, candidate, active_profile, candidate_profile, written};
    AddItemChecks(comparison);
    AddVectorChecks(comparison);
    AddFieldChecks(comparison);
    return std::move(comparison.checks);
  };

  LOCKSTEP_ASSIGN_OR_RETURN(WrittenIds written, read_written_ids([&](uint64_t id) {
                              return active_profile.known_vectors.contains(id) ||
                                     candidate_profile.known_vectors.contains(id);
                            }));
  OmitWrittenSamples(written, active_profile);
  OmitWrittenSamples(written, candidate_profile);
  for (const uint64_t id : candidate_profile.written_ids) candidate_profile.known_vectors.erase(id);
  std::vector<v1::ContentCheck> checks = run_checks(written);
  if (std::ranges::none_of(checks, &v1::ContentCheck::exceeded)) return checks;

  // The counts still include written items. Correcting them takes all written ids and the metadata
  // of every segment, so that is done only before a refusal.
  LOCKSTEP_ASSIGN_OR_RETURN(written, read_written_ids([](uint64_t) { return true; }));
  if (written.IsEmpty()) return checks;
  LOCKSTEP_RETURN_IF_ERROR(SubtractWrittenCounts(store, active, written, active_profile));
  LOCKSTEP_RETURN_IF_ERROR(SubtractWrittenCounts(store, candidate, written, candidate_profile));
  return run_checks(written);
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
