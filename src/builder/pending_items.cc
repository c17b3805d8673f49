#include "builder/pending_items.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "builder/exported_items.h"
#include "builder/uncreated_items.h"
#include "change_log/change_values.h"
#include "change_log/compaction.h"
#include "change_log/storage/log_garbage.h"
#include "lockstep/internal/table.pb.h"
#include "version/manifest.h"

namespace lockstep::builder {
namespace {

using Records = std::vector<internal::ChangeRecord>;

// What an earlier version has of one item.
struct EarlierItem {
  uint64_t log_position = 0;
  // They create the item without a vector. Empty if it does not exist.
  Records records;
  // It is one of that version's pending items, and not a row.
  bool is_pending = false;
};
using EarlierItems = std::map<std::string, EarlierItem>;

const auto& GetVectors(const v1::Change& change) {
  return change.has_put() ? change.put().vectors() : change.update().vectors();
}

bool RemovesVector(const v1::Change& change, const std::string& space) {
  const auto& vectors = GetVectors(change);
  return !vectors.empty() && std::ranges::count(vectors, space, &v1::ItemVector::space) == 0;
}

// Returns whether `change` sets or removes the vector in `space` of an item that exists, and keeps
// the item's other fields.
bool UpdatesVector(const v1::Change& change, const std::string& space) {
  return !change.update().vectors().empty() || change.add_vector().vector().space() == space;
}

bool HasSameItems(const internal::SegmentReference& left, const internal::SegmentReference& right) {
  return left.blob().digest() == right.blob().digest() &&
         left.log_position() == right.log_position() &&
         left.absent_log_position() == right.absent_log_position() &&
         left.id_overrides().digest() == right.id_overrides().digest();
}

// Returns the version, among the active and previous ones, that knows most about the vectors of
// `space` at `position`: one with an export up to `position`, then one of that space, and then the
// one with the newest export.
absl::StatusOr<std::optional<internal::Manifest>> ReadEarlierVersion(
    store::Store& store, const internal::LogState& log, const internal::RoutingTable& table,
    const std::string& space, uint64_t position) {
  std::vector<const internal::VersionEntry*> versions;
  for (const auto* list : {&table.active_versions(), &table.previous_versions()}) {
    for (const internal::VersionEntry& version : *list) versions.push_back(&version);
  }
  std::erase_if(versions, [&](const internal::VersionEntry* version) {
    return version->export_log_position() < log.history().truncated_position();
  });
  if (versions.empty()) return std::nullopt;
  const auto get_rank = [&](const internal::VersionEntry* version) {
    return std::tuple(version->export_log_position() <= position, version->space() == space,
                      version->export_log_position());
  };
  return version::ReadManifestBlob(store, std::ranges::max(versions, {}, get_rank)->manifest());
}

absl::StatusOr<EarlierItems> ReadEarlierPendingItems(store::Store& store,
                                                     const internal::Manifest& earlier) {
  LOCKSTEP_ASSIGN_OR_RETURN(internal::PendingItems pending, ReadPendingItems(store, earlier));
  EarlierItems items;
  for (internal::ChangeRecord& record : *pending.mutable_records()) {
    EarlierItem& item = items[change_log::GetChangeId(record.change())];
    item.is_pending = true;
    item.records.push_back(std::move(record));
  }
  return items;
}

// Adds the export positions and the rows of `ids` to `items`.
absl::Status ReadEarlierRows(store::Store& store, const internal::Manifest& earlier,
                             std::span<const std::string> ids, EarlierItems& items) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto exported, FindExportedItems(store, earlier, ids));
  for (const auto& [id, item] : exported) items[id].log_position = item.log_position;
  LOCKSTEP_ASSIGN_OR_RETURN(auto puts, ReadExportedFields(store, earlier, exported));
  for (auto& [id, put] : puts)
    *items[id].records.emplace_back().mutable_change()->mutable_put() = std::move(put);
  return absl::OkStatus();
}

// Finds the pending items of one version.
class PendingItemFinder {
 public:
  // `earlier` may be null. The arguments outlive this object.
  PendingItemFinder(store::Store& store, const std::string& cluster_name,
                    const internal::Manifest& manifest, const internal::Manifest* earlier,
                    uint64_t truncated_position)
      : store_(store),
        cluster_name_(cluster_name),
        manifest_(manifest),
        earlier_(earlier),
        has_same_space_(earlier != nullptr && earlier->space() == manifest.space()),
        start_position_(has_same_space_
                            ? std::clamp(version::GetExportPosition(*earlier), truncated_position,
                                         version::GetExportPosition(manifest))
                            : truncated_position) {}

