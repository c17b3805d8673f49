#include "migration/upsert_converter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "builder/segment/row_metadata.h"
#include "change_log/change_values.h"
#include "migration/legacy_shard.h"
#include "migration/legacy_store.h"
#include "version/column_schema.h"

namespace lockstep::migration {
namespace {

constexpr uint64_t kMaxEntryBytes = 8 << 20;
// Values of UpsertLog.OldValues.field. Release 0.2.0 has no kLastVectorField.
constexpr std::string_view kLastVectorField = "last vector";
constexpr std::string_view kAttributeFieldPrefix = "attribute ";

// What has changed in the items with one id, or with one hash of their string ids.
struct ChangedFields {
  bool has_all = false;
  // The vectors of other spaces describe earlier content.
  bool has_new_vector = false;
  // The log has a vector of the item, which may not be the latest.
  bool has_logged_vector = false;
  bool has_tags = false;
  std::set<std::string> attributes;
  // As in a change. Those that a version lacks are deleted.
  std::set<std::string> ids;
};

void SetAttribute(const index::Attribute& attribute, size_t row, v1::UpdateItem& update) {
  const std::string_view bytes = attribute.values.GetValue(row);
  if (bytes.empty()) return update.add_clear_attributes(attribute.name);
  (*update.mutable_attributes())[attribute.name] = change_log::DecodeValue(bytes, attribute.type);
}

class UpsertConverter {
 public:
  UpsertConverter(store::Store& store, v1::IdType id_type, const ChangeSink& sink)
      : store_(store), id_type_(id_type), sink_(sink) {}

  void AddLoggedChange(const v1::Change& change) {
    // Each run repeats them, because a checkpoint keeps only the last deletion of the empty id.
    for (const uint64_t hash : change.deleted_id_hashes()) items_[hash].has_all = true;
    if (!change.deleted_id_hashes().empty()) return;
    const std::string& id = change_log::GetChangeId(change);
    const std::optional<uint64_t> key = change_log::ConvertId(id, id_type_);
    if (!key) return;
    ChangedFields& fields = items_[*key];
    const v1::UpdateItem& update = change.update();
    fields.ids.insert(id);
    if (change.has_delete_() || update.create_if_absent()) fields.has_all = change.has_delete_();
    fields.has_logged_vector |= change.has_add_vector() || !update.vectors().empty();
    fields.has_tags |= update.clear_tags();
    for (const auto& [name, value] : update.attributes()) fields.attributes.insert(name);
    fields.attributes.insert(update.clear_attributes().begin(), update.clear_attributes().end());
  }

  // Adds the changes of an upsert log. If that is lost, or is the sample of release 0.2.0, adds the
  // items in the deltas of `version`, which may be null.
  absl::Status AddUpserts(const internal::BlobReference& log, const legacy::Manifest* version) {
    const absl::StatusOr<bool> is_complete = AddUpsertLog(log);
    if (!absl::IsDataLoss(is_complete.status())) LOCKSTEP_RETURN_IF_ERROR(is_complete.status());
    if (is_complete.value_or(false)) return absl::OkStatus();
    spdlog::warn(
        "upsert log {} is lost or has only a sample; a rollback undoes those of its changes that "
        "are no longer in deltas",
        log.digest());
    for (int shard = 0; version != nullptr && shard < version->segments_size(); ++shard) {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto ids, ReadDeltaIds(store_, version->segments(shard)));
      for (const uint64_t id : ids) AddItem(id).has_all = true;
    }
    return absl::OkStatus();
  }

  // An upsert log has only the hash of a deleted string id, so this finds the string in `versions`.
  absl::Status FindStringIds(const std::vector<legacy::Manifest>& versions) {
    if (id_type_ != v1::ID_TYPE_STRING || items_.empty()) return absl::OkStatus();
    std::set<std::string> visited_shards;
    for (const legacy::Manifest& version : versions) {
      for (const legacy::Shard& shard : version.segments()) {
        if (version.columns().id_type() != v1::ID_TYPE_STRING ||
            !visited_shards.insert(shard.SerializeAsString()).second) {
          continue;
        }
        const auto layers = ReadShardLayers(store_, shard);
        // The conversion of the version reports that.
        if (absl::IsDataLoss(layers.status())) continue;
        LOCKSTEP_RETURN_IF_ERROR(layers.status());
        for (const ShardLayer& layer : *layers) AddStringIds(*layer.content.segment);
      }
    }
    return absl::OkStatus();
  }

