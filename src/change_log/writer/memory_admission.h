// Admits a write only if every node has memory for it. No I/O.

#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "common/status.h"
#include "index/live/tag_sizes.h"
#include "lockstep/internal/version_entry.pb.h"
#include "lockstep/v1/write.pb.h"

namespace lockstep::change_log {

// A process holds this many copies of an entry while it receives, saves and forwards it.
inline constexpr uint64_t kEntryCopyCount = 4;
// The copies of an entry up to this size are part of a process's fixed memory.
inline constexpr uint64_t kMaxUncountedEntryBytes = 16 << 20;

// An upper bound on the memory that a node needs for one written vector.
uint64_t EstimateRowBytes(uint32_t dimension, v1::IdType id_type);

// Return whether a node may append a row for the change, and whether it reads its item's tags.
bool HasVectors(const v1::Change& change);
bool ReadsTags(const v1::Change& change);

// The memory that writes leave free on a node, for compaction and for the replay after a restart.
inline uint64_t GetLiveMarginBytes(uint64_t live_bytes) { return live_bytes / 4; }

// The part of that margin which deletions leave too. Their marks take under 2 bytes for each row of
// a node, and they free written rows.
inline uint64_t GetDeletionMarginBytes(uint64_t live_bytes) {
  return GetLiveMarginBytes(live_bytes) / 2;
}

// What the cost of a change in one version depends on.
struct VersionLayout {
  explicit VersionLayout(const internal::VersionEntry& version);

  v1::IdType id_type;
  uint32_t shard_count;
  // An id may then belong to any shard.
  bool has_assigned_shards;
  uint64_t shard_row_count;
  uint64_t row_bytes;
  uint32_t attribute_count;
};

struct NodeMemory {
  // For the changes after `log_position`.
  uint64_t free_bytes = 0;
  uint64_t log_position = 0;
  // As in NodeReport.
  uint64_t tag_table_bytes = 0;
  // What deletions may take of the margin, beyond `free_bytes`.
  uint64_t deletion_bytes = 0;
  // For each of ClusterMemory::versions, the shards that are assigned to the node.
  std::vector<std::vector<uint32_t>> shards;
  // What `free_bytes` grows by within seconds if a write waits for memory.
  uint64_t reclaimable_bytes = 0;
  // `shards` from then on. Empty if the node has no auxiliary replicas, and so keeps them all.
  std::vector<std::vector<uint32_t>> regular_shards;
};

// What the nodes have reported last.
struct ClusterMemory {
  std::vector<VersionLayout> versions;
  std::map<std::string, NodeMemory> nodes;
  // NodeReport.memory_headroom_bytes, by the name of each node and router that reports it.
  std::map<std::string, uint64_t> headroom_bytes;
  // For LogEntry.unchecked_node_names.
  std::vector<std::string> unchecked_node_names;
  // The highest that any node reports.
  index::TagSizes tag_sizes;
  // The union of the NodeReport.tag_limit_ids, ascending.
  std::vector<uint64_t> tag_limit_ids;
};

struct NodeCost {
  std::string node_name;
  uint64_t size_bytes = 0;
  // The allocations that only the first of several writes causes.
  uint64_t setup_bytes = 0;
  // It also needs NodeMemory::tag_table_bytes.
  bool reads_tags = false;
  // It may use NodeMemory::deletion_bytes.
  bool has_only_deletions = false;
  // What the process holds beyond its index memory limit while a large entry passes through it.
  uint64_t entry_bytes = 0;
  // The part of `size_bytes` and `setup_bytes` that only auxiliary replicas need.
  uint64_t auxiliary_bytes = 0;
};

// Sums the costs of the changes of one write, and keeps none of them. Not thread-safe.
class CostEstimator {
 public:
  // `memory` outlives this object.
  explicit CostEstimator(const ClusterMemory& memory);
  ~CostEstimator();

  void AddChange(const v1::Change& change);
  // True without changes.
  bool HasOnlyDeletions() const { return has_only_deletions_; }
  // Omits the processes that the write does not affect.
  std::vector<NodeCost> ListCosts() const;

 private:
  struct ShardCost;

  // By shard. With assigned shards, one element has the cost of all.
  std::vector<uint64_t> ListShardBytes(size_t version_index) const;
  // `shard_costs` has the result of ListShardBytes for each version.
  NodeCost SumCosts(std::span<const std::vector<uint32_t>> shards,
                    std::span<const std::vector<uint64_t>> shard_costs) const;
  void AddEntryCosts(std::vector<NodeCost>& costs) const;

  const ClusterMemory& memory_;
  // By version, and then as in ListShardBytes.
  std::vector<std::vector<ShardCost>> shard_costs_;
  uint64_t change_count_ = 0;
  uint64_t encoded_bytes_ = 0;
  bool reads_tags_ = false;
  bool has_vectors_ = false;
  bool has_only_deletions_ = true;
};

// The costs of the admitted writes that the nodes' reports do not include yet. Not thread-safe.
class MemoryLedger {
 public:
  // Drops the costs that `memory` includes.
  void SettleCosts(const ClusterMemory& memory);
  // Fails with RESOURCE_EXHAUSTED if a node lacks the memory. With `counts_pending_costs`, the next
  // reports may change that, since the costs are upper bounds. Without, it assumes that the
  // nodes have unloaded their auxiliary replicas.
  absl::Status CheckCosts(std::span<const NodeCost> costs, const ClusterMemory& memory,
                          bool counts_pending_costs) const;
  // `log_position` never decreases.
  void AddCosts(std::span<const NodeCost> costs, uint64_t log_position);

 private:
  struct EntryCost {
    uint64_t log_position = 0;
    uint64_t size_bytes = 0;
  };
  struct PendingCosts {
    std::deque<EntryCost> entries;
    uint64_t size_bytes = 0;
  };

  // By node name.
  std::map<std::string, PendingCosts> pending_costs_;
};

}  // namespace lockstep::change_log
