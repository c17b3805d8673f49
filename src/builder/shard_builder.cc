#include "builder/shard_builder.h"

#include <algorithm>

#include "builder/input/tag_file.h"
#include "builder/vector_storage.h"
#include "common/page_buffer.h"
#include "common/parallel.h"
#include "common/process.h"
#include "common/units.h"
#include "index/ivf/calibration.h"
#include "index/kernels/score.h"
#include "index/segment/segment_builder.h"
#include "manifest/byte_view.h"
#include "manifest/space_check.h"

namespace lockstep::builder {
namespace {

constexpr size_t kAnsweredQueryCount = 8;
// The memory that building a segment takes besides its input, in multiples of that input.
constexpr uint64_t kWorkingMemoryFactor = 2;
// What a row takes besides its vector: ids, row orders and codes.
constexpr uint64_t kRowOverheadBytes = 32;
// For the progress bar: the time to index a row, in multiples of the time to read it.
constexpr uint64_t kIndexingWork = 4;

uint64_t EstimateShardBytes(const BuildInput& input, uint32_t shard) {
  return input.shard_rows[shard].size() *
         (input.vectors->GetDimension() * sizeof(float) + kRowOverheadBytes);
}

// Scores every row, so that the answers do not depend on the index that they later test.
internal::SegmentAnswers ComputeExpectedAnswers(const index::Segment& segment,
                                                const ManifestBuilder& builder) {
  const index::MatrixView queries = builder.GetQueries();
  const index::ScoreFunction compute_score = index::GetScoreFunction(
      segment.GetSchema().metric, index::GetInstructionSet(), segment.GetVectorType());
  std::vector<std::vector<index::Hit>> best_hits(
      std::min(kAnsweredQueryCount, queries.GetRowCount()));
  for (size_t row = 0; row < segment.GetRowCount(); ++row) {
    for (size_t query = 0; query < best_hits.size(); ++query) {
      const index::Hit hit{segment.GetIds()[row],
                           compute_score(queries.GetRow(query).data(),
                                         segment.GetVectorBytes(row).data(), queries.dimension)};
      std::vector<index::Hit>& hits = best_hits[query];
      if (hits.size() == builder.samples.answer_k()) {
        if (!index::RanksBefore(hit, hits.back())) continue;
        hits.pop_back();
      }
      hits.insert(std::ranges::upper_bound(hits, hit, index::RanksBefore), hit);
    }
  }
  internal::SegmentAnswers answers;
  for (const std::vector<index::Hit>& hits : best_hits) {
    internal::ExpectedAnswer& answer = *answers.add_answers();
    for (const index::Hit& hit : hits) {
      answer.add_ids(hit.id);
      answer.add_scores(hit.score);
    }
  }
  return answers;
}

std::span<float> ViewFloats(PageBuffer& buffer) {
  return {reinterpret_cast<float*>(buffer.GetBytes().data()),
          buffer.GetBytes().size() / sizeof(float)};
}

absl::StatusOr<PageBuffer> EncodeSegment(const BuildInput& input, const ManifestBuilder& builder,
                                         uint32_t shard, PageBuffer vectors) {
  const std::vector<uint32_t>& rows = input.shard_rows[shard];
  std::vector<uint64_t> ids(rows.size());
  std::ranges::transform(rows, ids.begin(), [&](uint32_t row) { return input.ids[row]; });
  const index::RowTags tags = input.tags ? SelectRowTags(*input.tags, rows) : index::RowTags{};
  LOCKSTEP_ASSIGN_OR_RETURN(const index::VectorType vector_type,
                            RoundToVectorType(builder.manifest, ids, ViewFloats(vectors)));
  return index::BuildSegment({.schema = manifest::GetSchema(builder.manifest),
                              .shard = shard,
                              .ids = ids,
                              .vectors = {ViewFloats(vectors), builder.manifest.dimension()},
                              .vector_type = vector_type,
                              .tags = &tags,
                              .quantizer = builder.quantizer.get()});
}

absl::StatusOr<internal::SegmentReference> PutSegmentBlobs(store::Store& store,
                                                           const ManifestBuilder& builder,
                                                           const index::Segment& segment,
                                                           std::string_view segment_bytes) {
  internal::SegmentReference reference;
  reference.set_row_count(segment.GetRowCount());
  LOCKSTEP_ASSIGN_OR_RETURN(*reference.mutable_blob(), store::PutBlob(store, segment_bytes));
  std::vector<uint64_t> sorted_ids(segment.GetRowCount());
  std::ranges::transform(segment.GetRowsById(), sorted_ids.begin(),
                         [&](uint32_t row) { return segment.GetIds()[row]; });
  LOCKSTEP_ASSIGN_OR_RETURN(*reference.mutable_ids(),
                            store::PutBlob(store, manifest::ViewBytes(sorted_ids)));
  LOCKSTEP_ASSIGN_OR_RETURN(
      *reference.mutable_fingerprint(),
      store::PutBlob(store, manifest::ComputeFingerprint(segment).SerializeAsString()));
  if (builder.quantizer != nullptr) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        const std::string evidence,
        index::CollectEvidence(segment, *builder.quantizer, builder.GetQueries(),
                               builder.manifest.segments_size()));
    LOCKSTEP_ASSIGN_OR_RETURN(*reference.mutable_evidence(), store::PutBlob(store, evidence));
  }
  return reference;
}

