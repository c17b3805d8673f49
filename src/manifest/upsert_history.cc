#include "manifest/upsert_history.h"

#include <algorithm>
#include <array>
#include <ranges>
#include <set>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/escaping.h"
#include "common/parallel.h"
#include "manifest/delta.h"
#include "manifest/manifest.h"

namespace lockstep::manifest {
namespace {

using internal::UpsertLog;

// Every upsert rewrites the newest blob of its log, which becomes a part above this size.
constexpr size_t kMaxHeadBytes = 64 << 10;
// The parts that are compared at once. A comparison needs about 6 times as much memory.
constexpr uint64_t kMaxBatchBytes = 128 << 20;
constexpr size_t kReadThreadCount = 8;
// Of its norm. Two runs of one model give vectors that differ by less. The digests put a movement
// of 1% below this with a probability of 0.4%, and one of 2% with 2e-5.
constexpr float kMinVectorMovement = 0.004F;
// Of the distance that an upsert moved a vector: a closer one is the old vector. An unrelated
// movement of the same size ends there with a probability below 1e-8.
constexpr float kOldVectorRadius = 0.1F;

// Returns the distance within which a vector is the old one and not the new one, or 0 if it did not
// move.
float ComputeOldVectorRadius(std::string_view old_digest, std::string_view new_digest) {
  const float distance = MeasureDistance(old_digest, new_digest);
  return distance < kMinVectorMovement * MeasureNorm(old_digest) ? 0 : kOldVectorRadius * distance;
}

// Does nothing if the two digests are those of one value. A deleted row has an empty one.
void AddOldValue(uint64_t id, std::string_view old_digest, std::string_view new_digest,
                 UpsertLog::OldValues& values) {
  if (old_digest == new_digest) return;
  if (IsVectorField(values.field())) {
    const float radius = ComputeOldVectorRadius(old_digest, new_digest);
    if (radius == 0) return;
    values.add_radii(radius);
  }
  values.add_ids(id);
  values.mutable_digests()->append(old_digest);
}

std::string ConvertSampledValue(std::string_view field, const std::string& value) {
  std::vector<float> sums(8);
  value.copy(reinterpret_cast<char*>(sums.data()), std::span(sums).size_bytes());
  std::string digest =
      field == kVectorSumsField ? DigestVectorSums(sums) : absl::HexStringToBytes(value);
  digest.resize(GetDigestSize(field));
  return digest;
}

absl::StatusOr<UpsertLog> ReadLog(store::Store& store, const internal::BlobReference& blob) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, store::ReadBlob(store, blob));
  const auto is_complete = [](const UpsertLog::OldValues& values) {
    return values.digests().size() == values.ids_size() * GetDigestSize(values.field()) &&
           values.radii_size() == (IsVectorField(values.field()) ? values.ids_size() : 0);
  };
  UpsertLog log;
  if (!log.ParseFromString(bytes) || !std::ranges::all_of(log.old_values(), is_complete)) {
    return absl::DataLossError(fmt::format("blob {} is not an upsert log", blob.digest()));
  }
  for (const UpsertLog::SampledChange& change : log.sampled_changes()) {
    UpsertLog::OldValues& values = *log.add_old_values();
    values.set_field(change.field() == kVectorField ? std::string(kVectorSumsField)
                                                    : change.field());
    AddOldValue(change.id(), ConvertSampledValue(values.field(), change.old_value()),
                ConvertSampledValue(values.field(), change.new_value()), values);
  }
  log.clear_sampled_changes();
  return log;
}

