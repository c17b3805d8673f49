#include "builder/pending_items.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "builder/added_columns.h"
#include "builder/exported_items.h"
#include "builder/new_rows.h"
#include "builder/repeated_build.h"
#include "builder/row_difference.h"
#include "builder/source_versions.h"
#include "builder/tags/tag_corrections.h"
#include "builder/uncreated_items.h"
#include "change_log/change_values.h"
#include "change_log/compaction.h"
#include "change_log/omission_state.h"
#include "change_log/storage/log_garbage.h"
#include "change_log/vector_changes.h"
#include "cluster/cluster_hash.h"
#include "lockstep/internal/table.pb.h"
#include "version/id_list.h"
#include "version/manifest.h"

namespace lockstep::builder {
namespace {

using change_log::RemovesVector;
using change_log::UpdatesVector;
using Records = std::vector<internal::ChangeRecord>;
using ShardItems = std::vector<internal::PendingItems>;

// Bounds the memory for an export of another catalog, or of a small part of this one. Items that a
// write has deleted do not count.
constexpr size_t kMaxOmittedItemCount = 100'000;

// The list of PendingItems that has an item.
enum class ItemList : uint8_t { kNone, kPending, kOmitted, kUnverified };

auto& GetRecordList(internal::PendingItems& items, ItemList list) {
  if (list == ItemList::kPending) return *items.mutable_records();
  return list == ItemList::kOmitted ? *items.mutable_omitted_records()
                                    : *items.mutable_unverified_records();
}

// What an earlier version has of one item.
struct EarlierItem {
  uint64_t log_position = 0;
  // They create the item without a vector. Empty if it does not exist.
  Records records;
  // kNone for a row.
  ItemList list = ItemList::kNone;
  // PendingItems.build_epoch of its shard.
  uint64_t build_epoch = 0;
};
using EarlierItems = std::map<std::string, EarlierItem>;

absl::StatusOr<EarlierItems> ReadEarlierPendingItems(store::Store& store,
                                                     const internal::Manifest& earlier,
                                                     uint64_t cluster_hash) {
  EarlierItems items;
  for (const internal::SegmentReference& segment : earlier.segments()) {
    LOCKSTEP_ASSIGN_OR_RETURN(auto pending, ReadShardPendingItems(store, segment, cluster_hash));
    for (const ItemList list : {ItemList::kPending, ItemList::kOmitted, ItemList::kUnverified}) {
      for (internal::ChangeRecord& record : GetRecordList(pending, list)) {
        EarlierItem& item = items[change_log::GetChangeId(record.change())];
        item.list = list;
        item.build_epoch = pending.build_epoch();
        item.records.push_back(std::move(record));
      }
    }
  }
  return items;
}

// Adds the export positions and the rows of `ids` to `items`.
absl::Status ReadEarlierRows(store::Store& store, const internal::Manifest& earlier,
                             std::span<const std::string> ids, const AddedColumns& added_columns,
                             EarlierItems& items) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto exported, FindExportedItems(store, earlier, ids));
  for (const auto& [id, item] : exported) items[id].log_position = item.log_position;
  LOCKSTEP_ASSIGN_OR_RETURN(
      auto puts, ReadExportedFields(store, earlier, exported, added_columns.GetUnderivedFields()));
  for (auto& [id, put] : puts)
    *items[id].records.emplace_back().mutable_change()->mutable_put() = std::move(put);
  return absl::OkStatus();
}

// The items whose last put, creation or deletion is in the log.
struct WrittenIds {
  absl::flat_hash_set<std::string> created_ids;
  absl::flat_hash_set<std::string> deleted_ids;

  void RecordChange(const v1::Change& change) {
    if (!change.has_delete_() && !change_log::MayCreateItem(change)) return;
    const std::string& id = change_log::GetChangeId(change);
    (change.has_delete_() ? created_ids : deleted_ids).erase(id);
    (change.has_delete_() ? deleted_ids : created_ids).insert(id);
  }
};

