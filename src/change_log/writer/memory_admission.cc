#include "change_log/writer/memory_admission.h"

#include <algorithm>

#include "change_log/change_values.h"
#include "common/units.h"
#include "index/live/tag_list.h"
#include "version/id_hash.h"

namespace lockstep::change_log {
namespace {

// A buffer of rows doubles when it is full.
constexpr uint64_t kBufferGrowthFactor = 2;
// The capacity of a new buffer, in units of EstimateRowBytes.
constexpr uint64_t kFirstBufferRowCount = 4;
// A changed value copies the block of its column that has its row.
constexpr uint64_t kBlockRowCount = 64;
constexpr uint64_t kEmptyBlockBytes = 128;
constexpr uint64_t kSnapshotBytes = 2048;
// An item with more is no sample of the other items of its block.
constexpr uint64_t kMaxTypicalTagBytes = 4096;
// A column is indexed again once this many rows of its mean block have changed.
constexpr uint64_t kChangedRowsPerBlock = 4;

uint64_t CountValueBytes(const v1::AttributeValue& value) {
  return index::kNumberBytes + value.string_value().size();
}

uint64_t CountTagBytes(const google::protobuf::RepeatedPtrField<std::string>& tags) {
  uint64_t size_bytes = 0;
  for (const std::string& tag : tags) size_bytes += sizeof(index::TagHeader) + tag.size();
  return size_bytes;
}

bool HasTagChanges(const v1::UpdateItem& update) {
  return update.clear_tags() || !update.clear_tag_fields().empty() ||
         !update.remove_tags().empty() || !update.add_tags().empty();
}

// Returns the mean size of the stored tags that a node lists for the change's item: all for a new
// vector, which moves the item to another row, and otherwise those that the change may clear.
uint64_t CountListedTagBytes(const v1::Change& change, const index::TagSizes& sizes) {
  if (!ReadsTags(change)) return 0;
  if (HasVectors(change) || change.update().clear_tags()) return sizes.row_bytes;
  uint64_t size_bytes = 0;
  for (const std::string& field : change.update().clear_tag_fields())
    size_bytes += sizes.GetFieldBytes(field);
  return std::min(size_bytes, sizes.row_bytes);
}

absl::Status CheckHeadroom(const NodeCost& cost, const ClusterMemory& memory) {
  const auto headroom = memory.headroom_bytes.find(cost.node_name);
  const uint64_t size_bytes = cost.entry_bytes + cost.size_bytes + cost.setup_bytes;
  if (cost.entry_bytes == 0 || headroom == memory.headroom_bytes.end() ||
      size_bytes <= headroom->second) {
    return absl::OkStatus();
  }
  return absl::ResourceExhaustedError(fmt::format(
      "a write of {} is refused because {} can allocate {}, and needs up to {} to receive and "
      "apply it; split it, or give that process more memory",
      FormatSize(cost.entry_bytes / kEntryCopyCount), cost.node_name, FormatSize(headroom->second),
      FormatSize(size_bytes)));
}

}  // namespace

bool HasVectors(const v1::Change& change) {
  return change.has_put() || change.has_add_vector() || !change.update().vectors().empty();
}

// A new vector takes over the tags of its item.
bool ReadsTags(const v1::Change& change) {
  return !change.has_put() && (HasVectors(change) || HasTagChanges(change.update()));
}

// Of one write, in one shard of one version.
struct CostEstimator::ShardCost {
  void AddValue(uint64_t value_bytes) {
    size_bytes += 2 * value_bytes;
    block_bytes += kEmptyBlockBytes + (kBlockRowCount * value_bytes);
    ++block_count;
  }

  void AddChange(const v1::Change& change, const VersionLayout& version, uint64_t listed_bytes) {
    const v1::UpdateItem& update = change.update();
    const auto& attributes = change.has_put() ? change.put().attributes() : update.attributes();
    const uint64_t tag_bytes =
        CountTagBytes(change.put().tags()) + CountTagBytes(update.add_tags());
    if (HasVectors(change)) {
      size_bytes +=
          version.row_bytes + (2 * (tag_bytes + (version.attribute_count * sizeof(std::string))));
      for (const auto& [name, value] : attributes) size_bytes += 2 * CountValueBytes(value);
      max_row_tag_bytes = std::max(max_row_tag_bytes, tag_bytes + listed_bytes);
    } else {
      for (const auto& [name, value] : attributes) AddValue(CountValueBytes(value));
      for (int i = 0; i < update.clear_attributes_size(); ++i) AddValue(index::kNumberBytes);
      if (HasTagChanges(update))
        AddValue(sizeof(uint32_t) + tag_bytes + CountTagBytes(update.remove_tags()));
    }
    size_bytes += 2 * listed_bytes;
    block_bytes += kChangedRowsPerBlock * listed_bytes;
    // The mark of the deleted or replaced row.
    if (HasVectors(change) || change.has_delete_()) AddValue(0);
  }

