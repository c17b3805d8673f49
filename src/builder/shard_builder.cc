#include "builder/shard_builder.h"

#include <algorithm>

#include "builder/segment_writer.h"
#include "builder/upsert/outlier_ids.h"
#include "common/parallel.h"
#include "common/process.h"
#include "common/units.h"

namespace lockstep::builder {
namespace {

// The memory that building a segment takes besides its input, in multiples of that input.
constexpr uint64_t kWorkingMemoryFactor = 2;
// The same for rows that are read from the store, which have no input buffer yet.
constexpr uint64_t kStoredRowMemoryFactor = 1 + kWorkingMemoryFactor;
// What a row takes besides its vector: ids, row orders and codes.
constexpr uint64_t kRowOverheadBytes = 32;
// For the progress bar: the time to index a row, in multiples of the time to read it.
constexpr uint64_t kIndexingWork = 4;

class ShardProcessor {
 public:
  // The arguments outlive the object.
  ShardProcessor(const BuildInput& input, const index::Schema& schema,
                 const ShardFunction& process_shard)
      : input_(input), schema_(schema), process_shard_(process_shard) {}

  uint64_t CountRows(const ShardTask& task) const {
    return GetInputRows(task).size() + task.stored_row_count;
  }
  uint64_t EstimateInputBytes(const ShardTask& task) const {
    return GetInputRows(task).size() * GetRowBytes();
  }

  absl::Status CheckShardFits(const ShardTask& task, uint64_t available_bytes) const {
    const uint64_t required_bytes = EstimateInputBytes(task) + EstimateWorkingBytes(task);
    if (required_bytes <= available_bytes) return absl::OkStatus();
    return absl::ResourceExhaustedError(fmt::format(
        "building shard {} of {} rows needs {} of memory, but {} is available; use more shards",
        task.shard, CountRows(task), FormatSize(required_bytes), FormatSize(available_bytes)));
  }

  absl::Status ProcessGroup(std::span<const ShardTask> tasks, uint64_t working_bytes,
                            ProgressBar& progress) const {
    std::vector<PageBuffer> vectors(tasks.size());
    if (input_.vectors != nullptr) {
      std::vector<GatherTarget> targets;
      for (size_t index = 0; index < tasks.size(); ++index) {
        const std::span<const uint32_t> rows = GetInputRows(tasks[index]);
        LOCKSTEP_ASSIGN_OR_RETURN(
            vectors[index], PageBuffer::Allocate(rows.size() * schema_.dimension * sizeof(float)));
        targets.push_back({rows, ViewFloats(vectors[index])});
      }
      LOCKSTEP_RETURN_IF_ERROR(GatherVectors(input_, schema_.metric, targets, &progress));
    }
    uint64_t largest_working_bytes = 1;
    for (const ShardTask& task : tasks) {
      largest_working_bytes = std::max(largest_working_bytes, EstimateWorkingBytes(task));
    }
    const auto run_task = [&](size_t index) {
      const ShardTask& task = tasks[index];
      const absl::Status status = process_shard_(task.shard, std::move(vectors[index]));
      progress.AddWork((kIndexingWork * CountRows(task)) + task.stored_row_count);
      return AddContext(status, fmt::format("shard {}", task.shard));
    };
    return RunInParallel(tasks.size(), run_task, working_bytes / largest_working_bytes);
  }

 private:
  std::span<const uint32_t> GetInputRows(const ShardTask& task) const {
    return input_.shard_rows[task.shard];
  }
  uint64_t GetRowBytes() const { return (schema_.dimension * sizeof(float)) + kRowOverheadBytes; }
  uint64_t EstimateWorkingBytes(const ShardTask& task) const {
    return (kWorkingMemoryFactor * EstimateInputBytes(task)) +
           (kStoredRowMemoryFactor * task.stored_row_count * GetRowBytes());
  }

  const BuildInput& input_;
  const index::Schema& schema_;
  const ShardFunction& process_shard_;
};

}  // namespace

absl::Status ProcessShards(const BuildInput& input, const index::Schema& schema,
                           std::span<const ShardTask> tasks, uint64_t memory_limit_bytes,
                           const ShardFunction& process_shard) {
  if (tasks.empty()) return absl::OkStatus();
  const ShardProcessor processor(input, schema, process_shard);
  const uint64_t available_bytes = GetAvailableMemoryBytes();
  uint64_t row_count = 0;
  for (const ShardTask& task : tasks) {
    LOCKSTEP_RETURN_IF_ERROR(processor.CheckShardFits(task, available_bytes));
    row_count += processor.CountRows(task);
  }
  ProgressBar progress("building segments", (1 + kIndexingWork) * row_count);
  const uint64_t group_limit_bytes = memory_limit_bytes / 2;
  while (!tasks.empty()) {
    size_t group_size = 0;
    uint64_t group_bytes = 0;
    do {
      group_bytes += processor.EstimateInputBytes(tasks[group_size++]);
    } while (group_size < tasks.size() &&
             group_bytes + processor.EstimateInputBytes(tasks[group_size]) <= group_limit_bytes);
    LOCKSTEP_RETURN_IF_ERROR(processor.ProcessGroup(
        tasks.first(group_size), memory_limit_bytes - std::min(group_bytes, memory_limit_bytes),
        progress));
    tasks = tasks.subspan(group_size);
  }
  return absl::OkStatus();
}

absl::Status BuildShards(store::Store& store, const BuildInput& input,
                         std::span<const uint32_t> shards, uint64_t memory_limit_bytes,
                         ManifestBuilder& builder, std::span<const uint64_t> outlier_ids) {
  if (input.tags.has_value()) builder.manifest.set_has_tags(true);
  std::vector<ShardTask> tasks;
  for (const uint32_t shard : shards) tasks.push_back({.shard = shard});
  const auto build_shard = [&](uint32_t shard, PageBuffer vectors) -> absl::Status {
    const RowMetadata rows = SelectRows(input, input.shard_rows[shard]);
    std::vector<uint32_t> known_cells;
    MarkOutliers(builder.quantizer.get(), rows.ids, outlier_ids, known_cells);
    LOCKSTEP_ASSIGN_OR_RETURN(const EncodedSegment encoded,
                              EncodeSegment(builder, shard, rows, std::move(vectors), known_cells));
    return PutBaseSegment(store, encoded, builder);
  };
  return ProcessShards(input, manifest::GetSchema(builder.manifest), tasks, memory_limit_bytes,
                       build_shard);
}

}  // namespace lockstep::builder
