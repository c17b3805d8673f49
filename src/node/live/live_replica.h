#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "cluster/blobs/loaded_manifest.h"
#include "index/live/live_shard.h"
#include "lockstep/internal/pending_items.pb.h"
#include "node/live/export_positions.h"
#include "node/live/merge_filter.h"
#include "node/live/new_rows.h"
#include "node/live/omitted_items.h"
#include "node/live/tag_corrections.h"

namespace lockstep::node {

// Equal for the shards of two versions only if the log gives them equal states. A refresh and its
// base then share one LiveReplica.
std::string MakeLiveReplicaKey(const internal::Manifest& manifest, uint32_t shard);

// A replica with the changes of the log after its export. No I/O. One thread at a time may apply
// changes; the const methods and those of GetLiveShard() are thread-safe.
class LiveReplica {
 public:
  // `segment` is that of one of the shards of `version`.
  LiveReplica(const cluster::LoadedManifest& version, std::shared_ptr<const index::Segment> segment,
              internal::IdOverrides overrides);

  v1::IdType GetIdType() const { return id_type_; }
  uint32_t GetShard() const { return segment_->GetShard(); }
  uint32_t GetShardCount() const { return shard_count_; }
  const index::LiveShardOptions& GetOptions() const { return options_; }
  const ExportPositions& GetExportPositions() const { return export_positions_; }
  index::LiveShard& GetLiveShard() const { return *live_shard_; }
  uint64_t GetSizeBytes() const { return live_shard_->GetSizeBytes() + correction_bytes_; }
  // Returns the lowest position of a change whose id or value the version's types cannot hold, or
  // UINT64_MAX.
  uint64_t GetUnfitPosition() const { return unfit_position_; }

  // Precedes ApplyChange and CommitReplay. Calls `admit_change` before it applies each record, and
  // stops at its first error.
  absl::Status AddPendingItems(const internal::PendingItems& items,
                               absl::FunctionRef<absl::Status(const v1::Change&)> admit_change);
  // Returns the memory of the buffer or the tag table that ApplyChange would allocate. These are
  // the allocations that are not in proportion to the change.
  uint64_t CountSetupBytes(uint64_t position, uint64_t id, const v1::Change& change) const;
  // Does nothing unless the id belongs to this shard and the export precedes `position`. `id` is
  // the result of change_log::ConvertId.
  void ApplyChange(uint64_t position, int64_t time_ms, uint64_t id, const v1::Change& change);
  // Replaces ApplyChange if the version's id type cannot hold the id.
  void SkipChange(uint64_t position, const v1::Change& change);
  bool HasUncommittedChanges() const { return uncommitted_position_ > 0; }
  // Makes all applied changes visible at once, at the highest of their positions.
  void CommitChanges();
  // Commits replayed changes, which give no state of an earlier position. Precedes GetSnapshot.
  void CommitReplay(uint64_t first_exact_position);

  // GetSnapshot returns null below this position.
  uint64_t GetFirstPosition() const { return first_position_; }
  // The replica has all entries up to `position`. Returns null if it lacks the state there.
  std::shared_ptr<const index::ShardSnapshot> GetSnapshot(uint64_t position) const {
    return position < first_position_ ? nullptr : live_shard_->GetSnapshot(position);
  }

 private:
  // Returns false if the change affects only other spaces.
  bool ApplyToShard(int64_t time_ms, uint64_t id, const v1::Change& change);
  // Gives the item the tags and the attributes of its exported row again, and no vector.
  void RevertRow(int64_t time_ms, uint64_t id, const v1::Change& change);
  void RecordUnfitPosition(uint64_t position);
  void CountCorrectionBytes();

  const std::shared_ptr<const index::Segment> segment_;
  const std::string space_;
  const v1::IdType id_type_;
  const uint32_t shard_count_;
  const index::LiveShardOptions options_;
  const ExportPositions export_positions_;
  const std::unique_ptr<index::LiveShard> live_shard_;
  // Those of PendingItems that no change has created or deleted yet.
  absl::flat_hash_set<std::string> uncreated_ids_;
  OmittedItems omitted_items_{space_};
  NewRows new_rows_;
  TagCorrections tag_corrections_;
  // The size of those three.
  std::atomic<uint64_t> correction_bytes_ = 0;
  std::atomic<uint64_t> unfit_position_ = UINT64_MAX;
  MergeFilter merge_filter_;
  uint64_t uncommitted_position_ = 0;
  uint64_t first_position_ = 0;
};

using LiveReplicaPointer = std::shared_ptr<LiveReplica>;

}  // namespace lockstep::node
