#include "change_log/compaction.h"

#include <algorithm>
#include <limits>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <utility>

#include "absl/container/flat_hash_set.h"
#include "absl/container/inlined_vector.h"
#include "change_log/change_values.h"
#include "change_log/merge_condition.h"
#include "change_log/ordinary_tag_fields.h"
#include "change_log/origin.h"

namespace lockstep::change_log {
namespace {

using internal::ChangeRecord;
using NameSet = absl::flat_hash_set<std::string>;

template <typename Predicate>
void EraseNames(google::protobuf::RepeatedPtrField<std::string>& names, Predicate is_replaced) {
  names.erase(std::remove_if(names.begin(), names.end(), is_replaced), names.end());
}

std::set<std::string> ListSpaces(const v1::UpdateItem& update) {
  std::set<std::string> spaces;
  for (const v1::ItemVector& vector : update.vectors()) spaces.insert(vector.space());
  return spaces;
}

// Returns, for each record, whether its vectors remain although later ones replace them.
// AdvanceOmissionState depends on the spaces of the first creation in an epoch, and on those of the
// updates before it. The last of consecutive updates with the same spaces represents them all, so
// an item that is always written with the same spaces retains nothing.
std::vector<bool> FindRetainedVectors(const std::vector<ChangeRecord>& records) {
  std::vector<bool> is_retained(records.size());
  std::map<std::set<std::string>, size_t> last_indexes;
  std::optional<size_t> previous_index;
  uint64_t epoch = 0;
  bool follows_creation = false;
  for (size_t i = 0; i < records.size(); ++i) {
    const v1::Change& change = records[i].change();
    if (change.update().create_if_absent())
      follows_creation |= std::exchange(epoch, change.epoch()) != change.epoch();
    if (change.update().vectors().empty()) continue;
    size_t& last_index = last_indexes.try_emplace(ListSpaces(change.update()), i).first->second;
    if (last_index == previous_index) {
      is_retained[i] = is_retained[last_index];
      is_retained[last_index] = false;
    }
    previous_index = last_index = i;
    if (!std::exchange(follows_creation, false)) continue;
    for (const size_t index : std::views::values(last_indexes)) is_retained[index] = true;
  }
  return is_retained;
}

// What the updates after some point set. Unless a put or a delete lies between them, an item that
// an update changes exists for all later ones, so those replace it.
class LaterChanges {
 public:
  // Call it first for each change. A vector and `clear_tags` replace earlier ones only if they have
  // the same derived tag fields.
  void RecordDerivedTagFields(const v1::Change& change) {
    const v1::UpdateItem& update = change.update();
    if (!change.has_add_vector() && update.vectors().empty() && !update.clear_tags()) return;
    if (update.clear_tags()) RecordOrdinaryTagFields(change);
    std::set<std::pair<std::string, std::string>> fields;
    for (const v1::DerivedTagFields& derived : change.derived_tag_fields()) {
      if (derived.space().empty()) continue;
      fields.emplace(derived.space(), "");
      for (const std::string& field : derived.fields()) fields.emplace(derived.space(), field);
    }
    if (std::exchange(derived_fields_, fields) == fields) return;
    clears_tags_ = false;
    replacing_spaces_.clear();
    partial_clear_.reset();
    spaces_.clear();
  }