void AddChanges(const UpsertChanges& changes, const RowDigests& old_digests, UpsertLog& log) {
  for (size_t row = 0; row < changes.ids.size(); ++row) {
    const bool is_written = row < changes.written_count;
    if (is_written && !changes.base_locations[row]) log.add_added_ids(changes.ids[row]);
    if (!is_written && changes.base_locations[row]) log.add_deleted_ids(changes.ids[row]);
  }
  for (const std::string& field : old_digests.GetFields()) {
    if (field == kVectorSumsField) continue;
    UpsertLog::OldValues& values = *log.add_old_values();
    values.set_field(field);
    for (size_t row = 0; row < changes.ids.size(); ++row) {
      if (!changes.base_locations[row]) continue;
      // A deleted item may be added again with other values.
      AddOldValue(changes.ids[row], old_digests.GetDigest(row, field),
                  row < changes.written_count ? changes.written_digests.GetDigest(row, field) : "",
                  values);
    }
  }
}

// Keeps one list of them, because a pipeline may repeat all of its deletions in every upsert.
absl::Status AddAbsentIds(store::Store& store, const UpsertChanges& changes, UpsertLog& head) {
  std::vector<uint64_t> ids;
  for (size_t row = changes.written_count; row < changes.ids.size(); ++row) {
    if (!changes.base_locations[row]) ids.push_back(changes.ids[row]);
  }
  if (ids.empty()) return absl::OkStatus();
  UpsertLog absent;
  if (head.has_absent_ids()) {
    LOCKSTEP_ASSIGN_OR_RETURN(absent, ReadLog(store, head.absent_ids()));
  }
  ids = UniteIds(ids, std::span(absent.deleted_ids().data(), absent.deleted_ids_size()));
  absent.mutable_deleted_ids()->Assign(ids.begin(), ids.end());
  LOCKSTEP_ASSIGN_OR_RETURN(*head.mutable_absent_ids(),
                            store::PutBlob(store, absent.SerializeAsString()));
  return absl::OkStatus();
}

enum ChangeKind : uint8_t { kDeleted, kAdded, kReplaced };

// By ChangeKind, in items.
struct LostChanges {
  std::array<uint64_t, 3> compared_counts{};
  std::array<uint64_t, 3> lost_counts{};
};

// The rows of one version that have the ids of some logs.
struct LoggedRows {
  RowLocations locations;
  RowDigests digests;
};

// A shard that both versions have cannot differ, so its rows count as absent from both.
absl::StatusOr<LoggedRows> ReadLoggedRows(store::Store& store, const internal::Manifest& version,
                                          const internal::Manifest& other,
                                          std::span<const uint64_t> ids, bool reads_digests) {
  LoggedRows rows;
  LOCKSTEP_ASSIGN_OR_RETURN(rows.locations,
                            LocateRows(store, version, ids, ListUnsharedShards(version, other)));
  if (!reads_digests) return rows;
  LOCKSTEP_ASSIGN_OR_RETURN(rows.digests, ReadRowDigests(store, version, ids, rows.locations));
  return rows;
}

// Returns whether `row` has the old value `index` of `values` in `candidate`, and not in `active`.
// That is null if the active version has no comparable value.
bool RestoresOldValue(const RowDigests& candidate, const RowDigests* active, size_t row,
                      const UpsertLog::OldValues& values, int index) {
  const std::string& field = values.field();
  const size_t digest_size = GetDigestSize(field);
  const auto old_digest =
      std::string_view(values.digests()).substr(index * digest_size, digest_size);
  if (!IsVectorField(field)) {
    return candidate.HasDigest(row, field, old_digest) &&
           (active == nullptr || !active->HasDigest(row, field, old_digest));
  }
  // A later upsert may have moved the vector back towards the old one, or added it again near it.
  float radius = values.radii(index);
  if (active != nullptr) {
    radius = std::min(radius, ComputeOldVectorRadius(old_digest, active->GetDigest(row, field)));
  }
  return MeasureDistance(candidate.GetDigest(row, field), old_digest) < radius;
}