  // Emits the state in `version` of all items so far.
  absl::Status EmitItems(const legacy::Manifest& version) {
    if (items_.empty()) return absl::OkStatus();
    std::set<std::string> present_ids;
    for (const legacy::Shard& shard : version.segments()) {
      LOCKSTEP_ASSIGN_OR_RETURN(const auto layers, ReadShardLayers(store_, shard));
      for (const ShardLayer& layer : layers)
        LOCKSTEP_RETURN_IF_ERROR(EmitRows(version, layer, present_ids));
    }
    for (auto& [key, fields] : items_) {
      fields.has_logged_vector |= fields.has_all || fields.has_new_vector;
      fields.has_all = fields.has_new_vector = false;
      for (const std::string& id : fields.ids) {
        if (present_ids.contains(id)) continue;
        fields.has_all = true;
        v1::Change change;
        change.mutable_delete_()->set_id(id);
        LOCKSTEP_RETURN_IF_ERROR(EmitChange(std::move(change)));
      }
    }
    return absl::OkStatus();
  }

  // Deletes the items whose string ids no version has.
  absl::Status EmitDeletedHashes() {
    v1::Change change;
    change.mutable_delete_();
    for (const auto& [key, fields] : items_) {
      if (fields.ids.empty()) change.add_deleted_id_hashes(key);
    }
    return change.deleted_id_hashes().empty() ? absl::OkStatus() : EmitChange(std::move(change));
  }

  absl::Status FlushChanges() {
    return changes_.empty() ? absl::OkStatus() : sink_(std::move(changes_), /*is_last=*/true);
  }

 private:
  uint64_t GetKey(uint64_t stored_id) const {
    return id_type_ == v1::ID_TYPE_STRING ? index::GetStringHash(stored_id) : stored_id;
  }

  ChangedFields& AddItem(uint64_t stored_id) {
    ChangedFields& fields = items_[GetKey(stored_id)];
    if (id_type_ != v1::ID_TYPE_STRING || !index::IsHashedId(stored_id))
      fields.ids.insert(version::FormatIntegerId(stored_id, id_type_));
    return fields;
  }

  // Returns whether the log has every change of its upserts.
  absl::StatusOr<bool> AddUpsertLog(const internal::BlobReference& blob) {
    LOCKSTEP_ASSIGN_OR_RETURN(const PageBuffer bytes, ReadLegacyBlob(store_, blob));
    legacy::UpsertLog log;
    if (!log.ParseFromString(std::string(bytes.GetStringView())))
      return absl::DataLossError(fmt::format("blob {} is not an upsert log", blob.digest()));
    for (const uint64_t id : log.added_ids()) AddItem(id).has_all = true;
    for (const uint64_t id : log.deleted_ids()) AddItem(id).has_all = true;
    for (const auto& change : log.sampled_changes()) AddField(change.id(), change.field());
    for (const auto& values : log.old_values()) {
      for (const uint64_t id : values.ids()) AddField(id, values.field());
    }
    for (const internal::BlobReference& part : log.parts())
      LOCKSTEP_RETURN_IF_ERROR(AddUpsertLog(part).status());
    if (log.has_absent_ids()) LOCKSTEP_RETURN_IF_ERROR(AddUpsertLog(log.absent_ids()).status());
    return !log.parts().empty() || std::ranges::count(log.old_values(), kLastVectorField,
                                                      &legacy::UpsertLog::OldValues::field) > 0;
  }

  void AddField(uint64_t stored_id, const std::string& field) {
    ChangedFields& fields = AddItem(stored_id);
    if (field.starts_with(kAttributeFieldPrefix)) {
      fields.attributes.insert(field.substr(kAttributeFieldPrefix.size()));
    } else if (field.starts_with("tag")) {
      fields.has_tags = true;
    } else {
      fields.has_new_vector = true;
    }
  }

  void AddStringIds(const index::Segment& segment) {
    for (size_t row = 0; row < segment.GetRowCount(); ++row) {
      if (const auto item = items_.find(GetKey(segment.GetIds()[row])); item != items_.end())
        item->second.ids.emplace(segment.GetStringIds().GetValue(row));
    }
  }

