#pragma once

#include <string>
#include <vector>

#include "change_log/storage/log_reader.h"
#include "store/store.h"

namespace lockstep::change_log {

// The longest intact log in a store.
struct StoredLog {
  // The newest intact one, or empty.
  internal::LogCheckpoint checkpoint;
  LogFold fold;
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

  const std::string& GetPrefix() const { return prefix_; }
  absl::StatusOr<std::string> ReadObject(const std::string& key,
                                         uint64_t max_size_bytes = kMaxObjectBytes) const;
  // Returns the bytes of `range`, and the size of the whole object.
  absl::StatusOr<std::pair<std::string, uint64_t>> ReadObjectRange(const std::string& key,
                                                                   store::ByteRange range) const;
  // The store must outlive the result.
  ObjectSource MakeSource() const { return std::bind_front(&LogStore::ReadObject, *this); }
  absl::Status PutObject(const std::string& key, std::string_view bytes,
                         store::PutMode mode = store::PutMode::kReplace) const;
  absl::Status DeleteObject(const std::string& key) const;
  absl::Status RemoveObject(const ReplacedObject& object) const {
    return RemoveLogObject(store_, prefix_ + object.key, object.starts_term);
  }
  // The keys of the result are relative to the cluster's prefix too.
  absl::StatusOr<std::vector<store::ObjectInfo>> ListObjects(std::string_view prefix) const;
  // Returns the positions below kEntryPrefix or kCheckpointPrefix, ascending.
  absl::StatusOr<std::vector<uint64_t>> ListPositions(std::string_view prefix) const;

  absl::StatusOr<StoredLog> LoadLog() const;
  LogReader MakeReader(const StoredLog& log) const {
    return {scheduler_, {MakeSource()}, log.fold.GetHistory(), log.GetCheckpointPosition()};
  }

  // Returns whether the store still has the last entry of `history`. gc deletes in ascending order,
  // so it had then freed no later key before this call.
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

  // Stores the reader's checkpoint with those of its parts that are missing, and returns it.
  absl::StatusOr<internal::LogCheckpoint> CopyCheckpoint(const LogReader& reader) const;
  // Returns the objects that `checkpoint` replaces, in the order in which to remove them.
  absl::StatusOr<std::vector<ReplacedObject>> ListReplacedObjects(
      const internal::LogCheckpoint& checkpoint) const;

 private:
  // Returns the first bytes of the entry or the fence at `position`.
  absl::StatusOr<std::string> ReadEntryDigest(uint64_t position) const;
  absl::Status PutEntry(const Entry& entry) const;

  TaskScheduler& scheduler_;
  store::Store& store_;
  const std::string prefix_;
};

}  // namespace lockstep::change_log
