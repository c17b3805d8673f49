#include "index/live/item_table.h"

#include <algorithm>
#include <utility>

#include "index/columns/string_ids.h"
#include "index/kernels/score.h"

namespace lockstep::index {

using Operation = ItemChange::Operation;
using VectorAction = ItemChange::VectorAction;

ItemTable::ItemTable(std::shared_ptr<ShardContext> context, std::shared_ptr<const Segment> base)
    : context_(std::move(context)),
      base_(std::move(base)),
      segments_{std::make_shared<MutableSegment>(context_, base_, 0)} {}

absl::Status ItemTable::ValidateChange(const ItemChange& change) const {
  const LiveShardOptions& options = context_->options;
  if (options.has_string_ids &&
      (change.string_id.empty() || change.string_id.size() > kMaxValueBytes)) {
    return absl::InvalidArgumentError(fmt::format("the string id has {} bytes, expected 1 to {}",
                                                  change.string_id.size(), kMaxValueBytes));
  }
  for (const auto& [name, value] : change.attributes) {
    const std::optional<size_t> index = FindAttributeIndex(options, name);
    if (!index.has_value() || value.empty()) continue;
    const ValueType type = options.attributes[*index].type;
    // An int64 column holds a fraction as two numbers.
    const bool is_number = value.size() == kNumberBytes ||
                           (type == ValueType::kInt64 && value.size() == 2 * kNumberBytes);
    if (type == ValueType::kString ? value.size() > kMaxValueBytes : !is_number) {
      return absl::InvalidArgumentError(
          fmt::format("attribute {} cannot hold a value of {} bytes", name, value.size()));
    }
  }
  if (change.vector_action != VectorAction::kSet) return absl::OkStatus();
  const Schema& schema = base_->GetSchema();
  if (change.vector.size() != schema.dimension) {
    return absl::InvalidArgumentError(fmt::format("the vector has dimension {}, expected {}",
                                                  change.vector.size(), schema.dimension));
  }
  return ValidateVector(schema.metric, change.vector);
}

absl::StatusOr<bool> ItemTable::ApplyChange(const ItemChange& change) {
  LOCKSTEP_RETURN_IF_ERROR(ValidateChange(change));
  const LiveShardOptions& options = context_->options;
  const HashedIds ids = options.has_string_ids && IsHashedId(change.id)
                            ? FindHashedIds(change)
                            : HashedIds{.id = change.id};
  uint64_t id = ids.id.value_or(0);
  const bool is_update = change.operation == Operation::kUpdate;
  if (ids.id.has_value() && is_update && change.vector_action == VectorAction::kKeep) {
    if (const std::optional<Location> location = FindRow(id)) {
      UpdateRow(*location, change);
      return true;
    }
  }
  const bool exists = ids.id.has_value() && HasItem(id);
  if (!exists && change.operation != Operation::kPut && !(is_update && change.create_if_absent)) {
    return false;
  }
  if (change.operation == Operation::kDelete) {
    RemoveItem(id);
    ReleaseId(ids);
    RecordTagCount(change.id, 0);
    return true;
  }
  if (!ids.id.has_value()) {
    LOCKSTEP_ASSIGN_OR_RETURN(id, AllocateId(change, ids));
  }
  DetachedItem item = {.string_id = std::string(change.string_id),
                       .missing_time_ms = change.time_ms};
  if (exists && is_update) {
    item = TakeItem(id);
  } else if (exists) {
    RemoveItem(id);
  }
  if (change.vector_action == VectorAction::kSet) {
    item.vector.assign(change.vector.begin(), change.vector.end());
  } else if (change.vector_action == VectorAction::kRemove) {
    item.vector = std::vector<float>();
    item.missing_time_ms = change.time_ms;
  }
  item.attributes.resize(options.attributes.size());
  for (const auto& [name, value] : change.attributes) {
    if (const auto index = FindAttributeIndex(options, name)) item.attributes[*index] = value;
  }
  if (auto tag_list = EditTagList(change, options, {}, TagList(item.tag_list)))
    item.tag_list = *std::move(tag_list);
  RecordTagCount(change.id, TagList(item.tag_list).GetSize());
  InsertItem(id, std::move(item));
  return true;
}

std::optional<ItemTable::Location> ItemTable::FindRow(uint64_t id) const {
  if (const auto entry = buffered_rows_.find(id); entry != buffered_rows_.end()) {
    return entry->second;
  }
  for (const std::shared_ptr<MutableSegment>& segment : segments_) {
    if (segment->IsBuffer()) continue;
    if (const auto row = segment->GetNewestState().FindRow(id)) {
      return Location{segment.get(), static_cast<uint32_t>(*row)};
    }
  }
  return std::nullopt;
}

bool ItemTable::HasItem(uint64_t id) const {
  return context_->vectorless_items.FindNewestItem(id) != nullptr || FindRow(id).has_value();
}

void ItemTable::UpdateRow(Location location, const ItemChange& change) {
  const auto& [segment, row] = location;
  for (const auto& [name, value] : change.attributes) {
    if (const auto index = FindAttributeIndex(context_->options, name)) {
      segment->SetAttribute(row, *index, value);
    }
  }
  if (!HasTagChanges(change)) return;
  const StoredTags stored = segment->ReadStoredTags(row);
  const std::optional<std::string> tag_list =
      EditTagList(change, context_->options, stored, FindTagList(segment->GetNewestState(), row));
  if (!tag_list) return;
  segment->SetTagList(row, *tag_list);
  RecordTagCount(change.id, TagList(*tag_list).CountTags(stored.GetSize()));
}

void ItemTable::RecordTagCount(uint64_t id, size_t tag_count) {
  if (std::cmp_less_equal(tag_count, kMaxTagCount)) {
    tag_limit_ids_.erase(id);
  } else {
    tag_limit_ids_.insert(id);
  }
}

uint64_t ItemTable::CountTagTableBytes(uint64_t id) const {
  const std::optional<Location> location = FindRow(id);
  return location ? location->segment->CountTagTableBytes() : 0;
}

void ItemTable::RemoveItem(uint64_t id) {
  if (const std::optional<Location> location = FindRow(id)) {
    location->segment->DeleteRow(location->row);
    buffered_rows_.erase(id);
    return;
  }
  context_->vectorless_items.RemoveItem(id, context_->generation);
}

DetachedItem ItemTable::TakeItem(uint64_t id) {
  DetachedItem item;
  if (const std::optional<Location> location = FindRow(id)) {
    const Segment& segment = location->segment->GetNewestState();
    if (context_->options.has_string_ids) {
      item.string_id = segment.GetStringIds().GetValue(location->row);
    }
    item.tag_list = EncodeAllTags(location->segment->ReadStoredTags(location->row),
                                  FindTagList(segment, location->row));
    item.attributes = ReadAttributes(segment, context_->options, location->row);
    item.vector = segment.GetVector(location->row);
  } else {
    item = *context_->vectorless_items.FindNewestItem(id);
  }
  RemoveItem(id);
  return item;
}

void ItemTable::InsertItem(uint64_t id, DetachedItem item) {
  if (item.vector.empty()) {
    return context_->vectorless_items.InsertItem(id, std::move(item), context_->generation);
  }
  if (!segments_.back()->CanAppend()) {
    segments_.push_back(std::make_shared<MutableSegment>(context_, *base_));
  }
  MutableSegment& buffer = *segments_.back();
  const uint32_t row = buffer.AppendRow(id, item.string_id, item.vector);
  buffered_rows_[id] = {&buffer, row};
  if (!item.tag_list.empty()) buffer.SetTagList(row, item.tag_list);
  for (size_t i = 0; i < item.attributes.size(); ++i) {
    if (!item.attributes[i].empty()) buffer.SetAttribute(row, i, item.attributes[i]);
  }
}

ItemTable::HashedIds ItemTable::FindHashedIds(const ItemChange& change) const {
  HashedIds ids;
  for (uint64_t offset = 0; offset < kMaxCollisionCount; ++offset) {
    const uint64_t id = change.id + offset;
    const std::optional<size_t> row = base_->FindRow(id);
    if (!row.has_value()) {
      ids.free_ids.push_back(id);
    } else if (base_->GetStringIds().GetValue(*row) == change.string_id) {
      return {.id = id};
    }
  }
  size_t rank = 0;
  for (const uint64_t id : ids.free_ids) {
    std::string_view string_id;
    if (const std::optional<Location> location = FindRow(id)) {
      string_id = location->segment->GetNewestState().GetStringIds().GetValue(location->row);
    } else if (const DetachedItem* const item = context_->vectorless_items.FindNewestItem(id)) {
      string_id = item->string_id;
    } else {
      break;
    }
    ++ids.used_count;
    if (string_id < change.string_id) ++rank;
    if (string_id == change.string_id) ids.id = id;
  }
  ids.rank = rank;
  return ids;
}

absl::StatusOr<uint64_t> ItemTable::AllocateId(const ItemChange& change, const HashedIds& ids) {
  if (ids.used_count == ids.free_ids.size()) {
    return absl::InvalidArgumentError(fmt::format("{} other string ids have the hash of id '{}'",
                                                  kMaxCollisionCount, change.string_id));
  }
  const size_t rank = ids.rank.value_or(0);
  for (size_t i = ids.used_count; i > rank; --i) {
    InsertItem(ids.free_ids[i], TakeItem(ids.free_ids[i - 1]));
  }
  return ids.free_ids[rank];
}

void ItemTable::ReleaseId(const HashedIds& ids) {
  if (!ids.rank.has_value()) return;
  for (size_t i = *ids.rank + 1; i < ids.used_count; ++i) {
    InsertItem(ids.free_ids[i - 1], TakeItem(ids.free_ids[i]));
  }
}

void ItemTable::ReplaceSegments(size_t first, size_t source_count,
                                const CompactedSegment& compacted) {
  std::shared_ptr<MutableSegment> target;
  if (compacted.segment != nullptr) {
    target = std::make_shared<MutableSegment>(context_, compacted.segment, compacted.size_bytes);
  }
  for (size_t i = 0; i < source_count; ++i) {
    MutableSegment& source = *segments_[first + i];
    const bool keeps_rows = compacted.segment != nullptr && compacted.new_rows.empty();
    if (keeps_rows) target->InheritRows(source);
    // Only rows that the compaction has copied can change.
    for (const uint32_t row : source.StopRecording()) {
      target->CopyChanges(keeps_rows ? row : compacted.new_rows[i][row], source, row);
    }
    if (!source.IsBuffer()) continue;
    const Segment& rows = source.GetNewestState();
    for (size_t row = 0; row < rows.GetRowCount(); ++row) {
      if (!rows.IsDeleted(row)) buffered_rows_.erase(rows.GetIds()[row]);
    }
  }
  buffered_rows_.rehash(0);
  const auto begin = segments_.begin() + static_cast<ptrdiff_t>(first);
  const auto next = segments_.erase(begin, begin + static_cast<ptrdiff_t>(source_count));
  if (target != nullptr) segments_.insert(next, std::move(target));
}

}  // namespace lockstep::index
