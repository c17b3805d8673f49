#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "change_log/storage/log_reader.h"
#include "store/store.h"

namespace lockstep::change_log {

// How the parts of a checkpoint are verified. kSize also rejects a part in which an earlier read of
// the same LogStore has found a wrong digest.
enum class PartCheck : uint8_t { kSize, kDigest };

// The longest gap beyond which a search of a directory is certain to find an entry. The default is
// twice the interval of checkpoints, so that their listing shows the log beyond a longer gap.
inline constexpr uint64_t kDefaultMaxGapLength = 1024;

// Returns whether `status` says that an object is missing or corrupt, and not that a store failed.
inline bool IsDamage(const absl::Status& status) {
  return absl::IsNotFound(status) || absl::IsDataLoss(status);
}

// Returns the position in `key`, if that is an entry's or a checkpoint's below `prefix`.
std::optional<uint64_t> ParsePosition(std::string_view key, std::string_view prefix);

// A StoredLog without the state, for which no change is parsed.
struct StoredHistory {
  internal::LogHistory history;
  uint64_t checkpoint_position = 0;
  absl::Status damage;
  // Of the missing or corrupt object that `damage` names.
  std::string damaged_key;
};

// The longest intact log in a store: the result of ChooseCheckpoint, and the entries after it.
struct StoredLog {
  // Empty if the log starts at its first entry.
  internal::LogCheckpoint checkpoint;
  LogFold fold;
  // The newest of the entries that were read, oldest first.
  std::deque<EntryPointer> last_entries;
  // DATA_LOSS if the store has later objects that do not continue this log.
  absl::Status damage;

  uint64_t GetCheckpointPosition() const { return checkpoint.state().history().end().position(); }
};

// An object that a checkpoint replaces.
struct ReplacedObject : store::ObjectInfo {
  // It is the first entry of a term, so the leader before that term would use its key next.
  bool starts_term = false;
};

// Deletes the object at `key`. The first entry of a term is overwritten with a fence instead, which
// reads as a missing entry, and keeps the key in use.
absl::Status RemoveLogObject(store::Store& store, const std::string& key, bool starts_term);

// One cluster's log in the store, or in a process's copy of it. Keys are those of log_keys.h.
// Thread-safe.
class LogStore {
 public:
  LogStore(TaskScheduler& scheduler, store::Store& store, const std::string& cluster_name)
      : scheduler_(scheduler), store_(store), prefix_(GetClusterPrefix(cluster_name)) {}

  TaskScheduler& GetScheduler() const { return scheduler_; }
  const std::string& GetPrefix() const { return prefix_; }
  absl::StatusOr<std::string> ReadObject(const std::string& key,
                                         uint64_t max_size_bytes = kMaxObjectBytes) const;
  // Returns the bytes of `range`, and the size of the whole object.
  absl::StatusOr<std::pair<std::string, uint64_t>> ReadObjectRange(const std::string& key,
                                                                   store::ByteRange range) const;
  // The result also verifies the digests of parts and checkpoints. The store must outlive it.
  ObjectSource MakeSource() const { return std::bind_front(&LogStore::ReadVerifiedObject, *this); }
  absl::Status PutObject(const std::string& key, std::string_view bytes,
                         store::PutMode mode = store::PutMode::kReplace) const;
  absl::Status DeleteObject(const std::string& key) const;
  absl::Status RemoveObject(const ReplacedObject& object) const {
    return RemoveLogObject(store_, prefix_ + object.key, object.starts_term);
  }
  // The keys of the result are relative to the cluster's prefix too.
  absl::StatusOr<std::vector<store::ObjectInfo>> ListObjects(std::string_view prefix) const;
  // Returns the positions above `position` below kEntryPrefix or kCheckpointPrefix, ascending.
  absl::StatusOr<std::vector<uint64_t>> ListPositions(std::string_view prefix,
                                                      uint64_t position = 0) const;

  // Returns the last of the objects below kCheckpointPrefix, at least one if there is any. The
  // number of requests is logarithmic in that of the checkpoints.
  absl::StatusOr<std::vector<store::ObjectInfo>> ListLastCheckpoints() const;
  // Returns the highest position of an entry after `history`, also beyond a gap, or 0 if there is
  // none. Its cost does not depend on the entries of `history`.
  absl::StatusOr<uint64_t> FindLastEntryPosition(
      const internal::LogHistory& history, uint64_t max_gap_length = kDefaultMaxGapLength) const;

