#include "node/live/omitted_items.h"

#include <iterator>

#include "change_log/change_values.h"
#include "change_log/compaction.h"

namespace lockstep::node {
namespace {

using change_log::OmissionState;

// An item's share of the hash table, and the allocator's overhead for its two strings.
constexpr uint64_t kItemOverheadBytes = 160;

}  // namespace

void OmittedItems::AddRecord(const internal::ChangeRecord& record, OmissionState state) {
  const auto [entry, is_new] = items_.try_emplace(change_log::GetChangeId(record.change()));
  internal::ChangeRecords records;
  *records.add_records() = record;
  entry->second.state = state;
  entry->second.record_bytes += records.SerializeAsString();
  size_bytes_ += records.ByteSizeLong() + (is_new ? kItemOverheadBytes : 0);
}

std::vector<internal::ChangeRecord> OmittedItems::RecordChange(const v1::Change& change) {
  if (items_.empty()) return {};
  auto entry = items_.extract(change_log::GetChangeId(change));
  if (!entry) return {};
  const Item& item = entry.mapped();
  size_bytes_ -= item.record_bytes.size() + kItemOverheadBytes;
  const OmissionState state = AdvanceOmissionState(item.state, change, space_, build_epoch_);
  if (state == OmissionState::kDiscarded) return {};
  internal::ChangeRecords parsed;
  parsed.ParseFromString(item.record_bytes);
  std::vector records(std::make_move_iterator(parsed.mutable_records()->begin()),
                      std::make_move_iterator(parsed.mutable_records()->end()));
  if (state == OmissionState::kExplained) return records;
  if (change.has_update()) {
    (*records.emplace_back().mutable_change() = change).mutable_update()->clear_vectors();
    change_log::CompactRecords(records);
  }
  for (const internal::ChangeRecord& record : records) AddRecord(record, state);
  return {};
}

}  // namespace lockstep::node