  absl::Status EmitRows(const legacy::Manifest& version, const ShardLayer& layer,
                        std::set<std::string>& present_ids) {
    const index::Segment& segment = *layer.content.segment;
    std::vector<uint32_t> rows = layer.live_rows;
    std::erase_if(rows,
                  [&](uint32_t row) { return !items_.contains(GetKey(segment.GetIds()[row])); });
    const builder::RowMetadata metadata = builder::SelectRows(segment, rows);
    for (size_t index = 0; index < rows.size(); ++index) {
      ChangedFields& fields = items_.at(GetKey(metadata.ids[index]));
      const std::string id =
          metadata.columns.string_ids
              ? std::string(metadata.columns.string_ids->GetValue(index))
              : version::FormatIntegerId(metadata.ids[index], version.columns().id_type());
      fields.ids.insert(id);
      present_ids.insert(id);
      v1::ItemVector vector;
      vector.set_space(version.space());
      const std::vector<float> values = segment.GetVector(rows[index]);
      vector.mutable_values()->Assign(values.begin(), values.end());
      v1::Change change;
      v1::UpdateItem& update = *change.mutable_update() = MakeUpdate(metadata, index, fields);
      update.set_id(id);
      if (fields.has_all || fields.has_new_vector) {
        *update.add_vectors() = std::move(vector);
      } else if (fields.has_logged_vector) {
        v1::Change addition;
        addition.mutable_add_vector()->set_id(id);
        *addition.mutable_add_vector()->mutable_vector() = std::move(vector);
        LOCKSTEP_RETURN_IF_ERROR(EmitChange(std::move(addition)));
      }
      LOCKSTEP_RETURN_IF_ERROR(EmitChange(std::move(change)));
    }
    return absl::OkStatus();
  }

  // Also adds the fields of a whole item to `fields`, so that a later version sets them again.
  static v1::UpdateItem MakeUpdate(const builder::RowMetadata& metadata, size_t row,
                                   ChangedFields& fields) {
    v1::UpdateItem update;
    update.set_create_if_absent(fields.has_all);
    fields.has_tags |= fields.has_all;
    if (fields.has_tags) {
      const index::RowTags& tags = metadata.tags;
      update.set_clear_tags(true);
      for (uint64_t offset = tags.offsets[row]; offset < tags.offsets[row + 1]; ++offset)
        update.add_add_tags(tags.names[tags.name_indexes[offset]]);
    }
    for (const index::Attribute& attribute : metadata.columns.attributes) {
      if (fields.has_all) fields.attributes.insert(attribute.name);
      if (fields.attributes.contains(attribute.name)) SetAttribute(attribute, row, update);
    }
    return update;
  }

  absl::Status EmitChange(v1::Change change) {
    if (size_bytes_ >= kMaxEntryBytes) {
      size_bytes_ = 0;
      LOCKSTEP_RETURN_IF_ERROR(sink_(std::exchange(changes_, {}), /*is_last=*/false));
    }
    size_bytes_ += change.ByteSizeLong();
    changes_.push_back(std::move(change));
    return absl::OkStatus();
  }

  store::Store& store_;
  const v1::IdType id_type_;
  const ChangeSink& sink_;
  std::map<uint64_t, ChangedFields> items_;
  std::vector<v1::Change> changes_;
  uint64_t size_bytes_ = 0;
};

}  // namespace

absl::Status ConvertUpserts(store::Store& store, const legacy::RoutingTable& table,
                            change_log::LogWriter& log, const ChangeSink& sink) {
  LOCKSTEP_ASSIGN_OR_RETURN(const legacy::Manifest active,
                            ReadLegacyManifest(store, table.active().manifest()));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto blobs, ListLegacyVersions(store));
  std::vector<legacy::Manifest> versions;
  for (const auto& [digest, blob] : blobs) {
    LOCKSTEP_ASSIGN_OR_RETURN(versions.emplace_back(), ReadLegacyManifest(store, blob));
  }
  UpsertConverter converter(store, active.columns().id_type(), sink);
  const auto add_change = [&](uint64_t, int64_t, const v1::Change& change) {
    converter.AddLoggedChange(change);
    return absl::OkStatus();
  };
  LOCKSTEP_RETURN_IF_ERROR(log.ReplayChanges(0, add_change).status());
  for (const legacy::UpsertLogEntry& entry : table.controller().earlier_upsert_logs()) {
    const auto found = std::ranges::find_if(versions, [&](const legacy::Manifest& version) {
      return version.upsert_history().sample().digest() == entry.blob().digest();
    });
    const legacy::Manifest* const version = found == versions.end() ? nullptr : &*found;
    LOCKSTEP_RETURN_IF_ERROR(converter.AddUpserts(entry.blob(), version));
    // Only a version of that space has the vectors that the upserts have written.
    if (version != nullptr && version->space() != active.space())
      LOCKSTEP_RETURN_IF_ERROR(converter.EmitItems(*version));
  }
  if (active.has_upsert_history())
    LOCKSTEP_RETURN_IF_ERROR(converter.AddUpserts(active.upsert_history().sample(), &active));
  LOCKSTEP_RETURN_IF_ERROR(converter.FindStringIds(versions));
  LOCKSTEP_RETURN_IF_ERROR(converter.EmitItems(active));
  LOCKSTEP_RETURN_IF_ERROR(converter.EmitDeletedHashes());
  return converter.FlushChanges();
}

}  // namespace lockstep::migration