  // Changes share the blocks once there are more of them than the shard has.
  uint64_t CountBytes(uint64_t max_block_count) const {
    if (block_count == 0) return 0;
    const uint64_t mean_block_bytes = block_bytes / block_count;
    // The first appended row copies the tags of the last block of the buffer, which is half full on
    // average.
    return kSnapshotBytes + size_bytes +
           (kBlockRowCount / 2 * std::min(max_row_tag_bytes, kMaxTypicalTagBytes)) +
           (mean_block_bytes * std::min(block_count, max_block_count));
  }

  uint64_t size_bytes = 0;
  uint64_t block_bytes = 0;
  uint64_t block_count = 0;
  uint64_t max_row_tag_bytes = 0;
};

uint64_t EstimateRowBytes(uint32_t dimension, v1::IdType id_type) {
  const uint64_t string_bytes =
      id_type == v1::ID_TYPE_STRING ? sizeof(uint32_t) + index::kMaxValueBytes : 0;
  return kBufferGrowthFactor * (sizeof(uint64_t) + string_bytes + (dimension * sizeof(float)));
}

VersionLayout::VersionLayout(const internal::VersionEntry& version)
    : id_type(version.columns().id_type()),
      shard_count(std::max(version.segments_size(), 1)),
      has_assigned_shards(std::ranges::any_of(version.segments(),
                                              &internal::SegmentEntry::id_overrides_size_bytes)),
      shard_row_count(version.item_count() / shard_count),
      row_bytes(EstimateRowBytes(version.dimension(), id_type)),
      attribute_count(version.columns().attributes_size()) {}

CostEstimator::CostEstimator(const ClusterMemory& memory) : memory_(memory) {
  shard_costs_.reserve(memory.versions.size());
  for (const VersionLayout& version : memory.versions)
    shard_costs_.emplace_back(version.has_assigned_shards ? 1 : version.shard_count);
}

CostEstimator::~CostEstimator() = default;

void CostEstimator::AddChange(const v1::Change& change) {
  ++change_count_;
  encoded_bytes_ += change.ByteSizeLong();
  reads_tags_ |= ReadsTags(change);
  has_vectors_ |= HasVectors(change);
  has_only_deletions_ &= change.has_delete_();
  const uint64_t listed_bytes = CountListedTagBytes(change, memory_.tag_sizes);
  for (size_t index = 0; index < shard_costs_.size(); ++index) {
    const VersionLayout& version = memory_.versions[index];
    std::vector<ShardCost>& costs = shard_costs_[index];
    if (const auto id = ConvertId(GetChangeId(change), version.id_type)) {
      costs[version::GetDefaultShard(*id, costs.size())].AddChange(change, version, listed_bytes);
    }
  }
}

std::vector<uint64_t> CostEstimator::ListShardBytes(size_t version_index) const {
  const VersionLayout& version = memory_.versions[version_index];
  const std::vector<ShardCost>& costs = shard_costs_[version_index];
  const uint64_t max_block_count = (version.shard_row_count / kBlockRowCount + 1) *
                                   (version.attribute_count + 2) * version.shard_count /
                                   costs.size();
  std::vector<uint64_t> sizes(costs.size());
  std::ranges::transform(costs, sizes.begin(),
                         [&](const ShardCost& cost) { return cost.CountBytes(max_block_count); });
  return sizes;
}

// Every process follows the whole log, whichever shards it has.
void CostEstimator::AddEntryCosts(std::vector<NodeCost>& costs) const {
  if (encoded_bytes_ <= kMaxUncountedEntryBytes) return;
  for (const auto& [name, headroom_bytes] : memory_.headroom_bytes) {
    const auto found = std::ranges::find(costs, name, &NodeCost::node_name);
    NodeCost& cost = found != costs.end() ? *found : costs.emplace_back(NodeCost{name});
    cost.entry_bytes = kEntryCopyCount * encoded_bytes_;
  }
}

NodeCost CostEstimator::SumCosts(std::span<const std::vector<uint32_t>> shards,
                                 std::span<const std::vector<uint64_t>> shard_costs) const {
  const uint64_t first_row_count = has_vectors_ ? kFirstBufferRowCount : 0;
  NodeCost cost = {.reads_tags = reads_tags_, .has_only_deletions = has_only_deletions_};
  for (size_t index = 0; index < shards.size(); ++index) {
    const VersionLayout& version = memory_.versions[index];
    const std::vector<uint64_t>& sizes = shard_costs[index];
    // A pointer for each block of each column, and the first buffer.
    const uint64_t setup_bytes = (version.shard_row_count / kBlockRowCount * sizeof(void*) *
                                  (has_only_deletions_ ? 1 : version.attribute_count + 2)) +
                                 (first_row_count * version.row_bytes);
    if (version.has_assigned_shards && !shards[index].empty()) {
      cost.size_bytes += sizes.front();
      cost.setup_bytes += std::min(shards[index].size(), change_count_) * setup_bytes;
      continue;
    }
    for (const uint32_t shard : shards[index]) {
      cost.size_bytes += sizes[shard];
      if (sizes[shard] > 0) cost.setup_bytes += setup_bytes;
    }
  }
  return cost;
}

std::vector<NodeCost> CostEstimator::ListCosts() const {
  std::vector<std::vector<uint64_t>> shard_costs;
  shard_costs.reserve(shard_costs_.size());
  for (size_t index = 0; index < shard_costs_.size(); ++index)
    shard_costs.push_back(ListShardBytes(index));
  std::vector<NodeCost> costs;
  for (const auto& [name, node] : memory_.nodes) {
    NodeCost cost = SumCosts(node.shards, shard_costs);
    if (cost.size_bytes == 0) continue;
    cost.node_name = name;
    if (!node.regular_shards.empty()) {
      const NodeCost regular = SumCosts(node.regular_shards, shard_costs);
      cost.auxiliary_bytes =
          cost.size_bytes + cost.setup_bytes - regular.size_bytes - regular.setup_bytes;
    }
    costs.push_back(std::move(cost));
  }
  AddEntryCosts(costs);
  return costs;
}

void MemoryLedger::SettleCosts(const ClusterMemory& memory) {
  std::erase_if(pending_costs_,
                [&](const auto& item) { return !memory.nodes.contains(item.first); });
  for (auto& [name, pending] : pending_costs_) {
    const uint64_t log_position = memory.nodes.at(name).log_position;
    auto& entries = pending.entries;
    for (; !entries.empty() && entries.front().log_position <= log_position; entries.pop_front())
      pending.size_bytes -= entries.front().size_bytes;
  }
}

absl::Status MemoryLedger::CheckCosts(std::span<const NodeCost> costs, const ClusterMemory& memory,
                                      bool counts_pending_costs) const {
  for (const NodeCost& cost : costs) {
    LOCKSTEP_RETURN_IF_ERROR(CheckHeadroom(cost, memory));
    const auto node = memory.nodes.find(cost.node_name);
    if (node == memory.nodes.end()) continue;
    uint64_t free_bytes =
        node->second.free_bytes + (cost.has_only_deletions ? node->second.deletion_bytes : 0);
    if (!counts_pending_costs) free_bytes += node->second.reclaimable_bytes;
    if (const auto pending = pending_costs_.find(cost.node_name);
        counts_pending_costs && pending != pending_costs_.end()) {
      free_bytes -= std::min(free_bytes, pending->second.size_bytes);
    }
    uint64_t size_bytes =
        cost.size_bytes + cost.setup_bytes + (cost.reads_tags ? node->second.tag_table_bytes : 0);
    if (!counts_pending_costs || node->second.regular_shards.empty())
      size_bytes -= cost.auxiliary_bytes;
    if (size_bytes <= free_bytes) continue;
    return absl::ResourceExhaustedError(fmt::format(
        "writes are refused because the index memory of {} has {} left for changes, and one "
        "needs up to {}; split it, roll out a newer export, or raise --index-memory-limit",
        cost.node_name, FormatSize(free_bytes), FormatSize(size_bytes)));
  }
  return absl::OkStatus();
}

void MemoryLedger::AddCosts(std::span<const NodeCost> costs, uint64_t log_position) {
  for (const NodeCost& cost : costs) {
    PendingCosts& pending = pending_costs_[cost.node_name];
    if (pending.entries.empty() || pending.entries.back().log_position != log_position)
      pending.entries.push_back({log_position});
    pending.entries.back().size_bytes += cost.size_bytes;
    pending.size_bytes += cost.size_bytes;
  }
}

}  // namespace lockstep::change_log
