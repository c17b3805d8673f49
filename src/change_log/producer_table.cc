#include "change_log/producer_table.h"

#include <algorithm>
#include <ranges>

namespace lockstep::change_log {
namespace {

// Of all producers, for each of: the errors of the first and last records, and the other records.
constexpr size_t kMaxRecordBytes = 2 << 20;

// A client without a producer id draws 32 hexadecimal digits, and uses them only while it lives.
bool IsGeneratedId(const std::string& id) {
  return id.size() == 32 && id.find_first_not_of("0123456789abcdef") == std::string::npos;
}

}  // namespace

void ProducerTable::AddRecords(internal::ProducerSequence record, uint64_t position) {
  Producer& producer = producers_[record.producer_id()];
  producer.write_index = ++write_count_;
  std::vector<internal::ProducerSequence>& records = producer.records;
  if (record.replaces_records()) records.clear();
  const auto add_record = [&](internal::ProducerSequence& added) {
    if (!records.empty() && added.sequence() <= records.back().sequence()) return;
    if (added.position() == 0) added.set_position(position);
    if (records.size() == kMaxWriteRecordCount) records.erase(records.begin() + 1);
    records.push_back(std::move(added));
  };
  google::protobuf::RepeatedPtrField<internal::ProducerSequence> earlier_writes;
  earlier_writes.Swap(record.mutable_earlier_writes());
  std::ranges::for_each(earlier_writes, add_record);
  record.clear_producer_id();
  record.clear_replaces_records();
  add_record(record);
}

const std::vector<internal::ProducerSequence>& ProducerTable::GetRecords(
    const std::string& producer_id) const {
  static const std::vector<internal::ProducerSequence> kNoRecords;
  const auto producer = producers_.find(producer_id);
  return producer == producers_.end() ? kNoRecords : producer->second.records;
}

uint64_t ProducerTable::GetLastSequence(const std::string& producer_id) const {
  const auto& records = GetRecords(producer_id);
  return records.empty() ? 0 : records.back().sequence();
}

const internal::ProducerSequence* ProducerTable::FindRecord(const std::string& producer_id,
                                                            uint64_t sequence) const {
  const auto& records = GetRecords(producer_id);
  const auto record =
      std::ranges::lower_bound(records, sequence, {}, &internal::ProducerSequence::sequence);
  return record != records.end() && record->sequence() == sequence ? &*record : nullptr;
}

std::vector<std::string> ProducerTable::ListProducerIds() const {
  std::vector<std::pair<uint64_t, const std::string*>> order;
  order.reserve(producers_.size());
  for (const auto& [id, producer] : producers_) order.emplace_back(producer.write_index, &id);
  std::ranges::sort(order);
  std::vector<std::string> ids;
  ids.reserve(order.size());
  for (const auto& [write_index, id] : order) ids.push_back(*id);
  return ids;
}

internal::ProducerSequence ProducerTable::DescribeProducer(const std::string& producer_id) const {
  const auto& records = GetRecords(producer_id);
  internal::ProducerSequence description = records.back();
  description.set_producer_id(producer_id);
  description.mutable_earlier_writes()->Add(records.begin(), records.end() - 1);
  return description;
}

void ProducerTable::EvictRecords() {
  size_t named_count = 0;
  size_t generated_count = 0;
  size_t error_bytes = 0;
  size_t record_bytes = 0;
  std::vector<std::string> ids = ListProducerIds();
  std::ranges::stable_partition(
      ids, [&](const std::string& id) { return GetRecords(id).back().state().empty(); });
  for (const std::string& id : std::views::reverse(ids)) {
    if (++(IsGeneratedId(id) ? generated_count : named_count) > kMaxProducerCount) {
      producers_.erase(id);
      continue;
    }
    std::vector<internal::ProducerSequence>& records = producers_.at(id).records;
    auto oldest = records.end() - 1;
    while (oldest - records.begin() > 1 && record_bytes < kMaxRecordBytes) {
      record_bytes += (--oldest)->ByteSizeLong();
    }
    if (oldest - records.begin() > 1) {
      records.erase(records.begin() + 1, oldest);
      records.shrink_to_fit();
    }
    for (internal::ProducerSequence* record : {&records.back(), &records.front()}) {
      if (record->error_indexes().empty()) continue;
      if (error_bytes < kMaxRecordBytes) {
        error_bytes += record->ByteSizeLong();
        continue;
      }
      // Without its errors, the record cannot answer a repetition.
      internal::ProducerSequence bare;
      bare.set_sequence(record->sequence());
      bare.set_state(record->state());
      bare.set_position(record->position());
      if (record->has_origin()) *bare.mutable_origin() = record->origin();
      *record = std::move(bare);
    }
  }
}

}  // namespace lockstep::change_log
