#include "validation/exported_fields.h"

#include <algorithm>
#include <mutex>

#include "change_log/change_values.h"
#include "change_log/ordinary_tag_fields.h"
#include "common/parallel.h"
#include "index/live/item_fields.h"
#include "version/id_hash.h"
#include "version/id_overrides.h"
#include "version/stored_shard.h"
#include "version/vector_sample.h"

namespace lockstep::validation {
namespace {

using ItemsById = absl::flat_hash_map<uint64_t, ExportedItem>;

std::vector<std::string_view> ListViews(
    const google::protobuf::RepeatedPtrField<std::string>& strings) {
  return {strings.begin(), strings.end()};
}

void ApplyTagChanges(const v1::Change& change, const internal::Manifest& manifest,
                     std::vector<std::string>& tags) {
  const v1::UpdateItem& update = change.update();
  index::ItemChange converted{
      .clear_tags = update.clear_tags(),
      .clear_tag_fields = ListViews(update.clear_tag_fields()),
      .remove_tags = ListViews(update.remove_tags()),
      .add_tags = ListViews(change.has_put() ? change.put().tags() : update.add_tags()),
      .keep_tag_fields = ListViews(update.keep_tag_fields()),
      .derived_tag_fields = ListViews(manifest.derived_tag_fields()),
      .ordinary_tag_fields = ListViews(change_log::GetOrdinaryTagFields(change))};
  if (update.keep_declared_tag_fields()) {
    converted.keep_tag_fields.insert(converted.keep_tag_fields.end(),
                                     manifest.declared_tag_fields().begin(),
                                     manifest.declared_tag_fields().end());
  }
  for (const v1::DerivedTagFields& derived : change.derived_tag_fields()) {
    if (derived.space() == manifest.space())
      converted.derived_tag_fields = ListViews(derived.fields());
  }
  if (const v1::ItemVector* const vector = FindVector(change, manifest.space())) {
    converted.vector_action = index::ItemChange::VectorAction::kSet;
    converted.vector_tags = ListViews(vector->tags());
  } else if (!update.vectors().empty()) {
    converted.vector_action = index::ItemChange::VectorAction::kRemove;
  }
  index::ApplyTagChanges(converted, {}, tags);
}

// What to add to the counts of one shard.
struct CountCorrection {
  double item_count = 0;
  // By the names that the shard's vector sample uses.
  absl::flat_hash_map<std::string, double> tag_counts;
  absl::flat_hash_map<std::string, double> attribute_counts;
};

CountCorrection ComputeCorrection(const index::Segment& segment, const WrittenItems& written) {
  CountCorrection correction;
  std::vector<float> row_corrections;
  row_corrections.reserve(segment.GetRowCount());
  for (const uint64_t id : segment.GetIds()) {
    const double weight = written.GetItemWeight(id);
    const bool is_counted = weight > 0 && !written.GetItems().contains(id);
    correction.item_count += row_corrections.emplace_back(is_counted ? weight - 1 : -1);
  }
  for (const index::AttributeIndex& attribute : segment.GetAttributes()) {
    double& count = correction.attribute_counts[std::string(attribute.GetName())];
    for (size_t row = 0; row < row_corrections.size(); ++row) {
      if (attribute.GetCodes()[row] != index::AttributeIndex::kMissingCode)
        count += row_corrections[row];
    }
  }
  const index::TagIndex& tags = segment.GetTags();
  for (size_t tag = 0; tag < tags.GetTagCount(); ++tag) {
    const index::TaggedRows rows = tags.GetRows(tag);
    const bool is_counted = version::IsCountedTag(rows.row_count, segment.GetRowCount());
    double& count = correction.tag_counts[is_counted ? std::string(tags.GetName(tag)) : ""];
    rows.VisitRows([&](size_t row) { count += row_corrections[row]; });
  }
  return correction;
}

void AddCorrection(const CountCorrection& correction, uint32_t shard, ContentProfile& profile) {
  profile.shards[shard].item_count += correction.item_count;
  if (shard == profile.omitted_shard) return;
  profile.item_count += correction.item_count;
  for (const auto& [name, count] : correction.tag_counts) profile.GetTag(name).item_count += count;
  for (const auto& [name, count] : correction.attribute_counts)
    profile.attribute_counts[name] += count;
}

ItemsById ReadWrittenRows(const index::Segment& segment, uint32_t shard, uint64_t log_position,
                          const WrittenItems& written) {
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < segment.GetRowCount(); ++row) {
    if (written.GetItems().contains(segment.GetIds()[row])) rows.push_back(row);
  }
  std::vector<std::vector<std::string>> row_tags = segment.GetTags().FindRowTags(rows);
  ItemsById items;
  for (size_t index = 0; index < rows.size(); ++index) {
    ExportedItem& item = items[segment.GetIds()[rows[index]]];
    item = {{.exists = true, .tags = std::move(row_tags[index])}, shard, true, log_position};
    for (const index::AttributeIndex& attribute : segment.GetAttributes()) {
      if (attribute.GetCodes()[rows[index]] != index::AttributeIndex::kMissingCode)
        item.fields.attributes.emplace_back(attribute.GetName());
    }
  }
  return items;
}

// Returns the ids without a row that hash to `shard`, and that the version has a record of: its
// pending items, whether written or not, and the written ids that a refresh has dropped.
absl::StatusOr<ItemsById> ReadRowlessItems(store::Store& store, const internal::Manifest& manifest,
                                           uint32_t shard, const WrittenItems& written) {
  const internal::SegmentReference& segment = manifest.segments(static_cast<int>(shard));
  ItemsById items;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto overrides, version::ReadIdOverrides(store, segment));
  for (const internal::IdOverrides::DroppedIds& dropped : overrides.dropped_ids()) {
    for (const uint64_t id : dropped.ids()) {
      if (written.GetItems().contains(id))
        items[id] = {.shard = shard, .log_position = dropped.log_position()};
    }
  }
  if (!segment.has_pending_items()) return items;
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes,
                            store::ReadBlob(store, segment.pending_items()));
  internal::ChangeRecords records;
  if (!records.ParseFromString(bytes))
    return absl::DataLossError("a list of pending items does not parse");
  const ExportedItem absent_item{.shard = shard, .log_position = segment.absent_log_position()};
  for (const internal::ChangeRecord& record : records.records()) {
    const auto id = change_log::ConvertId(change_log::GetChangeId(record.change()),
                                          manifest.columns().id_type());
    if (!id || (written.GetItemWeight(*id) == 0 && !written.GetItems().contains(*id))) continue;
    ApplyChange(record.change(), manifest,
                items.try_emplace(*id, absent_item).first->second.fields);
  }
  return items;
}

}  // namespace

