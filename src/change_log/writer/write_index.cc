#include "change_log/writer/write_index.h"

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