absl::Status CountLostChanges(store::Store& store, const UpsertLog& log,
                              const internal::Manifest& active, const internal::Manifest& candidate,
                              LostChanges& lost) {
  absl::flat_hash_map<uint64_t, uint32_t> rows_by_id;
  std::vector<uint64_t> ids;
  const auto add_ids = [&](const auto& logged_ids) {
    for (const uint64_t id : logged_ids) {
      if (rows_by_id.try_emplace(id, ids.size()).second) ids.push_back(id);
    }
  };
  for (const UpsertLog::OldValues& values : log.old_values()) add_ids(values.ids());
  const bool has_values = !ids.empty();
  add_ids(log.deleted_ids());
  add_ids(log.added_ids());
  LOCKSTEP_ASSIGN_OR_RETURN(const LoggedRows after,
                            ReadLoggedRows(store, candidate, active, ids, has_values));
  LOCKSTEP_ASSIGN_OR_RETURN(const LoggedRows before,
                            ReadLoggedRows(store, active, candidate, ids, has_values));

  // An item counts once per kind, and is lost once.
  std::vector<uint8_t> compared_kinds(ids.size());
  std::vector<bool> is_lost(ids.size());
  const auto count_change = [&](ChangeKind kind, uint32_t row, bool is_undone) {
    lost.compared_counts[kind] += (compared_kinds[row] >> kind & 1) ^ 1;
    compared_kinds[row] |= 1 << kind;
    if (!is_undone || is_lost[row]) return;
    is_lost[row] = true;
    ++lost.lost_counts[kind];
  };
  for (const uint64_t id : log.deleted_ids()) {
    const uint32_t row = rows_by_id.at(id);
    count_change(kDeleted, row, after.locations[row] && !before.locations[row]);
  }
  for (const uint64_t id : log.added_ids()) {
    const uint32_t row = rows_by_id.at(id);
    count_change(kAdded, row, !after.locations[row] && before.locations[row]);
  }
  for (const UpsertLog::OldValues& values : log.old_values()) {
    const bool is_comparable =
        !IsVectorField(values.field()) || active.space() == candidate.space();
    for (int index = 0; index < values.ids_size(); ++index) {
      const uint32_t row = rows_by_id.at(values.ids(index));
      if (!after.locations[row] || (is_lost[row] && !before.locations[row])) continue;
      const RowDigests* active_digests =
          is_comparable && before.locations[row] ? &before.digests : nullptr;
      count_change(kReplaced, row,
                   RestoresOldValue(after.digests, active_digests, row, values, index));
    }
  }
  return absl::OkStatus();
}

// Returns the changes of all `blobs`. The flag of a blob says whether to include its vectors.
absl::StatusOr<UpsertLog> ReadBatch(
    store::Store& store, std::span<const std::pair<internal::BlobReference, bool>> blobs) {
  std::vector<UpsertLog> logs(blobs.size());
  const auto read_blob = [&](size_t index) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(logs[index], ReadLog(store, blobs[index].first));
    for (UpsertLog::OldValues& values : *logs[index].mutable_old_values()) {
      if (IsVectorField(values.field()) && !blobs[index].second) values.Clear();
    }
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(RunOnThreads(blobs.size(), read_blob, kReadThreadCount));
  UpsertLog batch;
  for (UpsertLog& log : logs) batch.MergeFrom(std::exchange(log, {}));
  return batch;
}

}  // namespace

