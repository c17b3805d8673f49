#include "migration/upsert_history.h"

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "migration/legacy_shard.h"
#include "migration/legacy_store.h"
#include "migration/migration_check.h"
#include "migration/old_values.h"
#include "version/column_schema.h"
#include "version/manifest.h"

namespace lockstep::migration {
namespace {

using OldValues = legacy::UpsertLog::OldValues;
// By the id in the segments.
using Items = std::map<uint64_t, ItemDigests>;

constexpr std::string_view kLastVectorField = "last vector";

// The history has only the latest activations, so it covers only the versions published since.
absl::StatusOr<bool> WasNeverActive(store::Store& store, const legacy::RoutingTable& table,
                                    const legacy::Manifest& version) {
  const auto& history = table.controller().history();
  if (history.empty() ||
      std::ranges::count(history, version.name(), &legacy::Activation::version) > 0) {
    return false;
  }
  const legacy::Activation& oldest =
      *std::ranges::min_element(history, {}, &legacy::Activation::epoch);
  if (oldest.epoch() == 1) return true;
  LOCKSTEP_ASSIGN_OR_RETURN(const store::ObjectInfo object,
                            store.GetObjectInfo(fmt::format("{}{}.json", kLegacyVersionPrefix,
                                                            version::EscapeName(version.name()))));
  return object.modification_time.time_since_epoch() > std::chrono::milliseconds(oldest.time_ms());
}

// Merges the log `blob` and its parts into `changes`. Fails with DATA_LOSS.
absl::Status MergeUpsertLog(store::Store& store, const internal::BlobReference& blob, bool is_part,
                            legacy::UpsertLog& changes) {
  LOCKSTEP_ASSIGN_OR_RETURN(const PageBuffer bytes, ReadLegacyBlob(store, blob));
  legacy::UpsertLog log;
  // The head of release 0.2.0 has a sample, without parts or kLastVectorField.
  if (!log.ParseFromString(std::string(bytes.GetStringView())) || !log.sampled_changes().empty() ||
      (!is_part && log.parts().empty() &&
       std::ranges::count(log.old_values(), kLastVectorField, &OldValues::field) == 0)) {
    return absl::DataLossError(fmt::format("blob {} is no complete upsert log", blob.digest()));
  }
  changes.MergeFrom(log);
  for (const internal::BlobReference& part : log.parts())
    LOCKSTEP_RETURN_IF_ERROR(MergeUpsertLog(store, part, /*is_part=*/true, changes));
  return log.has_absent_ids() ? MergeUpsertLog(store, log.absent_ids(), /*is_part=*/true, changes)
                              : absl::OkStatus();
}

absl::StatusOr<Items> ReadItems(store::Store& store, const legacy::Manifest& version,
                                const std::set<uint64_t>& ids) {
  Items items;
  for (const legacy::Shard& shard : version.segments()) {
    LOCKSTEP_ASSIGN_OR_RETURN(std::vector<ShardLayer> layers, ReadShardLayers(store, shard));
    for (ShardLayer& layer : layers) {
      const index::Segment& segment = *layer.content.segment;
      std::vector<uint32_t>& rows = layer.live_rows;
      std::erase_if(rows, [&](uint32_t row) { return !ids.contains(segment.GetIds()[row]); });
      const builder::RowMetadata metadata = builder::SelectRows(segment, rows);
      for (size_t index = 0; index < rows.size(); ++index) {
        items[metadata.ids[index]] =
            ComputeItemDigests(metadata, index, segment.GetVector(rows[index]));
      }
    }
  }
  return items;
}

// `changes` may have been reversed by later upserts, whose result is `active`.
bool UndoesChanges(const legacy::UpsertLog& changes, const Items& active, const Items& candidate) {
  const auto is_restored = [&](uint64_t id) {
    return candidate.contains(id) && !active.contains(id);
  };
  const auto is_dropped = [&](uint64_t id) {
    return active.contains(id) && !candidate.contains(id);
  };
  if (std::ranges::any_of(changes.deleted_ids(), is_restored) ||
      std::ranges::any_of(changes.added_ids(), is_dropped)) {
    return true;
  }
  for (const OldValues& values : changes.old_values()) {
    // The field "tag fields" has the changes of "tags" too.
    if (values.field() == kLastVectorField || values.field() == "tags") continue;
    if (!IsComparable(values)) return true;
    for (int index = 0; index < values.ids_size(); ++index) {
      const auto has_old_value = [&](const Items& items) {
        const auto item = items.find(values.ids(index));
        return item != items.end() && HasOldValue(item->second, values, index);
      };
      if (has_old_value(candidate) && !has_old_value(active)) return true;
    }
  }
  return false;
}

absl::StatusOr<bool> KeepsUpserts(store::Store& store, const legacy::RoutingTable& table,
                                  const legacy::Manifest& version) {
  LOCKSTEP_ASSIGN_OR_RETURN(const legacy::Manifest active,
                            ReadLegacyManifest(store, table.active().manifest()));
  if (version.columns().id_type() != active.columns().id_type()) return false;
  legacy::UpsertLog changes;
  for (const legacy::UpsertLogEntry& entry : table.controller().earlier_upsert_logs())
    LOCKSTEP_RETURN_IF_ERROR(MergeUpsertLog(store, entry.blob(), /*is_part=*/false, changes));
  if (active.has_upsert_history()) {
    LOCKSTEP_RETURN_IF_ERROR(
        MergeUpsertLog(store, active.upsert_history().sample(), /*is_part=*/false, changes));
  }
  std::set<uint64_t> ids(changes.added_ids().begin(), changes.added_ids().end());
  ids.insert(changes.deleted_ids().begin(), changes.deleted_ids().end());
  for (const OldValues& values : changes.old_values())
    ids.insert(values.ids().begin(), values.ids().end());
  LOCKSTEP_ASSIGN_OR_RETURN(const Items active_items, ReadItems(store, active, ids));
  LOCKSTEP_ASSIGN_OR_RETURN(const Items items, ReadItems(store, version, ids));
  return !UndoesChanges(changes, active_items, items);
}

}  // namespace

absl::StatusOr<bool> IsNewerThanUpserts(store::Store& store, const legacy::RoutingTable& table,
                                        const legacy::Manifest& version) {
  absl::StatusOr<bool> is_newer = WasNeverActive(store, table, version);
  if (is_newer.value_or(false)) is_newer = KeepsUpserts(store, table, version);
  if (absl::IsDataLoss(is_newer.status()) || absl::IsNotFound(is_newer.status())) return false;
  return is_newer;
}

}  // namespace lockstep::migration
