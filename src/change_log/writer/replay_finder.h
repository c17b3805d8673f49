#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "change_log/log_fold.h"

namespace lockstep::change_log {

// Finds the writes of one log that repeat writes which the other log no longer identifies. They
// precede a repetition that it does identify, by the same producer. No I/O, and not thread-safe.
class ReplayFinder {
 public:
  // Returns the earliest origin of a write hash, given one of its origins.
  using OriginFinder = std::function<internal::Origin(uint64_t, const internal::Origin&)>;

  // `fold` must outlive this object. Both logs share the entries up to `base_position`.
  ReplayFinder(const LogFold& fold, const LogFold& other, uint64_t base_position,
               OriginFinder find_origin);

  // False if the producers' records suffice to compare all writes.
  bool NeedsRecords() const { return !producer_hashes_.empty(); }
  // Call it for each record of the log before the other methods.
  void AddRecord(const internal::ChangeRecord& record);
  // Returns the origin that the write of `record` gets as an inferred repetition, or null.
  const internal::Origin* InferOrigin(const internal::ChangeRecord& record) const;
  // Returns the producer's id if nothing shows whether `record`, which is no known repetition, is
  // an unknown one. Otherwise returns null.
  const std::string* FindUncomparedProducer(const internal::ChangeRecord& record) const;

 private:
  // A producer's hash, and the term of a merged fork or 0. Its writes ascend within each.
  using SeriesKey = std::pair<uint32_t, uint64_t>;

  struct Replay {
    // Of the series' last repetition, and of the write that it repeats.
    internal::Origin last_origin;
    internal::Origin first_origin;
  };

  // The writes after the base of which the other log has evicted the records.
  struct Gap {
    std::string producer_id;
    internal::Origin end_origin;
  };

  SeriesKey GetSeriesKey(uint32_t producer_hash, const internal::Origin& origin) const;
  // Returns whether the write is a repetition.
  bool AddWrite(uint32_t producer_hash, uint64_t write_hash, const internal::Origin& origin);

  const internal::LogHistory& history_;
  const OriginFinder find_origin_;
  std::map<SeriesKey, Replay> replays_;
  // The producers of which a fold may have evicted records, and the writes that need no inference.
  absl::flat_hash_set<uint32_t> producer_hashes_;
  absl::flat_hash_set<uint64_t> compared_hashes_;
  // By producer hash, unless a compared write shows that the producer is not replaying.
  absl::flat_hash_map<uint32_t, Gap> gaps_;
};

}  // namespace lockstep::change_log