// Finds the pending items of one version.
class PendingItemFinder {
 public:
  // `earlier` may be null. The arguments outlive this object. `may_lose_vectors` says that writes
  // may omit the space of `manifest`.
  PendingItemFinder(store::Store& store, const std::string& cluster_name, uint64_t cluster_hash,
                    const internal::Manifest& manifest, const internal::Manifest* earlier,
                    uint64_t truncated_position, bool may_lose_vectors)
      : store_(store),
        cluster_name_(cluster_name),
        cluster_hash_(cluster_hash),
        manifest_(manifest),
        earlier_(earlier),
        may_lose_vectors_(may_lose_vectors),
        has_same_space_(earlier != nullptr && earlier->space() == manifest.space()),
        added_columns_(manifest, earlier),
        start_position_(has_same_space_ && added_columns_.IsEmpty()
                            ? std::clamp(version::GetExportPosition(*earlier), truncated_position,
                                         version::GetExportPosition(manifest))
                            : truncated_position) {}

  // Returns the records by shard.
  absl::StatusOr<std::vector<internal::PendingItems>> FindItems() {
    EarlierItems earlier_items;
    if (earlier_ != nullptr) {
      LOCKSTEP_ASSIGN_OR_RETURN(earlier_items,
                                ReadEarlierPendingItems(store_, *earlier_, cluster_hash_));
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
      LOCKSTEP_RETURN_IF_ERROR(
          ReadEarlierRows(store_, *earlier_, ids, added_columns_, earlier_items));
    LOCKSTEP_ASSIGN_OR_RETURN(auto changes, ReadChanges(ids));
    for (const auto& [id, item] : omitted) {
      EarlierItem& folded = earlier_items[id];
      const ItemList list = FoldChanges(changes[id], item.log_position, folded);
      const bool may_return =
          may_lose_vectors_ && change_log::FitsIdType(id, manifest_.columns().id_type());
      if (list == ItemList::kNone || (list != ItemList::kPending && !may_return)) continue;
      for (internal::ChangeRecord& record : folded.records)
        *GetRecordList(shards[item.shard], list).Add() = std::move(record);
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
    WrittenIds written;
    LOCKSTEP_RETURN_IF_ERROR(ReplayLog([&](uint64_t position, int64_t, const v1::Change& change) {
      if (RemovesVector(change, manifest_.space()) ||
          (position > export_position && UpdatesVector(change, manifest_.space()))) {
        ids.insert(change_log::GetChangeId(change));
      }
      if (may_lose_vectors_) written.RecordChange(change);
      return absl::OkStatus();
    }));
    if (may_lose_vectors_) {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto omitted_ids, ListOmittedIds(written));
      ids.insert(omitted_ids.begin(), omitted_ids.end());
    }
    return std::vector(ids.begin(), ids.end());
  }

  // Returns the items that `manifest_` omits although no write has deleted them.
  absl::StatusOr<std::vector<std::string>> ListOmittedIds(const WrittenIds& written) const {
    std::vector<std::string> ids(written.created_ids.begin(), written.created_ids.end());
    if (earlier_ != nullptr) {
      LOCKSTEP_ASSIGN_OR_RETURN(const ShardRowIds rows,
                                ListRowsNotIn(store_, *earlier_, manifest_));
      if (const auto count = std::ranges::distance(rows | std::views::join);
          std::cmp_greater(count, kMaxOmittedItemCount + written.deleted_ids.size())) {
        return SkipOmittedIds();
      }
      LOCKSTEP_ASSIGN_OR_RETURN(auto row_ids, FormatRowIds(store_, *earlier_, rows));
      for (std::string& id : row_ids) {
        if (!written.deleted_ids.contains(id) && !written.created_ids.contains(id))
          ids.push_back(std::move(id));
      }
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const auto items, FindExportedItems(store_, manifest_, ids));
    ids.clear();
    for (const auto& [id, item] : items) {
      if (!item.row_id) ids.push_back(id);
    }
    return ids.size() > kMaxOmittedItemCount + written.created_ids.size() ? SkipOmittedIds() : ids;
  }

  std::vector<std::string> SkipOmittedIds() const {
    spdlog::warn(
        "the export omits over {} items that no write has deleted; they stay absent even if a "
        "later write shows that they only lacked a vector in space {:?}",
        kMaxOmittedItemCount, manifest_.space());
    return {};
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

  // Returns whether the earlier version serves `item` or lists it as missing, given `changes`.
  bool IsPresent(const EarlierItem& item, const Records& changes) const {
    if (item.list == ItemList::kNone || item.list == ItemList::kPending) return true;
    using change_log::OmissionState;
    auto state =
        item.list == ItemList::kOmitted ? OmissionState::kOmitted : OmissionState::kUnverified;
    for (const internal::ChangeRecord& record : changes) {
      if (record.position() > item.log_position)
        state = AdvanceOmissionState(state, record.change(), earlier_->space(), item.build_epoch);
    }
    return state == OmissionState::kExplained;
  }

  // Makes `item.records` create the item as it was at `export_position`. Returns kNone unless it
  // existed then, and kPending if it may have lacked its vector when the export read it, at any
  // time since.
  ItemList FoldChanges(const Records& changes, uint64_t export_position, EarlierItem& item) const {
    if (!IsPresent(item, changes)) item = {.log_position = item.log_position};
    bool exists = !item.records.empty();
    bool lacks_vector = item.list != ItemList::kNone;
    // A row of another space or of a newer export does not show the vector at `export_position`.
    const bool is_baseline = has_same_space_ && item.log_position <= export_position;
    bool is_vector_known = is_baseline;
    int64_t missing_time_ms = exists ? item.records.front().time_ms() : 0;
    for (const internal::ChangeRecord& record : changes) {
      const v1::Change& change = record.change();
      if (record.position() > export_position) {
        // A checkpoint of an earlier release keeps only the last update of the vectors, which may
        // hide one that removed the vector. A kept item takes its vector from these later changes.
        const bool may_hide_removal =
            !change.update().vectors().empty() && record.position() <= first_exact_position_;
        if (may_hide_removal ||
            change_log::ExplainsOmission(change, manifest_.space(), is_vector_known)) {
          lacks_vector = true;
          missing_time_ms = record.time_ms();
        }
        continue;
      }
      const bool is_exported = record.position() <= item.log_position;
      if (is_exported && exists && item.list == ItemList::kNone && !added_columns_.IsEmpty())
        *item.records.emplace_back().mutable_change() = added_columns_.SelectFields(change);
      if (is_exported && is_baseline) continue;
      if (change.add_vector().vector().space() == manifest_.space()) {
        lacks_vector = false;
        is_vector_known = true;
      }
      if (!change_log::GetReplacingVectors(change).empty()) {
        lacks_vector = RemovesVector(change, manifest_.space());
        is_vector_known = true;
        missing_time_ms = record.time_ms();
      }
      if (is_exported) continue;
      exists = change_log::MayCreateItem(change) || (exists && !change.has_delete_());
      // A node may apply the records to an item that a later change has created.
      if (!exists && change.has_update()) continue;
      if (!change.has_add_vector()) item.records.push_back(record);
      if (auto tagging = added_columns_.SelectVectorTags(change))
        *item.records.emplace_back().mutable_change() = *std::move(tagging);
    }
    if (!exists) return ItemList::kNone;
    for (internal::ChangeRecord& record : item.records) {
      v1::Change& change = *record.mutable_change();
      if (change.has_put()) change.mutable_put()->clear_vectors();
      if (change.has_update()) change.mutable_update()->clear_vectors();
      record.set_time_ms(missing_time_ms);
    }
    change_log::CompactRecords(item.records);
    if (lacks_vector) return ItemList::kPending;
    return is_vector_known ? ItemList::kOmitted : ItemList::kUnverified;
  }

  store::Store& store_;
  const std::string& cluster_name_;
  const uint64_t cluster_hash_;
  const internal::Manifest& manifest_;
  const internal::Manifest* const earlier_;
  const bool may_lose_vectors_;
  // The rows of `earlier_` then had their vectors at their export, whatever the log has before it.
  const bool has_same_space_;
  const AddedColumns added_columns_;
  const uint64_t start_position_;
  uint64_t first_exact_position_ = 0;
};

// Returns whether a write may give vectors only in another space than `space`, now or once a staged
// version is active.
bool MayLoseVectors(const internal::RoutingTable& table, const std::string& space) {
  const auto has_other_space = [&](const auto& version) { return version.space() != space; };
  return std::ranges::any_of(table.active_versions(), has_other_space) ||
         std::ranges::any_of(table.staged_versions(), has_other_space);
}

absl::StatusOr<ShardItems> FindPendingItems(store::Store& store, const std::string& cluster_name,
                                            const internal::LogState& log,
                                            const internal::RoutingTable& table,
                                            const internal::Manifest* base,
                                            const internal::Manifest& manifest) {
  const uint64_t truncated_position = log.history().truncated_position();
  const auto find_items = [&](const internal::Manifest* earlier) -> absl::StatusOr<ShardItems> {
    ShardItems shards(manifest.segments_size());
    if (log.spaces().size() > log.spaces().count(manifest.space())) {
      PendingItemFinder finder(store, cluster_name, cluster::HashClusterIdentity(table), manifest,
                               earlier, truncated_position,
                               MayLoseVectors(table, manifest.space()));
      LOCKSTEP_ASSIGN_OR_RETURN(shards, finder.FindItems());
    }
    if (earlier != nullptr)
      LOCKSTEP_RETURN_IF_ERROR(SetAddedColumnTags(store, cluster_name, *earlier, manifest, shards));
    return shards;
  };
  if (base != nullptr && version::GetExportPosition(*base) >= truncated_position)
    return find_items(base);
  for (const internal::VersionEntry* source : RankSourceVersions(log, table, manifest)) {
    const auto earlier = version::ReadManifestBlob(store, source->manifest());
    auto shards = earlier.ok() ? find_items(&*earlier) : earlier.status();
    if (!absl::IsDataLoss(shards.status())) return shards;
    // This build may be what replaces a version that the store has lost.
    spdlog::warn("version {} cannot supply the items without a vector in space {:?}: {}",
                 source->name(), manifest.space(), shards.status());
  }
  return find_items(nullptr);
}

absl::Status AddCreatedRows(store::Store& store, const std::string& cluster_name,
                            const internal::LogState& log, const internal::RoutingTable& table,
                            const internal::Manifest& manifest, ShardItems& shards) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto ids,
                            FindUncreatedIds(store, cluster_name, log, table, manifest));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto rows, FindNewRowIds(store, cluster_name, table, manifest));
  for (size_t shard = 0; shard < shards.size(); ++shard) {
    shards[shard].mutable_uncreated_ids()->Add(ids[shard].begin(), ids[shard].end());
    shards[shard].mutable_new_row_ids()->Add(rows[shard].begin(), rows[shard].end());
    if (!rows[shard].empty()) shards[shard].set_build_epoch(table.epoch());
  }
  return absl::OkStatus();
}

