#include "change_log/writer/replay_finder.h"

#include "change_log/history.h"
#include "change_log/origin.h"
#include "change_log/writer/write_index.h"

namespace lockstep::change_log {
namespace {

bool HasGap(const std::vector<internal::ProducerSequence>& records) {
  return records.size() > 1 && records[1].sequence() > records[0].sequence() + 1;
}

}  // namespace

ReplayFinder::ReplayFinder(const LogFold& fold, const LogFold& other, uint64_t base_position,
                           OriginFinder find_origin)
    : history_(fold.GetHistory()), find_origin_(std::move(find_origin)) {
  for (const std::string& id : fold.GetProducers().ListProducerIds()) {
    const auto& records = fold.GetProducers().GetRecords(id);
    const auto& other_records = other.GetProducers().GetRecords(id);
    if (!HasGap(records) && !HasGap(other_records)) continue;
    const uint32_t producer_hash = ComputeProducerHash(id);
    producer_hashes_.insert(producer_hash);
    bool has_new_write = false;
    for (const internal::ProducerSequence& record : records) {
      const uint64_t hash = ComputeWriteHash(id, record.sequence(), record.digest());
      const bool is_repetition = AddWrite(producer_hash, hash, GetWriteOrigin(history_, record));
      if (other_records.size() > 1 && (record.sequence() <= other_records[0].sequence() ||
                                       record.sequence() >= other_records[1].sequence())) {
        compared_hashes_.insert(hash);
        has_new_write |= !is_repetition && record.position() > base_position;
      }
    }
    if (!has_new_write && HasGap(other_records) && other_records[1].position() > base_position) {
      gaps_[producer_hash] = {id, GetWriteOrigin(other.GetHistory(), other_records[1])};
    }
  }
}

void ReplayFinder::AddRecord(const internal::ChangeRecord& record) {
  if (!producer_hashes_.contains(record.producer_hash())) return;
  AddWrite(record.producer_hash(), record.write_hash(), record.origin());
}

const internal::Origin* ReplayFinder::InferOrigin(const internal::ChangeRecord& record) const {
  const auto replay = replays_.find(GetSeriesKey(record.producer_hash(), record.origin()));
  const bool is_inferred = replay != replays_.end() &&
                           IsEarlier(record.origin(), replay->second.last_origin) &&
                           !compared_hashes_.contains(record.write_hash());
  return is_inferred ? &replay->second.first_origin : nullptr;
}

const std::string* ReplayFinder::FindUncomparedProducer(
    const internal::ChangeRecord& record) const {
  const auto gap = gaps_.find(record.producer_hash());
  const bool is_uncompared = gap != gaps_.end() &&
                             IsEarlier(gap->second.end_origin, record.origin()) &&
                             !compared_hashes_.contains(record.write_hash());
  return is_uncompared ? &gap->second.producer_id : nullptr;
}

ReplayFinder::SeriesKey ReplayFinder::GetSeriesKey(uint32_t producer_hash,
                                                   const internal::Origin& origin) const {
  const bool is_own = GetPoint(history_, origin.position()).term() == origin.term();
  return {producer_hash, is_own ? 0 : origin.term()};
}

bool ReplayFinder::AddWrite(uint32_t producer_hash, uint64_t write_hash,
                            const internal::Origin& origin) {
  const internal::Origin first = find_origin_(write_hash, origin);
  if (!IsEarlier(first, origin)) return false;
  Replay& replay = replays_[GetSeriesKey(producer_hash, origin)];
  if (IsEarlier(replay.last_origin, origin)) replay = {origin, first};
  return true;
}

}  // namespace lockstep::change_log
