#include "change_log/origin.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "change_log/history.h"
#include "common/digest.h"

namespace lockstep::change_log {

bool HasTermTime(const internal::LogHistory& history, uint64_t term) {
  return std::ranges::any_of(std::views::reverse(history.term_times()),
                             [&](const internal::TermTime& time) { return time.term() == term; });
}

internal::Origin GetOrigin(const internal::LogHistory& history, uint64_t position,
                           int64_t time_ms) {
  internal::Origin origin;
  origin.set_position(position);
  origin.set_term(GetPoint(history, position).term());
  const auto times = std::views::reverse(history.term_times());
  const auto time = std::ranges::find(times, origin.term(), &internal::TermTime::term);
  origin.set_order_time_ms(time == times.end() ? time_ms : time->start_time_ms());
  return origin;
}

bool IsEarlier(const internal::Origin& left, const internal::Origin& right) {
  return std::tuple(left.order_time_ms(), left.position(), left.term()) <
         std::tuple(right.order_time_ms(), right.position(), right.term());
}

bool KnowsOrigin(const internal::LogHistory& history, const internal::Origin& origin) {
  internal::LogPoint point;
  point.set_position(origin.position());
  point.set_term(origin.term());
  return !HoldsLostEntries(history, point);
}

uint64_t ComputeWriteHash(std::string_view producer_id, uint64_t sequence, uint64_t digest) {
  const auto bytes = ComputeBinaryDigest(fmt::format("{} {} {}", sequence, digest, producer_id));
  uint64_t hash = 0;
  for (const uint8_t byte : std::span(bytes).first<sizeof(hash)>()) hash = (hash << 8) | byte;
  return hash | 1;
}

uint64_t ComputeMessageHash(std::string_view producer_id) {
  return ComputeWriteHash(producer_id, /*sequence=*/0, /*digest=*/0);
}

absl::Status VisitRecords(const Entry& entry,
                          absl::FunctionRef<absl::Status(internal::ChangeRecord&)> visitor) {
  // By write hash.
  absl::flat_hash_map<uint64_t, uint32_t> producer_hashes;
  for (const internal::ProducerSequence& write : entry.header.producers()) {
    producer_hashes[ComputeWriteHash(write.producer_id(), write.sequence(), write.digest())] =
        ComputeProducerHash(write.producer_id());
  }
  const auto& spans = entry.header.spans();
  auto span = spans.begin();
  uint32_t visited_count = 0;
  internal::ChangeRecord record;
  return entry.VisitChanges([&](const v1::Change& change) {
    for (; span != spans.end() && visited_count == span->change_count(); ++span) visited_count = 0;
    ++visited_count;
    record.Clear();
    record.set_position(entry.GetPosition());
    record.set_time_ms(entry.header.time_ms());
    *record.mutable_change() = change;
    if (span != spans.end()) {
      record.set_write_hash(span->write_hash());
      record.set_message_sequence(span->message_sequence());
      if (span->has_origin()) *record.mutable_origin() = span->origin();
      record.set_producer_hash(span->has_origin() ? span->producer_hash()
                                                  : producer_hashes[span->write_hash()]);
    }
    return visitor(record);
  });
}

}  // namespace lockstep::change_log
