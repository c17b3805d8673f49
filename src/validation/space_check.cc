#include "validation/space_check.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "index/kernels/score.h"
#include "version/manifest.h"
#include "version/vector_sample.h"

namespace lockstep::validation {
namespace {

using PairsById = absl::flat_hash_map<uint64_t, VectorPair>;

// Returns the lowest export position of the segments that only one of the versions has.
uint64_t FindOldestPosition(const internal::Manifest& left, const internal::Manifest& right) {
  uint64_t position = std::numeric_limits<uint64_t>::max();
  for (const auto& [version, other] : {std::pair(&left, &right), std::pair(&right, &left)}) {
    for (const uint32_t shard : version::ListUnsharedShards(*version, *other))
      position = std::min(position, version->segments(static_cast<int>(shard)).log_position());
  }
  return position;
}

// Returns null unless the log has replaced or removed the vector of `id`.
const WrittenItem* FindWrittenVector(const WrittenItems& written, uint64_t id) {
  const auto entry = written.GetItems().find(id);
  const bool is_written = entry != written.GetItems().end() && entry->second.vector_position > 0;
  return is_written ? &entry->second : nullptr;
}

void AddReferenceRows(const internal::Manifest& reference, uint32_t shard,
                      const internal::VectorSample& vector_sample, PairsById& rows) {
  VectorsById vectors;
  AddVectors(vector_sample, reference.dimension(), vectors);
  const double weight = GetSampleWeight(reference.segments(shard), vector_sample);
  for (auto& [id, vector] : vectors)
    rows[id] = {.reference = std::move(vector), .id = id, .weight = weight};
}

// Compares the vector samples of `candidate` with `reference_rows`, which may lack shards if
// `has_loss`.
absl::Status CompareRows(store::Store& store, const internal::Manifest& reference,
                         const internal::Manifest& candidate, PairsById reference_rows,
                         bool has_loss, const LogReplayer& replay_log) {
  std::vector<std::vector<VectorPair>> shard_pairs(candidate.segments_size());
  bool sampled_all_rows = true;
  for (const uint32_t shard : version::ListUnsharedShards(candidate, reference)) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto vector_sample,
                              version::ReadVectorSample(store, candidate, shard));
    sampled_all_rows &= candidate.segments(shard).row_count() <= version::kVectorSampleRowCount;
    VectorsById vectors;
    AddVectors(vector_sample, candidate.dimension(), vectors);
    for (auto& [id, vector] : vectors) {
      auto entry = reference_rows.extract(id);
      if (!entry) continue;
      VectorPair& pair = shard_pairs[shard].emplace_back(std::move(entry.mapped()));
      pair.candidate = std::move(vector);
      pair.weight =
          std::max(pair.weight, GetSampleWeight(candidate.segments(shard), vector_sample));
    }
  }
  const size_t min_pooled_count = sampled_all_rows && !has_loss ? 1 : kMinPairCount;
  const auto check_pairs = [&](const ShardPairs& pairs) {
    return CheckVectorPairs(store, reference, candidate, pairs, min_pooled_count);
  };
  return CheckPairsWithLog(reference, candidate, std::move(shard_pairs), check_pairs, replay_log,
                           FindOldestPosition(reference, candidate));
}

}  // namespace

void KeepCloserReference(const std::vector<float>& reference, VectorPair& pair) {
  if (index::ComputeScore(index::Metric::kL2, pair.candidate, reference) >
      index::ComputeScore(index::Metric::kL2, pair.candidate, pair.reference)) {
    pair.reference = reference;
  }
}

absl::Status CheckPairsWithLog(const internal::Manifest& reference,
                               const internal::Manifest& candidate, ShardPairs shard_pairs,
                               absl::FunctionRef<absl::Status(const ShardPairs&)> check_pairs,
                               const LogReplayer& replay_log, uint64_t position) {
  absl::Status status = check_pairs(shard_pairs);
  if (!absl::IsFailedPrecondition(status)) return status;
  absl::flat_hash_set<uint64_t> ids;
  for (const VectorPair& pair : shard_pairs | std::views::join) ids.insert(pair.id);
  WrittenItems written(reference, candidate, std::move(ids), /*max_size_bytes=*/0);
  LOCKSTEP_RETURN_IF_ERROR(written.ReadLog(replay_log, position));
  ShardPairs unwritten_pairs(shard_pairs.size());
  ShardPairs comparable_pairs(shard_pairs.size());
  for (size_t shard = 0; shard < shard_pairs.size(); ++shard) {
    for (VectorPair& pair : shard_pairs[shard]) {
      if (const WrittenItem* const item = FindWrittenVector(written, pair.id)) {
        if (item->vector.empty() || item->vector_position > candidate.log_point().position())
          continue;
        KeepCloserReference(item->vector, pair);
      } else {
        unwritten_pairs[shard].push_back(pair);
      }
      comparable_pairs[shard].push_back(std::move(pair));
    }
  }
  // The writes may themselves come from another model, so they must not outvote the other pairs.
  LOCKSTEP_RETURN_IF_ERROR(check_pairs(unwritten_pairs));
  return check_pairs(comparable_pairs);
}

absl::Status CheckSameSpace(store::Store& store, const internal::Manifest& reference,
                            const internal::Manifest& candidate, const LogReplayer& replay_log) {
  if (reference.space() != candidate.space()) return absl::OkStatus();
  if (reference.dimension() != candidate.dimension()) {
    return MakeMislabelledError(
        reference, candidate,
        fmt::format("its dimension is {}, not {}", candidate.dimension(), reference.dimension()));
  }
  absl::Status loss;
  PairsById reference_rows;
  std::vector<uint32_t> lost_shards;
  for (const uint32_t shard : version::ListUnsharedShards(reference, candidate)) {
    const auto vector_sample = version::ReadVectorSample(store, reference, shard);
    if (absl::IsDataLoss(vector_sample.status())) {
      loss.Update(vector_sample.status());
      lost_shards.push_back(shard);
      continue;
    }
    LOCKSTEP_RETURN_IF_ERROR(vector_sample.status());
    AddReferenceRows(reference, shard, *vector_sample, reference_rows);
  }
  const auto compare_rows = [&] {
    return CompareRows(store, reference, candidate, reference_rows, !loss.ok(), replay_log);
  };
  absl::Status status = compare_rows();
  if (absl::IsFailedPrecondition(status) && !loss.ok()) {
    // The remaining shards may hold only items that really changed. Segments are much larger than
    // vector samples, so they are read only to confirm a refusal.
    for (const uint32_t shard : lost_shards) {
      const auto vector_sample = version::ResampleShard(store, reference, shard);
      if (absl::IsDataLoss(vector_sample.status())) continue;
      LOCKSTEP_RETURN_IF_ERROR(vector_sample.status());
      AddReferenceRows(reference, shard, *vector_sample, reference_rows);
    }
    status = compare_rows();
  }
  return status.ok() ? loss : status;
}

}  // namespace lockstep::validation
