#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "change_log/entry.h"
#include "change_log/log_source.h"
#include "change_log/writer/memory_admission.h"
#include "common/task_scheduler.h"
#include "lockstep/internal/version_entry.pb.h"
#include "store/store.h"

namespace lockstep::change_log {

using StatePointer = std::shared_ptr<const internal::LogState>;

struct LogWriterOptions {
  TaskScheduler& scheduler;
  store::Store& store;
  std::string cluster_name;
  // While this is false, and before its first append, the writer tells no follower that its last
  // entry is the end of the log.
  std::function<bool()> is_elected = [] { return true; };
  // Entries start at least this far apart.
  Duration commit_interval = std::chrono::milliseconds(20);
  // Of the writes that wait for an entry, apart from the largest one.
  uint64_t max_queued_bytes = 256 << 20;
  // A checkpoint is written after this many entries, or bytes of entries.
  uint64_t checkpoint_entry_count = 500;
  uint64_t checkpoint_bytes = 64 << 20;
  // If set, returns the processes that may have a copy of a damaged part of a checkpoint.
  std::function<std::vector<std::shared_ptr<LogSource>>()> list_copies;
};

// The only writer of a cluster's log, for one term. It commits what arrived during the previous
// commit as one entry, serves followers, and writes checkpoints in the background. Thread-safe.
//
// An append fails with UNAVAILABLE if the store has not confirmed it in time. The writer then keeps
// trying to store that entry, so it may still take effect, and it precedes every later append.
class LogWriter : public LogSource {
 public:
  // Reads the newest checkpoint and the entries after it, and writes nothing. Fails with DATA_LOSS
  // if the store has a gap or a corrupt object, which RestoreLog repairs.
  static absl::StatusOr<std::shared_ptr<LogWriter>> Open(LogWriterOptions options);

  // As of the last durable entry. An empty log has the cluster id that its first entry will hold.
  virtual StatePointer GetState() const = 0;

  // OK while the store takes entries, and UNAVAILABLE during an outage. The other two results are
  // final: ABORTED once another leader has appended, and DATA_LOSS once the store has lost an
  // entry.
  virtual absl::Status GetHealth() const = 0;
  // DATA_LOSS while the store's checkpoint is known to be damaged, and nothing has replaced it.
  virtual absl::Status GetCheckpointDamage() const = 0;

  // Returns the entry once it is durable. A full queue never refuses commands; see also
  // LogCommands.changes_versions.
  virtual absl::StatusOr<internal::LogPoint> AppendCommands(internal::LogCommands commands) = 0;
  // The same with `changes`, which are unconditional and are not validated.
  virtual absl::StatusOr<internal::LogPoint> AppendChanges(std::vector<v1::Change> changes,
                                                           internal::LogCommands commands) = 0;
  // Returns the rollout id of a durable receipt among the last 100,000.
  virtual std::optional<uint64_t> FindReceipt(uint64_t request_hash) const = 0;

  // Unless `refusal` is OK, writes fail with it from now on. Commands and writes that have only
  // deletions are unaffected.
  virtual void SetWriteRefusal(absl::Status refusal) = 0;
  // A write that a node has no memory for fails with RESOURCE_EXHAUSTED. One that fits without the
  // writes after the node's report, or in its reclaimable memory, waits for a later report.
  virtual void SetClusterMemory(ClusterMemory memory) = 0;
  virtual bool IsWriteWaitingForMemory() const = 0;
  // The error of the last write, if that was refused for its size within the last minute.
  virtual absl::Status GetMemoryRefusal() const = 0;
  // Implements WriteService.Write, apart from `wait_until_visible`.
  virtual absl::StatusOr<v1::WriteResponse> AppendWrite(v1::WriteRequest request) = 0;

  // Visits the durable changes after `position`.
  virtual absl::StatusOr<ReplayResult> ReplayChanges(uint64_t position,
                                                     const ChangeVisitor& visitor) = 0;
  // Returns a takedown that adds the whole durable blocklist, with both lists ascending.
  virtual absl::StatusOr<internal::Takedown> ReadBlocklist() = 0;
};

}  // namespace lockstep::change_log