void ApplyChange(const v1::Change& change, const internal::Manifest& manifest, ItemFields& item) {
  if (change.has_put() || change.has_delete_()) item = {};
  item.exists |= change.has_put() || change.update().create_if_absent();
  if (!item.exists) return;
  for (const std::string& name : change.update().clear_attributes())
    std::erase(item.attributes, name);
  for (const auto& [name, value] :
       change.has_put() ? change.put().attributes() : change.update().attributes()) {
    std::erase(item.attributes, name);
    // An empty string is stored as a missing value.
    if (!value.has_string_value() || !value.string_value().empty()) item.attributes.push_back(name);
  }
  ApplyTagChanges(change, manifest, item.tags);
}

absl::StatusOr<ExportedFields> ExportedFields::Extract(store::Store& store,
                                                       const internal::Manifest& manifest,
                                                       std::span<const uint32_t> shards,
                                                       const WrittenItems& written,
                                                       ContentProfile& profile) {
  ExportedFields result(manifest);
  std::mutex mutex;
  const auto read_shard = [&](size_t shard) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(ItemsById rowless_items,
                              ReadRowlessItems(store, manifest, shard, written));
    CountCorrection correction;
    ItemsById rows;
    if (std::ranges::binary_search(shards, shard)) {
      const internal::SegmentReference& reference = manifest.segments(static_cast<int>(shard));
      version::StoredShard stored(store, reference);
      LOCKSTEP_ASSIGN_OR_RETURN(const index::Segment* const segment, stored.LoadMetadata());
      correction = ComputeCorrection(*segment, written);
      rows = ReadWrittenRows(*segment, shard, reference.log_position(), written);
    }
    const std::scoped_lock lock(mutex);
    AddCorrection(correction, shard, profile);
    result.items_.merge(rows);
    for (auto& [id, item] : rowless_items) {
      if (written.GetItems().contains(id)) {
        result.items_.try_emplace(id, std::move(item));
      } else {
        profile.AddItem(item.fields, shard, written.GetItemWeight(id));
        if (version::GetSamplingHash(id) <= profile.complete_hash_limit)
          profile.AddSampledItem(id, item.fields);
      }
    }
    return absl::OkStatus();
  };
  const auto read_with_context = [&](size_t shard) {
    return AddContext(read_shard(shard), fmt::format("shard {}", shard));
  };
  LOCKSTEP_RETURN_IF_ERROR(AddContext(
      RunInParallel(manifest.segments_size(), read_with_context, kMaxConcurrentReadCount),
      fmt::format("cannot compare the content of version \"{}\"", manifest.name())));
  return result;
}

ExportedItem ExportedFields::TakeItem(uint64_t id) {
  if (auto entry = items_.extract(id)) return std::move(entry.mapped());
  const uint32_t shard = version::GetDefaultShard(id, manifest_->segments_size());
  return {.shard = shard,
          .log_position = manifest_->segments(static_cast<int>(shard)).absent_log_position()};
}

}  // namespace lockstep::validation