  // Fails with NOT_FOUND or DATA_LOSS if the part is damaged.
  absl::Status CheckPart(const PartReference& part, PartCheck check) const;
  // Returns whether, since the last call, a source of this store has been asked for a part or a
  // checkpoint that was missing or corrupt.
  bool TakeDamageSignal() const { return findings_->has_new_damage.exchange(false); }
  // Returns the DATA_LOSS for `key`, whose read has failed with `status`.
  absl::Status DescribeDamage(const std::string& key, const absl::Status& status) const;

  absl::StatusOr<StoredLog> LoadLog() const;
  absl::StatusOr<StoredHistory> LoadHistory() const;
  LogReader MakeReader(const StoredLog& log) const {
    return {scheduler_, {MakeSource()}, log.fold.GetHistory(), log.GetCheckpointPosition()};
  }
  LogReader MakeReader(const StoredHistory& log) const {
    return {scheduler_, {MakeSource()}, log.history, log.checkpoint_position};
  }
  absl::StatusOr<EntryPointer> ReadEntry(uint64_t position,
                                         uint64_t max_size_bytes = kMaxObjectBytes) const;
  // Visits the entries after `history`, and advances that. Fails with DATA_LOSS at a
  // gap or a corrupt entry.
  absl::Status ReadLaterEntries(internal::LogHistory& history, const EntryVisitor& visitor,
                                uint64_t max_gap_length = kDefaultMaxGapLength) const;

  // Returns whether the store still has the last entry of `history`. gc deletes in ascending
  // batches, so it may have freed the next keys all the same, but only below a later checkpoint.
  absl::StatusOr<bool> HoldsEnd(const internal::LogHistory& history) const;

  // Stores `entry`, which follows `history`, unless the store has it already. Fails with ABORTED if
  // another writer has used its position, and with DATA_LOSS if the store has lost the entry before
  // it. After any other error the entry may or may not be stored.
  absl::Status AppendEntry(const Entry& entry, const internal::LogHistory& history) const;
  // AppendEntry in one round trip, for the writer that has appended the last entry of `history`:
  // if it is deposed, the key of `entry` has an entry or a fence. Concurrently it checks that
  // entry, and `earlier` unless that is null. A restore may still precede the write, so the store
  // is known to have all of `history` only after a later check of its end.
  absl::Status AppendEntryInTerm(const Entry& entry, const internal::LogHistory& history,
                                 const internal::LogHistory* earlier) const;
  // HoldsEnd, with the two final errors of AppendEntry in place of false.
  absl::Status CheckEnd(const internal::LogHistory& history) const;

  // Fails with DATA_LOSS if the store lacks an entry of `history` after its newest checkpoint,
  // which is at `checkpoint_position` or later.
  absl::Status CheckEntries(const internal::LogHistory& history,
                            uint64_t checkpoint_position) const;

  // Returns the objects that `checkpoint` replaces, in the order in which to remove them.
  absl::StatusOr<std::vector<ReplacedObject>> ListReplacedObjects(
      const internal::LogCheckpoint& checkpoint) const;

 private:
  // What reads have shown. Copies of a LogStore share it.
  struct Findings {
    std::atomic<bool> has_new_damage = false;
    absl::Mutex mutex;
    std::set<std::string> corrupt_keys ABSL_GUARDED_BY(mutex);
  };

  absl::StatusOr<std::string> ReadVerifiedObject(const std::string& key,
                                                 uint64_t max_size_bytes) const;
  // Returns the first bytes of the entry or the fence at `position`.
  absl::StatusOr<std::string> ReadEntryDigest(uint64_t position) const;
  absl::Status PutEntry(const Entry& entry) const;
  // Fails with ABORTED if the store has a checkpoint after `position`.
  absl::Status CheckNoLaterCheckpoint(uint64_t position) const;
  // Returns the highest of a sample of the positions from `first_position` on that has an object,
  // or 0.
  absl::StatusOr<uint64_t> ProbeEntryPositions(uint64_t first_position,
                                               uint64_t max_gap_length) const;

  TaskScheduler& scheduler_;
  store::Store& store_;
  const std::string prefix_;
  const std::shared_ptr<Findings> findings_ = std::make_shared<Findings>();
};

}  // namespace lockstep::change_log
