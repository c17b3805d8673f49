#include "node/live/live_replica.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <utility>

#include "change_log/change_values.h"
#include "change_log/vector_changes.h"
#include "change_log/writer/memory_admission.h"
#include "common/metrics.h"
#include "index/live/item_reader.h"
#include "node/live/change_conversion.h"

namespace lockstep::node {
namespace {

index::LiveShardOptions MakeOptions(const cluster::LoadedManifest& version) {
  const internal::Manifest& manifest = version.manifest;
  index::LiveShardOptions options = {
      .quantizer = version.quantizer,
      .has_string_ids = manifest.columns().id_type() == v1::ID_TYPE_STRING,
      .derived_tag_fields = {manifest.derived_tag_fields().begin(),
                             manifest.derived_tag_fields().end()},
      .declared_tag_fields = {manifest.declared_tag_fields().begin(),
                              manifest.declared_tag_fields().end()}};
  for (const internal::AttributeSchema& attribute : manifest.columns().attributes()) {
    if (const auto type = index::ParseValueType(attribute.type())) {
      options.attributes.push_back({attribute.name(), *type});
    }
  }
  return options;
}

}  // namespace

std::string MakeLiveReplicaKey(const internal::Manifest& manifest, uint32_t shard) {
  const internal::SegmentReference& segment = manifest.segments(shard);
  internal::ColumnSchema columns = manifest.columns();
  for (internal::AttributeSchema& attribute : *columns.mutable_attributes())
    attribute.clear_has_fractions();
  return fmt::format("{} {} {} {} {} {} {} {:?} {} {} {}", segment.blob().digest(),
                     segment.log_position(), segment.absent_log_position(),
                     segment.id_overrides().digest(), segment.pending_items().digest(),
                     manifest.segments_size(), manifest.quantizer().digest(), manifest.space(),
                     manifest.derived_tag_fields(), manifest.declared_tag_fields(),
                     columns.SerializeAsString());
}

LiveReplica::LiveReplica(const cluster::LoadedManifest& version,
                         std::shared_ptr<const index::Segment> segment,
                         internal::IdOverrides overrides)
    : segment_(std::move(segment)),
      space_(version.manifest.space()),
      id_type_(version.manifest.columns().id_type()),
      shard_count_(version.manifest.segments_size()),
      options_(MakeOptions(version)),
      export_positions_(version.manifest, *segment_, std::move(overrides)),
      live_shard_(std::make_unique<index::LiveShard>(segment_, options_)) {}

absl::Status LiveReplica::AddPendingItems(
    const internal::PendingItems& items,
    absl::FunctionRef<absl::Status(const v1::Change&)> admit_change) {
  merge_filter_ = MergeFilter(items, id_type_);
  uncreated_ids_.insert(items.uncreated_ids().begin(), items.uncreated_ids().end());
  new_rows_ = NewRows(items);
  tag_corrections_ = TagCorrections(items);
  CountCorrectionBytes();
  omitted_items_.SetBuildEpoch(items.build_epoch());
  using enum change_log::OmissionState;
  for (const auto state : {kOmitted, kUnverified}) {
    for (const auto& record :
         state == kOmitted ? items.omitted_records() : items.unverified_records()) {
      LOCKSTEP_RETURN_IF_ERROR(admit_change(record.change()));
      omitted_items_.AddRecord(record, state);
      CountCorrectionBytes();
    }
  }
  for (const internal::ChangeRecord& record : items.records()) {
    LOCKSTEP_RETURN_IF_ERROR(admit_change(record.change()));
    if (const auto id = change_log::ConvertId(change_log::GetChangeId(record.change()), id_type_))
      ApplyToShard(record.time_ms(), *id, record.change());
  }
  return absl::OkStatus();
}

uint64_t LiveReplica::CountSetupBytes(uint64_t position, uint64_t id,
                                      const v1::Change& change) const {
  const bool has_vectors = change_log::HasVectors(change);
  const bool reads_tags = change_log::ReadsTags(change);
  if ((!has_vectors && !reads_tags) ||
      position <= export_positions_.FindPosition(id).value_or(position)) {
    return 0;
  }
  return (has_vectors ? live_shard_->CountBufferGrowthBytes(1) : 0) +
         (reads_tags ? live_shard_->CountTagTableBytes(id) : 0);
}

void LiveReplica::ApplyChange(uint64_t position, int64_t time_ms, uint64_t id,
                              const v1::Change& change) {
  if (position <= export_positions_.FindPosition(id).value_or(position)) return;
  if (change.has_merge_condition() &&
      !merge_filter_.IsMet(change.merge_condition(), export_positions_, id)) {
    return;
  }
  if (!uncreated_ids_.empty() && uncreated_ids_.contains(change_log::GetChangeId(change))) {
    // A checkpoint drops the creation if a delete follows it.
    if (!change.has_put() && !change.has_delete_() && !change.update().create_if_absent()) return;
    uncreated_ids_.erase(change_log::GetChangeId(change));
  }
  if (correction_bytes_ > 0) {
    if (new_rows_.RecordChange(id, change)) RevertRow(time_ms, id, change);
    for (const internal::ChangeRecord& record : omitted_items_.RecordChange(change)) {
      merge_filter_.AddPendingId(id);
      ApplyToShard(time_ms, id, record.change());
    }
    CountCorrectionBytes();
  }
  if (HasUnfitValue(change, options_.attributes)) RecordUnfitPosition(position);
  if (ApplyToShard(time_ms, id, change))
    uncommitted_position_ = std::max(uncommitted_position_, position);
}

void LiveReplica::SkipChange(uint64_t position, const v1::Change& change) {
  const bool is_served =
      change_log::MayCreateItem(change) && !change_log::RemovesVector(change, space_);
  if (is_served && position > export_positions_.GetLowestPosition()) RecordUnfitPosition(position);
}

void LiveReplica::RecordUnfitPosition(uint64_t position) {
  unfit_position_ = std::min(unfit_position_.load(), position);
}

void LiveReplica::CountCorrectionBytes() {
  correction_bytes_ =
      omitted_items_.GetSizeBytes() + new_rows_.GetSizeBytes() + tag_corrections_.GetSizeBytes();
}

void LiveReplica::RevertRow(int64_t time_ms, uint64_t id, const v1::Change& change) {
  index::ItemKey key = {.id = id};
  if (options_.has_string_ids) key.string_id = change_log::GetChangeId(change);
  for (const index::FoundItem& row :
       index::ReadItems({.segments = {segment_.get()}}, options_, {&key, 1})) {
    const index::ItemFields& fields = row.item.fields;
    index::ItemChange put = {.operation = index::ItemChange::Operation::kPut,
                             .id = id,
                             .string_id = key.string_id,
                             .time_ms = time_ms,
                             .add_tags = {fields.tags.begin(), fields.tags.end()}};
    for (size_t i = 0; i < options_.attributes.size(); ++i)
      put.attributes.push_back({options_.attributes[i].name, fields.attributes[i]});
    live_shard_->ApplyChange(put).IgnoreError();
  }
}

bool LiveReplica::ApplyToShard(int64_t time_ms, uint64_t id, const v1::Change& change) {
  std::forward_list<std::string> values;
  auto converted = ConvertChange(change, space_, options_.attributes, values);
  if (!converted) return false;
  tag_corrections_.CorrectChange(change, *converted);
  converted->id = id;
  if (options_.has_string_ids) converted->string_id = change_log::GetChangeId(change);
  converted->time_ms = time_ms;
  if (live_shard_->ApplyChange(*converted).ok()) return true;
  // A vector that this version cannot hold, such as a zero vector with `cosine`, is missing.
  GetCounter("lockstep_node_unusable_changes_total",
             "Changes whose vector or id a resident version could not hold.")
      .Increment();
  converted->vector_action = index::ItemChange::VectorAction::kRemove;
  live_shard_->ApplyChange(*converted).IgnoreError();
  return true;
}

void LiveReplica::CommitChanges() {
  if (HasUncommittedChanges()) live_shard_->Commit(std::exchange(uncommitted_position_, 0));
}

void LiveReplica::CommitReplay(uint64_t first_exact_position) {
  first_position_ = std::max({first_position_, first_exact_position, uncommitted_position_});
  live_shard_->Commit(std::exchange(uncommitted_position_, 0));
}

}  // namespace lockstep::node
