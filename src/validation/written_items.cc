#include "validation/written_items.h"

#include <algorithm>

#include "change_log/change_values.h"
#include "change_log/merge_condition.h"
#include "version/id_hash.h"

namespace lockstep::validation {
namespace {

// An item's entries in the hash tables here and in log_overlay.cc.
constexpr size_t kItemOverheadBytes = 256;

std::string SerializeRecord(uint64_t position, const v1::Change& change) {
  internal::ChangeRecords records;
  internal::ChangeRecord& record = *records.add_records();
  record.set_position(position);
  v1::Change& copy = *record.mutable_change() = change;
  if (copy.has_add_vector()) copy.mutable_add_vector()->mutable_vector()->clear_values();
  if (copy.has_put() || copy.has_update()) {
    auto& vectors = *(copy.has_put() ? copy.mutable_put()->mutable_vectors()
                                     : copy.mutable_update()->mutable_vectors());
    for (v1::ItemVector& vector : vectors) vector.clear_values();
  }
  return records.SerializeAsString();
}

}  // namespace

const v1::ItemVector* FindVector(const v1::Change& change, const std::string& space) {
  if (change.add_vector().vector().space() == space) return &change.add_vector().vector();
  const auto& vectors = change.has_put() ? change.put().vectors() : change.update().vectors();
  const auto found = std::ranges::find(vectors, space, &v1::ItemVector::space);
  return found == vectors.end() ? nullptr : &*found;
}

bool ChangesVector(const v1::Change& change, const std::string& space) {
  return change.has_put() || change.has_delete_() || !change.update().vectors().empty() ||
         FindVector(change, space) != nullptr;
}

internal::ChangeRecords WrittenItem::ParseRecords() const {
  internal::ChangeRecords records;
  records.ParseFromString(record_bytes);
  return records;
}

absl::Status WrittenItems::ReadLog(const LogReplayer& replay_log, uint64_t position) {
  const auto add_change = [this](uint64_t change_position, int64_t, const v1::Change& change) {
    AddChange(change_log::GetOrderPosition(change_position, change), change);
    return absl::OkStatus();
  };
  return AddContext(replay_log(position, add_change).status(), "cannot read the change log");
}

double WrittenItems::GetItemWeight(uint64_t id) const {
  return version::GetSamplingHash(id) <= GetHashLimit() ? GetSampleWeight() : 0;
}

void WrittenItems::AddChange(uint64_t position, const v1::Change& change) {
  const std::string& written_id = change_log::GetChangeId(change);
  auto id = change_log::ConvertId(written_id, candidate_.columns().id_type());
  if (!id) id = change_log::ConvertId(written_id, reference_.columns().id_type());
  if (!id) return;
  const bool is_required = required_ids_.contains(*id);
  if (!is_required && (max_size_bytes_ == 0 || GetItemWeight(*id) == 0)) return;
  const auto [entry, is_new] = items_.try_emplace(*id);
  WrittenItem& item = entry->second;
  const std::string record = SerializeRecord(position, change);
  item.record_bytes += record;
  if (ChangesVector(change, reference_.space())) {
    item.vector_position = position;
    item.vector.clear();
    const v1::ItemVector* const vector = FindVector(change, reference_.space());
    if (is_required && vector != nullptr &&
        std::cmp_equal(vector->values_size(), reference_.dimension())) {
      item.vector.assign(vector->values().begin(), vector->values().end());
    }
  }
  if (is_required) return;
  size_bytes_ += record.size() + (is_new ? kItemOverheadBytes : 0);
  while (size_bytes_ > max_size_bytes_ && GetHashLimit() > 1) HalveSample();
}

void WrittenItems::HalveSample() {
  ++halving_count_;
  absl::erase_if(items_, [this](const auto& entry) {
    if (GetItemWeight(entry.first) > 0 || required_ids_.contains(entry.first)) return false;
    size_bytes_ -= entry.second.record_bytes.size() + kItemOverheadBytes;
    return true;
  });
}

}  // namespace lockstep::validation