  // Returns the records by shard.
  absl::StatusOr<std::vector<internal::PendingItems>> FindItems() {
    EarlierItems earlier_items;
    if (earlier_ != nullptr) {
      LOCKSTEP_ASSIGN_OR_RETURN(earlier_items, ReadEarlierPendingItems(store_, *earlier_));
    }
    LOCKSTEP_ASSIGN_OR_RETURN(std::vector<std::string> ids, ListCandidates(earlier_items));
    LOCKSTEP_ASSIGN_OR_RETURN(auto omitted, FindExportedItems(store_, manifest_, ids));
    std::erase_if(omitted, [](const auto& entry) { return entry.second.row_id.has_value(); });
    // A rollout refuses the version if it has a pending item whose id does not fit.
    for (const std::string& id : ids) {
      if (change_log::FitsIdType(id, manifest_.columns().id_type())) continue;
      omitted[id].log_position = version::GetExportPosition(manifest_);
    }
    std::erase_if(ids, [&](const std::string& id) { return !omitted.contains(id); });
    std::vector<internal::PendingItems> shards(manifest_.segments_size());
    if (ids.empty()) return shards;
    if (earlier_ != nullptr)
      LOCKSTEP_RETURN_IF_ERROR(ReadEarlierRows(store_, *earlier_, ids, earlier_items));
    LOCKSTEP_ASSIGN_OR_RETURN(auto changes, ReadChanges(ids));
    for (const auto& [id, item] : omitted) {
      for (auto& record : FoldChanges(std::move(earlier_items[id]), changes[id], item.log_position))
        *shards[item.shard].add_records() = std::move(record);
    }
    return shards;
  }

 private:
  absl::Status ReplayLog(const change_log::ChangeVisitor& visitor) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const change_log::ReplayResult result,
        change_log::ReplayStoredChanges(store_, cluster_name_, start_position_, visitor));
    first_exact_position_ = result.first_exact_position;
    return absl::OkStatus();
  }

  // Returns a superset of the ids for which FoldChanges has a result, ascending.
  absl::StatusOr<std::vector<std::string>> ListCandidates(const EarlierItems& pending_items) {
    const uint64_t export_position = version::GetExportPosition(manifest_);
    std::set<std::string> ids;
    for (const auto& [id, item] : pending_items) ids.insert(id);
    LOCKSTEP_RETURN_IF_ERROR(ReplayLog([&](uint64_t position, int64_t, const v1::Change& change) {
      if (RemovesVector(change, manifest_.space()) ||
          (position > export_position && UpdatesVector(change, manifest_.space()))) {
        ids.insert(change_log::GetChangeId(change));
      }
      return absl::OkStatus();
    }));
    return std::vector(ids.begin(), ids.end());
  }

  // `ids` is ascending.
  absl::StatusOr<std::map<std::string, Records>> ReadChanges(std::span<const std::string> ids) {
    std::map<std::string, Records> changes;
    const auto add_record = [&](uint64_t position, int64_t time_ms, const v1::Change& change) {
      if (const std::string& id = change_log::GetChangeId(change);
          std::ranges::binary_search(ids, id)) {
        internal::ChangeRecord& record = changes[id].emplace_back();
        record.set_position(position);
        record.set_time_ms(time_ms);
        *record.mutable_change() = change;
      }
      return absl::OkStatus();
    };
    LOCKSTEP_RETURN_IF_ERROR(ReplayLog(add_record));
    return changes;
  }

  // Returns the records that create the item as it was at `export_position`, or none unless it
  // existed then and may have lacked its vector when the export read it, at any time since.
  Records FoldChanges(EarlierItem item, const Records& changes, uint64_t export_position) const {
    bool exists = !item.records.empty();
    bool lacks_vector = item.is_pending;
    // A row of another space or of a newer export does not show the vector at `export_position`.
    const bool is_baseline = has_same_space_ && item.log_position <= export_position;
    bool is_vector_known = is_baseline;
    int64_t missing_time_ms = exists ? item.records.front().time_ms() : 0;
    for (const internal::ChangeRecord& record : changes) {
      const v1::Change& change = record.change();
      if (record.position() > export_position) {
        // A checkpoint keeps only the last update of the vectors, which may hide one that removed
        // the vector. A kept item takes its vector from these later changes.
        const bool may_hide_removal =
            !change.update().vectors().empty() && record.position() <= first_exact_position_;
        if (UpdatesVector(change, manifest_.space()) &&
            (!is_vector_known || may_hide_removal || RemovesVector(change, manifest_.space()))) {
          lacks_vector = true;
          missing_time_ms = record.time_ms();
        }
        continue;
      }
      const bool is_exported = record.position() <= item.log_position;
      if (is_exported && is_baseline) continue;
      if (change.add_vector().vector().space() == manifest_.space()) {
        lacks_vector = false;
        is_vector_known = true;
      }
      if (!GetVectors(change).empty()) {
        lacks_vector = RemovesVector(change, manifest_.space());
        is_vector_known = true;
        missing_time_ms = record.time_ms();
      }
      if (is_exported || change.has_add_vector()) continue;
      exists = change.has_put() || change.update().create_if_absent() ||
               (exists && !change.has_delete_());
      item.records.push_back(record);
    }
    if (!exists || !lacks_vector) return {};
    for (internal::ChangeRecord& record : item.records) {
      v1::Change& change = *record.mutable_change();
      if (change.has_put()) change.mutable_put()->clear_vectors();
      if (change.has_update()) change.mutable_update()->clear_vectors();
      record.set_time_ms(missing_time_ms);
    }
    change_log::CompactRecords(item.records);
    return std::move(item.records);
  }

  store::Store& store_;
  const std::string& cluster_name_;
  const internal::Manifest& manifest_;
  const internal::Manifest* const earlier_;
  // The rows of `earlier_` then had their vectors at their export, whatever the log has before it.
  const bool has_same_space_;
  const uint64_t start_position_;
  uint64_t first_exact_position_ = 0;
};

