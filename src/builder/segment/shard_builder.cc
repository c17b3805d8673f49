#include "builder/segment/shard_builder.h"

#include <algorithm>
#include <functional>

#include "builder/segment/outlier_ids.h"
#include "builder/segment/segment_writer.h"
#include "common/parallel.h"
#include "common/process.h"
#include "common/units.h"

namespace lockstep::builder {
namespace {

// The memory that building a segment takes besides its input, in multiples of that input.
constexpr uint64_t kWorkingMemoryFactor = 2;
// What a row takes besides its vector: ids, row orders and codes.
constexpr uint64_t kRowOverheadBytes = 32;
// For the progress bar: the time to index a row, in multiples of the time to read it.
constexpr uint64_t kIndexingWork = 4;

// `vectors` holds those of the shard's rows of the input.
using ShardFunction = std::function<absl::Status(uint32_t shard, PageBuffer vectors)>;

class ShardProcessor {
 public:
  // The arguments outlive the object.
  ShardProcessor(const BuildInput& input, const index::Schema& schema,
                 const ShardFunction& process_shard)
      : input_(input), schema_(schema), process_shard_(process_shard) {}

  uint64_t CountRows(uint32_t shard) const { return GetInputRows(shard).size(); }
  uint64_t EstimateInputBytes(uint32_t shard) const {
    return GetInputRows(shard).size() * GetRowBytes();
  }

  absl::Status CheckShardFits(uint32_t shard, uint64_t available_bytes) const {
    const uint64_t required_bytes = EstimateInputBytes(shard) + EstimateWorkingBytes(shard);
    if (required_bytes <= available_bytes) return absl::OkStatus();
    return absl::ResourceExhaustedError(fmt::format(
        "building shard {} of {} rows needs {} of memory, but {} is available; use more shards",
        shard, CountRows(shard), FormatSize(required_bytes), FormatSize(available_bytes)));
  }

  absl::Status ProcessGroup(std::span<const uint32_t> shards, uint64_t working_bytes,
                            ProgressBar& progress) const {
    std::vector<PageBuffer> vectors(shards.size());
    std::vector<GatherTarget> targets;
    for (size_t index = 0; index < shards.size(); ++index) {
      const std::span<const uint32_t> rows = GetInputRows(shards[index]);
      LOCKSTEP_ASSIGN_OR_RETURN(
          vectors[index], PageBuffer::Allocate(rows.size() * schema_.dimension * sizeof(float)));
      targets.push_back({rows, ViewFloats(vectors[index])});
    }
    LOCKSTEP_RETURN_IF_ERROR(GatherVectors(input_, schema_.metric, targets, &progress));
    uint64_t largest_working_bytes = 1;
    for (const uint32_t shard : shards) {
      largest_working_bytes = std::max(largest_working_bytes, EstimateWorkingBytes(shard));
    }
    const auto run_task = [&](size_t index) {
      const uint32_t shard = shards[index];
      const absl::Status status = process_shard_(shard, std::move(vectors[index]));
      progress.AddWork(kIndexingWork * CountRows(shard));
      return AddContext(status, fmt::format("shard {}", shard));
    };
    return RunInParallel(shards.size(), run_task, working_bytes / largest_working_bytes);
  }

 private:
  std::span<const uint32_t> GetInputRows(uint32_t shard) const { return input_.shard_rows[shard]; }
  uint64_t GetRowBytes() const { return (schema_.dimension * sizeof(float)) + kRowOverheadBytes; }
  uint64_t EstimateWorkingBytes(uint32_t shard) const {
    return kWorkingMemoryFactor * EstimateInputBytes(shard);
  }

  const BuildInput& input_;
  const index::Schema& schema_;
  const ShardFunction& process_shard_;
};

absl::Status ProcessShards(const BuildInput& input, const index::Schema& schema,
                           std::span<const uint32_t> shards, uint64_t memory_limit_bytes,
                           const ShardFunction& process_shard) {
  if (shards.empty()) return absl::OkStatus();
  const ShardProcessor processor(input, schema, process_shard);
  const uint64_t available_bytes = GetAvailableMemoryBytes();
  uint64_t row_count = 0;
  for (const uint32_t shard : shards) {
    LOCKSTEP_RETURN_IF_ERROR(processor.CheckShardFits(shard, available_bytes));
    row_count += processor.CountRows(shard);
  }
  ProgressBar progress("building segments", (1 + kIndexingWork) * row_count);
  const uint64_t group_limit_bytes = memory_limit_bytes / 2;
  while (!shards.empty()) {
    size_t group_size = 0;
    uint64_t group_bytes = 0;
    do {
      group_bytes += processor.EstimateInputBytes(shards[group_size++]);
    } while (group_size < shards.size() &&
             group_bytes + processor.EstimateInputBytes(shards[group_size]) <= group_limit_bytes);
    LOCKSTEP_RETURN_IF_ERROR(processor.ProcessGroup(
        shards.first(group_size), memory_limit_bytes - std::min(group_bytes, memory_limit_bytes),
        progress));
    shards = shards.subspan(group_size);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status BuildShards(store::Store& store, const BuildInput& input,
                         std::span<const uint32_t> shards, uint64_t memory_limit_bytes,
                         ManifestBuilder& builder, std::span<const uint64_t> outlier_ids) {
  if (input.tags.has_value()) builder.manifest.set_has_tags(true);
  const auto build_shard = [&](uint32_t shard, PageBuffer vectors) -> absl::Status {
    const RowMetadata rows = SelectRows(input, input.shard_rows[shard]);
    std::vector<uint32_t> known_cells;
    MarkOutliers(builder.quantizer.get(), rows.ids, outlier_ids, known_cells);
    LOCKSTEP_ASSIGN_OR_RETURN(const EncodedSegment encoded,
                              EncodeSegment(builder, shard, rows, std::move(vectors), known_cells));
    return PutSegment(store, encoded, builder);
  };
  return ProcessShards(input, version::GetSchema(builder.manifest), shards, memory_limit_bytes,
                       build_shard);
}

}  // namespace lockstep::builder