  // Each removes the replaced parts of the next older change, and returns whether any remains.
  bool CompactUpdate(v1::UpdateItem& update, uint64_t epoch, bool retains_vectors) {
    if (!update.vectors().empty() && !replacing_spaces_.insert(ListSpaces(update)).second &&
        !retains_vectors)
      update.clear_vectors();
    for (auto value = update.mutable_attributes()->begin();
         value != update.mutable_attributes()->end();) {
      value = attributes_.insert(value->first).second ? std::next(value)
                                                      : update.mutable_attributes()->erase(value);
    }
    EraseNames(*update.mutable_clear_attributes(),
               [&](const std::string& name) { return !attributes_.insert(name).second; });
    const auto is_tag_replaced = [&](const std::string& tag) {
      return IsCleared(GetTagField(tag)) || IsPartiallyCleared(GetTagField(tag)) ||
             tag_fields_.contains(std::string(GetTagField(tag))) || !tags_.insert(tag).second;
    };
    EraseNames(*update.mutable_add_tags(), is_tag_replaced);
    EraseNames(*update.mutable_remove_tags(), is_tag_replaced);
    EraseNames(*update.mutable_clear_tag_fields(), [&](const std::string& field) {
      return IsCleared(field) || IsPartiallyCleared(field) || !tag_fields_.insert(field).second;
    });
    CompactClearTags(update);

    const bool is_empty = update.vectors().empty() && update.attributes().empty() &&
                          update.clear_attributes_size() == 0 && !update.clear_tags() &&
                          update.clear_tag_fields().empty() && update.remove_tags().empty() &&
                          update.add_tags().empty();
    if (is_empty && (!update.create_if_absent() || next_creation_epoch_ == epoch)) return false;
    next_creation_epoch_ = update.create_if_absent() ? std::optional(epoch) : std::nullopt;
    return true;
  }

  bool CompactAddedVector(const v1::AddVector& addition) {
    if (!replacing_spaces_.empty() || !spaces_.insert(addition.vector().space()).second)
      return false;
    next_creation_epoch_.reset();
    return true;
  }

  // Takes a change that remains, and that replaces nothing here.
  void SkipChange(const v1::Change& change) {
    const bool creates_item = change.update().create_if_absent() && !change.has_merge_condition();
    next_creation_epoch_ = creates_item ? std::optional(change.epoch()) : std::nullopt;
  }

 private:
  // A `clear_tags` that keeps the tags of some fields.
  struct PartialClear {
    std::set<std::string, std::less<>> kept_fields;
    bool keeps_declared_fields = false;
    // A version with other columns keeps their tags, which may be any.
    std::set<std::string> columns;

    bool operator==(const PartialClear&) const = default;
  };

  void RecordOrdinaryTagFields(const v1::Change& change) {
    const auto& names = GetOrdinaryTagFields(change);
    NameSet fields(names.begin(), names.end());
    if (fields == ordinary_fields_) return;
    ordinary_fields_ = std::move(fields);
    clears_tags_ = false;
    partial_clear_.reset();
  }

  void CompactClearTags(v1::UpdateItem& update) {
    if (!update.clear_tags()) return;
    PartialClear clear = {{update.keep_tag_fields().begin(), update.keep_tag_fields().end()},
                          update.keep_declared_tag_fields(),
                          {update.tag_columns().begin(), update.tag_columns().end()}};
    if (clears_tags_ || clear == partial_clear_) {
      update.set_clear_tags(false);
      update.clear_keep_tag_fields();
      update.set_keep_declared_tag_fields(false);
      update.clear_tag_columns();
    } else if (clear == PartialClear()) {
      clears_tags_ = true;
    } else {
      partial_clear_ = std::move(clear);
    }
  }

  // Any field with a name may be declared by a version.
  bool IsPartiallyCleared(std::string_view field) const {
    return partial_clear_ && partial_clear_->columns.empty() && IsOrdinary(field) &&
           !partial_clear_->kept_fields.contains(field) &&
           (field == kUnnamedTagField || !partial_clear_->keeps_declared_fields);
  }

  bool IsCleared(std::string_view field) const { return clears_tags_ && IsOrdinary(field); }

  // A version of a space that was not active may derive any other field, which `clear_tags` keeps.
  bool IsOrdinary(std::string_view field) const {
    return field == kUnnamedTagField || ordinary_fields_.contains(std::string(field));
  }