// An export without a negative id must not make the writes of such ids invalid. Both integer types
// store an id below 2^63 alike.
absl::Status KeepSignedIds(store::Store& store, const internal::LogState& log,
                           internal::Manifest& manifest) {
  const auto has_signed_ids = [](const auto& version) {
    return version.columns().id_type() == v1::ID_TYPE_SIGNED;
  };
  if (manifest.columns().id_type() != v1::ID_TYPE_UNSIGNED ||
      std::ranges::none_of(log.schema().active_versions(), has_signed_ids)) {
    return absl::OkStatus();
  }
  for (const internal::SegmentReference& segment : manifest.segments()) {
    LOCKSTEP_ASSIGN_OR_RETURN(const auto ids, version::ReadSegmentIds(store, segment));
    if (!ids.empty() && !std::in_range<int64_t>(ids.back())) return absl::OkStatus();
  }
  manifest.mutable_columns()->set_id_type(v1::ID_TYPE_SIGNED);
  return absl::OkStatus();
}

absl::StatusOr<ShardItems> FindShardItems(store::Store& store, const std::string& cluster_name,
                                          const internal::LogState& log,
                                          internal::RoutingTable table,
                                          const internal::Manifest* base,
                                          const internal::Manifest& manifest) {
  RevertActivation(manifest.name(), table);
  auto shards = FindPendingItems(store, cluster_name, log, table, base, manifest);
  LOCKSTEP_RETURN_IF_ERROR(
      AddContext(shards.status(), "cannot find the items whose vectors are missing"));
  for (internal::PendingItems& items : *shards) {
    if (!items.omitted_records().empty()) items.set_build_epoch(table.epoch());
  }
  SetOrdinaryTagFields(log, manifest, *shards);
  // The versions after it do not show which of its rows were new.
  const bool was_replaced = std::ranges::any_of(
      table.controller().rollback_targets(),
      [&](const auto& target) { return target.version().name() == manifest.name(); });
  if (log.change_position() == 0 || was_replaced) return shards;
  const absl::Status status = AddCreatedRows(store, cluster_name, log, table, manifest, *shards);
  if (absl::IsDataLoss(status)) {
    spdlog::warn("all updates after the export position apply to its rows: {}", status);
  } else if (!status.ok()) {
    return AddContext(status, "cannot find the items that were created during the export");
  }
  return shards;
}

}  // namespace

