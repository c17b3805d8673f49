#include "change_log/writer/write_index.h"

#include "absl/container/flat_hash_set.h"
#include "change_log/history.h"
#include "change_log/origin.h"

namespace lockstep::change_log {

WriteIndex::WriteIndex(const LogFold& fold) {
  const auto add_writes = [&](const auto& writes) {
    for (const internal::MergedWrite& write : writes) {
      AddWrite(write.write_hash(), write.message_sequence(), write.origin());
    }
  };
  add_writes(fold.GetMergedWrites());
  for (const std::string& id : fold.GetProducers().ListProducerIds()) {
    for (const internal::ProducerSequence& record : fold.GetProducers().GetRecords(id)) {
      add_writes(ListWriteIdentities(fold.GetHistory(), id, record));
    }
  }
}

void WriteIndex::AddWrite(uint64_t write_hash, uint64_t message_sequence,
                          const internal::Origin& origin) {
  const internal::Origin* known = FindOrigin(write_hash, message_sequence);
  if (write_hash == 0 || (known != nullptr && !IsEarlier(origin, *known))) return;
  auto added = origins_.insert_or_assign({write_hash, message_sequence}, origin).first;
  while (added != origins_.begin() && std::prev(added)->first.first == write_hash &&
         !IsEarlier(std::prev(added)->second, origin)) {
    added = origins_.erase(std::prev(added));
  }
}

const internal::Origin* WriteIndex::FindOrigin(uint64_t write_hash,
                                               uint64_t message_sequence) const {
  const auto found = origins_.lower_bound({write_hash, message_sequence});
  return found != origins_.end() && found->first.first == write_hash ? &found->second : nullptr;
}

void InferRepetitions(
    const LogFold& fold, const ItemRecords& items, const LogFold& other,
    absl::FunctionRef<internal::Origin(uint64_t, const internal::Origin&)> find_origin,
    WriteIndex& writes) {
  // A producer's writes ascend within the log's own entries, and within a term of a merged fork.
  const auto identify_series = [&](uint32_t producer_hash, const internal::Origin& origin) {
    const bool is_own = GetPoint(fold.GetHistory(), origin.position()).term() == origin.term();
    return std::pair(producer_hash, is_own ? 0 : origin.term());
  };
  // The origin of each series' last repetition, and that of the write that it repeats.
  std::map<std::pair<uint32_t, uint64_t>, std::pair<internal::Origin, internal::Origin>> replays;
  const auto add_write = [&](uint32_t producer_hash, uint64_t hash,
                             const internal::Origin& origin) {
    const internal::Origin first = find_origin(hash, origin);
    if (!IsEarlier(first, origin)) return;
    auto& replay = replays[identify_series(producer_hash, origin)];
    if (IsEarlier(replay.first, origin)) replay = {origin, first};
  };
  // The producers of which a fold may have evicted records, and the writes that need no inference.
  absl::flat_hash_set<uint32_t> producer_hashes;
  absl::flat_hash_set<uint64_t> compared_hashes;
  for (const std::string& id : fold.GetProducers().ListProducerIds()) {
    const auto& records = fold.GetProducers().GetRecords(id);
    const auto& other_records = other.GetProducers().GetRecords(id);
    const auto has_gap = [](const auto& list) {
      return list.size() > 1 && list[1].sequence() > list[0].sequence() + 1;
    };
    if (!has_gap(records) && !has_gap(other_records)) continue;
    const uint32_t producer_hash = ComputeProducerHash(id);
    producer_hashes.insert(producer_hash);
    for (const internal::ProducerSequence& record : records) {
      const uint64_t hash = ComputeWriteHash(id, record.sequence(), record.digest());
      add_write(producer_hash, hash, GetWriteOrigin(fold.GetHistory(), record));
      if (other_records.size() > 1 && (record.sequence() <= other_records[0].sequence() ||
                                       record.sequence() >= other_records[1].sequence())) {
        compared_hashes.insert(hash);
      }
    }
  }
  const auto visit_records = [&](const auto& visitor) {
    for (const auto& [id, records] : items) {
      for (const internal::ChangeRecord& record : records) {
        if (producer_hashes.contains(record.producer_hash())) visitor(record);
      }
    }
  };
  visit_records([&](const internal::ChangeRecord& record) {
    add_write(record.producer_hash(), record.write_hash(), record.origin());
  });
  visit_records([&](const internal::ChangeRecord& record) {
    const auto replay = replays.find(identify_series(record.producer_hash(), record.origin()));
    if (replay != replays.end() && IsEarlier(record.origin(), replay->second.first) &&
        !compared_hashes.contains(record.write_hash())) {
      writes.AddWrite(record.write_hash(), 0, replay->second.second);
    }
  });
}

internal::Origin GetWriteOrigin(const internal::LogHistory& history,
                                const internal::ProducerSequence& record) {
  return record.has_origin() ? record.origin() : GetOrigin(history, record.position(), 0);
}

std::vector<internal::MergedWrite> ListWriteIdentities(const internal::LogHistory& history,
                                                       const std::string& producer_id,
                                                       const internal::ProducerSequence& record) {
  std::vector<internal::MergedWrite> writes(record.digest() == 0 ? 1 : 2);
  for (internal::MergedWrite& write : writes) {
    *write.mutable_origin() = GetWriteOrigin(history, record);
  }
  writes[0].set_write_hash(ComputeMessageHash(producer_id));
  writes[0].set_message_sequence(record.sequence());
  if (record.digest() != 0) {
    writes[1].set_write_hash(ComputeWriteHash(producer_id, record.sequence(), record.digest()));
  }
  return writes;
}

}  // namespace lockstep::change_log