absl::StatusOr<std::vector<internal::PendingItems>> FindPendingItems(
    store::Store& store, const std::string& cluster_name, const internal::LogState& log,
    const internal::RoutingTable& table, const internal::Manifest* base,
    const internal::Manifest& manifest) {
  if (log.spaces().size() == log.spaces().count(manifest.space()))
    return std::vector<internal::PendingItems>(manifest.segments_size());
  const uint64_t truncated_position = log.history().truncated_position();
  const auto find_items = [&](const internal::Manifest* earlier) {
    return PendingItemFinder(store, cluster_name, manifest, earlier, truncated_position)
        .FindItems();
  };
  if (base != nullptr && version::GetExportPosition(*base) >= truncated_position)
    return find_items(base);
  const auto earlier =
      ReadEarlierVersion(store, log, table, manifest.space(), version::GetExportPosition(manifest));
  auto shards = earlier.ok() ? find_items(*earlier ? &**earlier : nullptr) : earlier.status();
  if (!absl::IsDataLoss(shards.status())) return shards;
  // This build may be what replaces a version that the store has lost.
  spdlog::warn("items without a vector in space {:?} are taken from the log alone: {}",
               manifest.space(), shards.status());
  return find_items(nullptr);
}

absl::Status AddUncreatedIds(store::Store& store, const std::string& cluster_name,
                             const internal::RoutingTable& table,
                             const internal::Manifest& manifest,
                             std::vector<internal::PendingItems>& shards) {
  const auto ids = FindUncreatedIds(store, cluster_name, table, manifest);
  if (absl::IsDataLoss(ids.status())) {
    spdlog::warn("all updates after the export position apply to its rows: {}", ids.status());
    return absl::OkStatus();
  }
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(ids.status(), "cannot find the items that were created during the export"));
  for (size_t shard = 0; shard < shards.size(); ++shard)
    shards[shard].mutable_uncreated_ids()->Add((*ids)[shard].begin(), (*ids)[shard].end());
  return absl::OkStatus();
}

}  // namespace

absl::Status SetPendingItems(store::Store& store, const std::string& cluster_name,
                             const internal::Manifest* base, internal::Manifest& manifest) {
  if (manifest.log_cluster_id().empty()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const internal::LogState log,
                            change_log::ReadLogState(store, cluster_name));
  // Rollouts refuse a version whose position the log does not reach back to.
  if (log.history().cluster_id() != manifest.log_cluster_id() ||
      version::GetExportPosition(manifest) < log.history().truncated_position()) {
    return absl::OkStatus();
  }
  internal::RoutingTable table;
  if (!table.ParseFromString(log.table())) return absl::DataLossError("the log's table is corrupt");
  auto found = FindPendingItems(store, cluster_name, log, table, base, manifest);
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(found.status(), "cannot find the items whose vectors are missing"));
  std::vector<internal::PendingItems>& shards = *found;
  LOCKSTEP_RETURN_IF_ERROR(AddUncreatedIds(store, cluster_name, table, manifest, shards));
  for (int shard = 0; shard < manifest.segments_size(); ++shard) {
    internal::SegmentReference& segment = *manifest.mutable_segments(shard);
    // Nodes then share the shard's changes between the refresh and its base.
    if (base != nullptr && HasSameItems(segment, base->segments(shard))) {
      if (base->segments(shard).has_pending_items())
        *segment.mutable_pending_items() = base->segments(shard).pending_items();
      continue;
    }
    segment.clear_pending_items();
    if (shards[shard].ByteSizeLong() == 0) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(*segment.mutable_pending_items(),
                              store::PutBlob(store, shards[shard].SerializeAsString()));
  }
  return absl::OkStatus();
}

}  // namespace lockstep::builder