absl::Status SetPendingItems(store::Store& store, const std::string& cluster_name,
                             const internal::Manifest* base, internal::Manifest& manifest) {
  // The version then names no cluster, and its build needs none.
  const bool is_at_log_start = manifest.log_cluster_id().empty();
  if (is_at_log_start && !manifest.has_log_position()) return absl::OkStatus();
  LOCKSTEP_ASSIGN_OR_RETURN(const bool is_repeated, CopyPublishedLogBlobs(store, manifest));
  if (is_repeated) return absl::OkStatus();
  const absl::StatusOr<internal::LogState> log = change_log::ReadLogState(store, cluster_name);
  if (is_at_log_start && (absl::IsDataLoss(log.status()) || (log.ok() && log->table().empty())))
    return absl::OkStatus();
  LOCKSTEP_RETURN_IF_ERROR(log.status());
  if (!is_at_log_start && log->history().cluster_id() != manifest.log_cluster_id()) {
    return absl::FailedPreconditionError(fmt::format(
        "the version has log positions of cluster {}, but --cluster-name {:?} has another log; "
        "pass the name of that cluster",
        manifest.log_cluster_id(), cluster_name));
  }
  // Rollouts refuse a version whose position the log does not reach back to.
  if (version::GetExportPosition(manifest) < log->history().truncated_position())
    return absl::OkStatus();
  if (base == nullptr) LOCKSTEP_RETURN_IF_ERROR(KeepSignedIds(store, *log, manifest));
  internal::RoutingTable table;
  if (!table.ParseFromString(log->table()))
    return absl::DataLossError("the log's table is corrupt");
  LOCKSTEP_ASSIGN_OR_RETURN(ShardItems shards,
                            FindShardItems(store, cluster_name, *log, table, base, manifest));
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
    if (is_at_log_start) shards[shard].set_cluster_hash(cluster::HashClusterIdentity(table));
    // Another cluster would lose these items without an error.
    if (!shards[shard].records().empty()) manifest.set_log_cluster_id(log->history().cluster_id());
    LOCKSTEP_ASSIGN_OR_RETURN(*segment.mutable_pending_items(),
                              store::PutBlob(store, shards[shard].SerializeAsString()));
  }
  return absl::OkStatus();
}

}  // namespace lockstep::builder
