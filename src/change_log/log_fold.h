// The results of applying entries in order. No I/O, and not thread-safe.

#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "change_log/entry.h"
#include "change_log/log_keys.h"
#include "change_log/producer_table.h"

namespace lockstep::change_log {

inline constexpr size_t kMaxReceiptCount = 100'000;
inline constexpr size_t kMaxMergedWriteCount = 50'000;

// Fails with DATA_LOSS, and changes nothing, unless `entry` directly follows `history`.
absl::Status AdvanceHistory(const Entry& entry, internal::LogHistory& history);

// Everything that a checkpoint holds apart from its parts.
class LogFold {
 public:
  LogFold() = default;
  explicit LogFold(const internal::LogCheckpoint& checkpoint);

  // Fails like AdvanceHistory.
  absl::Status ApplyEntry(const Entry& entry);

  const internal::LogState& GetState() const { return state_; }
  const internal::LogHistory& GetHistory() const { return state_.history(); }
  uint64_t GetPosition() const { return state_.history().end().position(); }
  const ProducerTable& GetProducers() const { return producers_; }
  // The latest ones, until the log is truncated after their merge.
  const std::deque<internal::MergedWrite>& GetMergedWrites() const { return merged_writes_; }
  std::optional<uint64_t> FindReceipt(uint64_t request_hash) const;

  // Also evicts records of producers.
  internal::LogCheckpoint StartCheckpoint();

 private:
  void RecordProducer(internal::ProducerSequence record);
  void RecordReceipt(const internal::CommandReceipt& receipt);
  void RecordTagFields(const google::protobuf::RepeatedPtrField<std::string>& tags);

  internal::LogState state_;
  ProducerTable producers_;
  std::deque<internal::MergedWrite> merged_writes_;
  std::deque<uint64_t> receipt_order_;
  absl::flat_hash_map<uint64_t, uint64_t> rollout_ids_;
};

// The ids that a sequence of takedowns leaves blocked.
struct BlockedIds {
  absl::btree_set<uint64_t> ids;
  absl::btree_set<std::string> string_ids;

  void ApplyTakedown(const internal::Takedown& takedown);
  // Both of its lists are ascending.
  internal::Takedown MakeTakedown() const;
};

// Returns every part of `checkpoint`.
std::vector<PartReference> ListParts(const internal::LogCheckpoint& checkpoint);

}  // namespace lockstep::change_log