  // Each is a space and a field, or an empty field for the space itself.
  std::set<std::pair<std::string, std::string>> derived_fields_;
  NameSet ordinary_fields_;
  NameSet attributes_;
  NameSet tags_;
  NameSet tag_fields_;
  NameSet spaces_;
  bool clears_tags_ = false;
  std::optional<PartialClear> partial_clear_;
  // The spaces of each update with vectors. One with other spaces remains, because its removal of a
  // vector can explain why an export omits the item.
  std::set<std::set<std::string>> replacing_spaces_;
  // Change.epoch of the oldest remaining change, if that has `create_if_absent`.
  std::optional<uint64_t> next_creation_epoch_;
};

// Compacts the records of one item, from the newest to the oldest.
class RecordCompactor {
 public:
  // Removes the replaced parts of the next older record, and returns whether any remains.
  bool CompactRecord(ChangeRecord& record, bool retains_vectors) {
    v1::Change& change = *record.mutable_change();
    const uint64_t position = GetOrderPosition(record.position(), change);
    if (replacement_position_ && position <= *replacement_position_) return false;
    // An export between the two positions gets this change, and not the later ones.
    if (position > lowest_position_) later_ = {};
    if (change.has_put() || change.has_delete_()) {
      replacement_position_ = position;
      later_.SkipChange(change);
    } else {
      later_.RecordDerivedTagFields(change);
      if (!(change.has_update()
                ? later_.CompactUpdate(*change.mutable_update(), change.epoch(), retains_vectors)
                : later_.CompactAddedVector(change.add_vector()))) {
        return false;
      }
    }
    lowest_position_ = position;
    return true;
  }

  // Both take a record that remains. Only after the first does it replace older records.
  void AddRecord(ChangeRecord record) { CompactRecord(record, true); }
  void SkipRecord(const ChangeRecord& record) { later_.SkipChange(record.change()); }

 private:
  LaterChanges later_;
  // The lowest order position in `later_`, and the highest of a put or a delete.
  uint64_t lowest_position_ = std::numeric_limits<uint64_t>::max();
  std::optional<uint64_t> replacement_position_;
};

}  // namespace

void CompactRecords(std::vector<ChangeRecord>& records) {
  if (records.size() < 2) return;
  std::vector<ChangeRecord> kept;
  RecordCompactor compactor;
  const std::vector<bool> is_retained = FindRetainedVectors(records);
  for (size_t i = records.size(); i-- > 0;) {
    if (compactor.CompactRecord(records[i], is_retained[i])) kept.push_back(std::move(records[i]));
  }
  std::ranges::reverse(kept);
  records = std::move(kept);
}

void CompactRecordsByProducer(std::vector<ChangeRecord>& records) {
  if (records.size() < 2) return;
  std::vector<ChangeRecord> kept;
  // By producer hash. Each also has the records without a producer, whose hash is 0.
  absl::InlinedVector<std::pair<uint32_t, RecordCompactor>, kMaxSeparateProducerCount + 1>
      compactors(1);
  uint64_t dropped_position = 0;
  for (ChangeRecord& record : records) {
    dropped_position = std::max(dropped_position, record.dropped_position());
    record.clear_dropped_position();
  }
  const std::vector<bool> is_retained = FindRetainedVectors(records);
  auto record = records.rbegin();
  const auto compact_record = [&](RecordCompactor& compactor) {
    return compactor.CompactRecord(*record, is_retained[records.rend() - record - 1]);
  };
  for (; record != records.rend(); ++record) {
    const uint32_t producer_hash = GetProducerHash(*record);
    auto own =
        std::ranges::find(compactors, producer_hash, [](auto& entry) { return entry.first; });
    if (own == compactors.end()) {
      if (compactors.size() > kMaxSeparateProducerCount) break;
      own = &compactors.emplace_back(producer_hash, compactors.front().second);
    }
    if (!compact_record(own->second)) continue;
    for (auto& [hash, compactor] : compactors) {
      if (hash == producer_hash) continue;
      producer_hash == 0 ? compactor.AddRecord(*record) : compactor.SkipRecord(*record);
    }
    kept.push_back(std::move(*record));
  }
  if (record != records.rend()) {
    dropped_position = std::max(dropped_position, record->position());
    RecordCompactor compactor;
    for (const ChangeRecord& later : kept) compactor.AddRecord(later);
    for (; record != records.rend(); ++record) {
      if (compact_record(compactor)) kept.push_back(std::move(*record));
    }
  }
  if (!kept.empty()) kept.front().set_dropped_position(dropped_position);
  std::ranges::reverse(kept);
  records = std::move(kept);
}

}  // namespace lockstep::change_log