// Writes only the elements of `builder` that belong to `shard`, so shards can be built
// concurrently.
absl::Status BuildShard(store::Store& store, const BuildInput& input, uint32_t shard,
                        PageBuffer vectors, ManifestBuilder& builder) {
  LOCKSTEP_ASSIGN_OR_RETURN(const PageBuffer bytes,
                            EncodeSegment(input, builder, shard, std::move(vectors)));
  LOCKSTEP_ASSIGN_OR_RETURN(const auto segment, index::Segment::Open(bytes.GetBytes()));
  *builder.samples.mutable_segment_answers(shard) = ComputeExpectedAnswers(*segment, builder);
  LOCKSTEP_ASSIGN_OR_RETURN(*builder.manifest.mutable_segments(shard),
                            PutSegmentBlobs(store, builder, *segment, bytes.GetStringView()));
  return absl::OkStatus();
}

absl::Status BuildGroup(store::Store& store, const BuildInput& input,
                        std::span<const uint32_t> shards, uint64_t working_bytes,
                        ProgressBar& progress, ManifestBuilder& builder) {
  std::vector<PageBuffer> vectors;
  std::vector<GatherTarget> targets;
  uint64_t largest_shard_bytes = 1;
  for (const uint32_t shard : shards) {
    const std::vector<uint32_t>& rows = input.shard_rows[shard];
    LOCKSTEP_ASSIGN_OR_RETURN(
        vectors.emplace_back(),
        PageBuffer::Allocate(rows.size() * builder.manifest.dimension() * sizeof(float)));
    targets.push_back({rows, ViewFloats(vectors.back())});
    largest_shard_bytes = std::max(largest_shard_bytes, EstimateShardBytes(input, shard));
  }
  LOCKSTEP_RETURN_IF_ERROR(
      GatherVectors(input, manifest::GetSchema(builder.manifest).metric, targets, &progress));
  const auto build_shard = [&](size_t index) {
    const uint32_t shard = shards[index];
    const absl::Status status = BuildShard(store, input, shard, std::move(vectors[index]), builder);
    progress.AddWork(kIndexingWork * input.shard_rows[shard].size());
    return AddContext(status, fmt::format("shard {}", shard));
  };
  return RunInParallel(shards.size(), build_shard,
                       working_bytes / (kWorkingMemoryFactor * largest_shard_bytes));
}

absl::Status CheckShardFits(const BuildInput& input, uint32_t shard) {
  const uint64_t required_bytes = (1 + kWorkingMemoryFactor) * EstimateShardBytes(input, shard);
  const uint64_t available_bytes = GetAvailableMemoryBytes();
  if (required_bytes <= available_bytes) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "building shard {} of {} rows needs {} of memory, but {} is available; use more shards",
      shard, input.shard_rows[shard].size(), FormatSize(required_bytes),
      FormatSize(available_bytes)));
}

}  // namespace

absl::Status BuildShards(store::Store& store, const BuildInput& input,
                         std::span<const uint32_t> shards, uint64_t memory_limit_bytes,
                         ManifestBuilder& builder) {
  uint64_t row_count = 0;
  for (const uint32_t shard : shards) {
    LOCKSTEP_RETURN_IF_ERROR(CheckShardFits(input, shard));
    row_count += input.shard_rows[shard].size();
  }
  if (input.tags.has_value()) builder.manifest.set_has_tags(true);
  ProgressBar progress("building segments", (1 + kIndexingWork) * row_count);
  const uint64_t group_limit_bytes = memory_limit_bytes / 2;
  while (!shards.empty()) {
    size_t group_size = 0;
    uint64_t group_bytes = 0;
    do {
      group_bytes += EstimateShardBytes(input, shards[group_size++]);
    } while (group_size < shards.size() &&
             group_bytes + EstimateShardBytes(input, shards[group_size]) <= group_limit_bytes);
    LOCKSTEP_RETURN_IF_ERROR(BuildGroup(
        store, input, shards.first(group_size),
        memory_limit_bytes - std::min(group_bytes, memory_limit_bytes), progress, builder));
    shards = shards.subspan(group_size);
  }
  return absl::OkStatus();
}

}  // namespace lockstep::builder
