#include "index/live/mutable_segment.h"

#include <algorithm>
#include <utility>

#include "index/filter/bitmap.h"

namespace lockstep::index {
namespace {

constexpr size_t kMinBufferRowCount = 8;

struct CapturedState {
  RowChanges changes;
  std::shared_ptr<const void> buffer;
  std::optional<Segment> segment;
};

template <typename Value>
std::vector<Value> CopyWithCapacity(const std::vector<Value>& values, size_t capacity) {
  std::vector<Value> copy;
  copy.reserve(capacity);
  copy.assign(values.begin(), values.end());
  return copy;
}

size_t GetNextCapacity(size_t capacity) { return std::max(2 * capacity, kMinBufferRowCount); }

SegmentProperties GetBufferProperties(const Segment& segment) {
  const Schema& schema = segment.GetSchema();
  return {.schema = {schema.metric, IndexType::kExact, schema.dimension},
          .shard = segment.GetShard()};
}

}  // namespace

MutableSegment::MutableSegment(std::shared_ptr<ShardContext> context,
                               std::shared_ptr<const Segment> stored, uint64_t owned_bytes)
    : context_(std::move(context)),
      stored_(std::move(stored)),
      newest_state_(stored_->WithChanges(&changes_)) {
  CreateColumns(stored_->GetRowCount());
  AddOwnedBytes(static_cast<int64_t>(owned_bytes));
  const TagIndex& tags = stored_->GetTags();
  if (tags.GetTagCount() > 0) tag_table_bytes_ = (stored_->GetRowCount() + 1) * sizeof(uint64_t);
  for (size_t tag = 0; tag < tags.GetTagCount(); ++tag) {
    tag_table_bytes_ += sizeof(std::string) + tags.GetName(tag).size() +
                        (tags.GetRows(tag).row_count * sizeof(uint32_t));
  }
  tag_sizes_ = TagSizes::MeasureTags(tags);
}

MutableSegment::MutableSegment(std::shared_ptr<ShardContext> context, const Segment& base)
    : context_(std::move(context)),
      buffer_(std::make_shared<RowBuffer>()),
      newest_state_(Segment::ViewRows(GetBufferProperties(base), {}, {}, {}, &changes_)) {
  CreateColumns(kMaxAppendedRowCount);
  if (context_->options.has_string_ids) buffer_->string_id_offsets = {0};
}

MutableSegment::~MutableSegment() { context_->memory.AddBytes(-owned_bytes_); }

void MutableSegment::CreateColumns(size_t max_row_count) {
  const auto& attributes = context_->options.attributes;
  changes_.attributes.resize(attributes.size());
  columns_.emplace_back(max_row_count, true, changes_.deleted_rows, context_->memory);
  columns_.emplace_back(max_row_count, false, changes_.tags, context_->memory);
  for (size_t i = 0; i < attributes.size(); ++i) {
    changes_.attributes[i].name = attributes[i].name;
    columns_.emplace_back(max_row_count, attributes[i].type != ValueType::kString,
                          changes_.attributes[i], context_->memory);
  }
}

void MutableSegment::AddOwnedBytes(int64_t size_bytes) {
  owned_bytes_ += size_bytes;
  context_->memory.AddBytes(size_bytes);
}

std::shared_ptr<const Segment> MutableSegment::CaptureState() {
  // An earlier generation reads the same blocks if nothing has changed since.
  if (captured_state_ != nullptr) return captured_state_;
  const auto state = std::make_shared<CapturedState>(CapturedState{changes_, buffer_});
  RowChanges& changes = state->changes;
  changes.deleted_rows.generation = changes.tags.generation = context_->generation;
  std::erase_if(changes.attributes, [](const auto& column) { return !column.DiffersFromBase(); });
  for (ColumnChanges& column : changes.attributes) column.generation = context_->generation;
  captured_state_ = {state, &state->segment.emplace(newest_state_.WithChanges(&changes))};
  return captured_state_;
}

bool MutableSegment::CanAppend() const {
  return IsBuffer() && buffer_->ids.size() < kMaxAppendedRowCount && !recorded_rows_.has_value();
}

uint64_t MutableSegment::CountGrowthBytes(uint64_t appended_row_count) const {
  if (!CanAppend()) return 0;
  const size_t capacity = buffer_->ids.capacity();
  if (buffer_->ids.size() + appended_row_count <= capacity || capacity >= kMaxAppendedRowCount) {
    return 0;
  }
  // A buffer that a snapshot keeps for some seconds stays counted.
  const size_t freed_count = buffer_.use_count() == 1 ? capacity : 0;
  return (GetNextCapacity(capacity) - freed_count) * GetBufferRowBytes();
}

uint64_t MutableSegment::GetBufferRowBytes() const {
  return sizeof(uint64_t) + (newest_state_.GetSchema().dimension * sizeof(float)) +
         (context_->options.has_string_ids ? sizeof(uint32_t) + kMaxValueBytes : 0);
}

void MutableSegment::GrowBuffer() {
  const size_t row_count = GetNextCapacity(buffer_->ids.capacity());
  const size_t dimension = newest_state_.GetSchema().dimension;
  const size_t string_id_count = context_->options.has_string_ids ? row_count : 0;
  const auto size_bytes = static_cast<int64_t>(row_count * GetBufferRowBytes());
  auto grown = std::make_unique<RowBuffer>(
      RowBuffer{CopyWithCapacity(buffer_->ids, row_count),
                CopyWithCapacity(buffer_->values, row_count * dimension),
                CopyWithCapacity(buffer_->string_id_offsets, string_id_count + 1),
                CopyWithCapacity(buffer_->string_id_bytes, string_id_count * kMaxValueBytes)});
  buffer_ = {grown.release(), [context = context_, size_bytes](RowBuffer* buffer) {
               std::default_delete<RowBuffer>()(buffer);
               context->memory.AddBytes(-size_bytes);
             }};
  context_->memory.AddBytes(size_bytes);
}

uint32_t MutableSegment::AppendRow(uint64_t id, std::string_view string_id,
                                   std::span<const float> vector) {
  if (buffer_->ids.size() == buffer_->ids.capacity()) GrowBuffer();
  RowBuffer& buffer = *buffer_;
  buffer.ids.push_back(id);
  buffer.values.insert(buffer.values.end(), vector.begin(), vector.end());
  if (context_->options.has_string_ids) {
    buffer.string_id_bytes.insert(buffer.string_id_bytes.end(), string_id.begin(), string_id.end());
    buffer.string_id_offsets.push_back(buffer.string_id_bytes.size());
  }
  newest_state_ = Segment::ViewRows(GetBufferProperties(newest_state_), buffer.ids, buffer.values,
                                    {buffer.string_id_offsets, buffer.string_id_bytes}, &changes_);
  captured_state_ = nullptr;
  return buffer.ids.size() - 1;
}

void MutableSegment::SetValue(size_t column, uint32_t row, std::string_view value) {
  columns_[column].SetValue(row, value, context_->generation);
  captured_state_ = nullptr;
  if (recorded_rows_.has_value()) recorded_rows_->push_back(row);
}

void MutableSegment::DeleteRow(uint32_t row) {
  SetValue(kDeletedColumn, row, {});
  // Each change of an item's vector would otherwise leave a copy of all its tags in a buffer.
  if (IsBuffer() && FindTagList(newest_state_, row).GetSize() > 0) SetTagList(row, {});
}

uint64_t MutableSegment::CountTagTableBytes() const {
  // Up to this many, the row is searched in the rows of each tag.
  constexpr size_t kMaxSearchedTagCount = 64;
  const bool needs_table = newest_state_.GetTags().GetTagCount() > kMaxSearchedTagCount;
  return needs_table && stored_tags_.offsets.empty() ? tag_table_bytes_ : 0;
}

StoredTags MutableSegment::ReadStoredTags(uint32_t row) {
  const auto& [names, offsets, name_indexes] = stored_tags_;
  if (CountTagTableBytes() > 0) {
    stored_tags_ = newest_state_.GetTags().DecodeTags();
    has_sorted_tags_ = std::ranges::adjacent_find(names, std::greater_equal()) == names.end();
    AddOwnedBytes(static_cast<int64_t>(tag_table_bytes_));
  }
  if (!has_sorted_tags_) return StoredTags(index::ReadStoredTags(newest_state_, stored_tags_, row));
  return {names, std::span(name_indexes).subspan(offsets[row], offsets[row + 1] - offsets[row])};
}

uint64_t MutableSegment::CountChangedValueBytes() const {
  uint64_t size_bytes = 0;
  for (size_t column = kTagColumn; column < columns_.size(); ++column)
    size_bytes += columns_[column].GetSizeBytes();
  return size_bytes;
}

uint64_t MutableSegment::EstimateCopyBytes(bool has_vectors) const {
  // Per row: a value, and its entries in the column's index.
  constexpr uint64_t kColumnBytes = 24;
  const uint64_t row_count = newest_state_.GetRowCount();
  if (has_vectors) {
    // A copy of a buffer has none of its unused capacity. With a quantizer, it has each row's codes
    // in the segment and in the lists.
    const uint64_t dimension = newest_state_.GetSchema().dimension;
    const uint64_t code_bytes = context_->options.quantizer != nullptr ? 2 * dimension : 0;
    const uint64_t size_bytes =
        IsBuffer() ? buffer_->string_id_bytes.size() +
                         (row_count * (kColumnBytes + (dimension * sizeof(float)) + code_bytes))
                   : owned_bytes_;
    const uint64_t row_bytes = size_bytes / std::max<uint64_t>(row_count, 1);
    return newest_state_.GetLiveRowCount() * (row_bytes + (columns_.size() * kColumnBytes));
  }
  const uint64_t column_count =
      std::ranges::count_if(changes_.attributes, &ColumnChanges::DiffersFromBase);
  return (changes_.tags.DiffersFromBase() ? tag_table_bytes_ : 0) +
         (row_count * column_count * kColumnBytes);
}

void MutableSegment::SetTagList(uint32_t row, std::string_view tag_list) {
  SetValue(kTagColumn, row, tag_list);
}

void MutableSegment::SetAttribute(uint32_t row, size_t attribute, std::string_view value) {
  SetValue(kFirstAttributeColumn + attribute, row, value);
}

void MutableSegment::StartRecording() {
  recorded_rows_.emplace();
  recorded_tags_ = changes_.tags;
  recorded_tags_.generation = context_->generation;
}

std::vector<uint32_t> MutableSegment::StopRecording() {
  auto rows = std::exchange(recorded_rows_, std::nullopt).value_or(std::vector<uint32_t>());
  std::ranges::sort(rows);
  rows.erase(std::ranges::unique(rows).begin(), rows.end());
  return rows;
}

void MutableSegment::InheritRows(const MutableSegment& source) {
  changes_.tags.is_reindexed = source.changes_.tags.DiffersFromBase();
  for (size_t i = 0; i < changes_.attributes.size(); ++i) {
    changes_.attributes[i].is_reindexed = source.changes_.attributes[i].DiffersFromBase();
  }
  for (size_t word = 0; word < GetWordCount(newest_state_.GetRowCount()); ++word) {
    const uint64_t mask = source.changes_.deleted_rows.GetRowMask(word);
    VisitBits({&mask, 1}, [&](uint32_t bit) { DeleteRow(64 * word + bit); });
  }
}

void MutableSegment::CopyChanges(uint32_t row, const MutableSegment& source, uint32_t source_row) {
  const auto copy_value = [&](size_t column, const ColumnChanges& changes) {
    if (const auto value = changes.FindValue(source_row)) SetValue(column, row, *value);
  };
  copy_value(kDeletedColumn, source.changes_.deleted_rows);
  if (!source.newest_state_.IsDeleted(source_row)) {
    const std::string_view indexed_bytes = source.recorded_tags_.FindValue(source_row).value_or("");
    const std::string_view bytes = source.changes_.tags.FindValue(source_row).value_or("");
    // A list that replaces the stored tags does so after every later edit, and needs no rebasing.
    if (const TagList list(bytes); bytes != indexed_bytes) {
      SetTagList(row, list.ReplacesStoredTags()
                          ? std::string(bytes)
                          : list.EncodeWithEdits(TagList(indexed_bytes).ListInverseEdits()));
    }
  }
  for (size_t i = 0; i < source.changes_.attributes.size(); ++i) {
    copy_value(kFirstAttributeColumn + i, source.changes_.attributes[i]);
  }
}

}  // namespace lockstep::index