absl::StatusOr<internal::UpsertHistory> ExtendUpsertHistory(store::Store& store,
                                                            const internal::Manifest& base,
                                                            const internal::UpsertSummary& summary,
                                                            const UpsertChanges& changes) {
  internal::UpsertHistory history = base.upsert_history();
  if (changes.ids.empty()) return history;
  UpsertLog head;
  if (history.has_sample()) {
    LOCKSTEP_ASSIGN_OR_RETURN(head, ReadLog(store, history.sample()));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const RowDigests old_digests,
                            ReadRowDigests(store, base, changes.ids, changes.base_locations));
  UpsertLog references;
  references.mutable_parts()->Swap(head.mutable_parts());
  references.set_allocated_absent_ids(head.release_absent_ids());
  LOCKSTEP_RETURN_IF_ERROR(AddAbsentIds(store, changes, references));
  AddChanges(changes, old_digests, head);
  if (head.ByteSizeLong() > kMaxHeadBytes) {
    LOCKSTEP_ASSIGN_OR_RETURN(*references.add_parts(),
                              store::PutBlob(store, std::exchange(head, {}).SerializeAsString()));
  }
  head.MergeFrom(references);
  LOCKSTEP_ASSIGN_OR_RETURN(*history.mutable_sample(),
                            store::PutBlob(store, head.SerializeAsString()));
  history.set_upsert_count(history.upsert_count() + 1);
  history.set_added_count(history.added_count() + summary.added_count());
  history.set_replaced_count(history.replaced_count() + summary.replaced_count());
  history.set_deleted_count(history.deleted_count() + summary.deleted_count());
  return history;
}

absl::StatusOr<std::vector<internal::BlobReference>> ListLogBlobs(
    store::Store& store, const internal::BlobReference& log) {
  LOCKSTEP_ASSIGN_OR_RETURN(const UpsertLog head, ReadLog(store, log));
  std::vector<internal::BlobReference> blobs(head.parts().begin(), head.parts().end());
  if (head.has_absent_ids()) blobs.push_back(head.absent_ids());
  blobs.push_back(log);
  return blobs;
}

absl::Status CheckIncludesUpserts(store::Store& store,
                                  std::span<const internal::UpsertLogEntry> logs,
                                  const internal::Manifest& active,
                                  const internal::Manifest& candidate) {
  std::vector<std::vector<std::pair<internal::BlobReference, bool>>> batches;
  std::set<std::string> listed_digests;
  uint64_t batch_bytes = kMaxBatchBytes;
  for (const internal::UpsertLogEntry& log : logs) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto blobs, ListLogBlobs(store, log.blob()));
    for (const internal::BlobReference& blob : blobs | std::views::reverse) {
      if (!listed_digests.insert(blob.digest()).second) continue;
      if (batch_bytes >= kMaxBatchBytes) {
        batches.emplace_back();
        batch_bytes = 0;
      }
      batches.back().emplace_back(blob, log.space() == candidate.space());
      batch_bytes += blob.size_bytes();
    }
  }
  for (const auto& blobs : batches) {
    LOCKSTEP_ASSIGN_OR_RETURN(const UpsertLog batch, ReadBatch(store, blobs));
    LostChanges lost;
    LOCKSTEP_RETURN_IF_ERROR(CountLostChanges(store, batch, active, candidate, lost));
    if (std::ranges::max(lost.lost_counts) == 0) continue;
    const auto format_count = [&](ChangeKind kind) {
      return fmt::format("{} of {}", lost.lost_counts[kind], lost.compared_counts[kind]);
    };
    return absl::FailedPreconditionError(fmt::format(
        "version {} lacks changes that upserts made to the active version {} or its predecessors: "
        "of the changed items, "
        "{} deleted ones would return, {} added ones would be lost, and {} replaced ones would get "
        "an old value{}",
        candidate.name(), active.name(), format_count(kDeleted), format_count(kAdded),
        format_count(kReplaced), batches.size() > 1 ? ", in one part of the changes" : ""));
  }
  return absl::OkStatus();
}

std::string DescribeUpsertsSince(const internal::UpsertHistory& earlier,
                                 const internal::UpsertHistory& later) {
  if (later.upsert_count() <= earlier.upsert_count()) return "";
  const uint64_t upsert_count = later.upsert_count() - earlier.upsert_count();
  return fmt::format("{} upsert{} that added {}, replaced {} and deleted {} items", upsert_count,
                     upsert_count == 1 ? "" : "s", later.added_count() - earlier.added_count(),
                     later.replaced_count() - earlier.replaced_count(),
                     later.deleted_count() - earlier.deleted_count());
}

}  // namespace lockstep::manifest
