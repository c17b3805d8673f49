#include "index/ivf/calibration/streamed_catalog.h"

#include <fcntl.h>
#include <oneapi/tbb/enumerable_thread_specific.h>
#include <oneapi/tbb/parallel_for.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <string>

#include "absl/cleanup/cleanup.h"
#include "common/parallel.h"
#include "index/merged_lists.h"
#include "index/searcher.h"
#include "index/segment/segment_builder.h"

namespace lockstep::index {
namespace {

using RowRange = StreamedCatalog::RowRange;

// A search of fewer rows may score all of them, so their vectors stay in memory.
constexpr size_t kMinStreamedRowCount = 5000;
// The vectors that one step of a merge reads.
constexpr uint64_t kMaxMergeStepBytes = uint64_t{1} << 30;
// The values in one temporary exact segment, and in those of one step of an exact search.
constexpr uint64_t kMaxChunkValueCount = 1 << 21;
constexpr uint64_t kMinStepValueCount = 1 << 19;
constexpr uint64_t kMaxStepValueCount = 1 << 25;
// A step holds each value as stored, as float32, and in an exact segment. It takes a quarter of the
// memory limit.
constexpr uint64_t kLimitBytesPerStepValue = 4 * (4 + 4 + 5);
constexpr size_t kBatchSize = 64;
constexpr size_t kMaxConcurrentReadCount = 16;

// Returns zero-filled memory that the kernel can write to a temporary file and reclaim.
absl::StatusOr<PageBuffer> AllocateInTemporaryFile(size_t size_bytes) {
  const char* const variable = std::getenv("TMPDIR");  // NOLINT(concurrency-mt-unsafe)
  const std::string directory = variable != nullptr && *variable != '\0' ? variable : "/var/tmp";
  const auto make_error = [&] {
    return absl::ResourceExhaustedError(
        MakeErrnoStatus(fmt::format("the {} bytes of codes for calibration exceed half of "
                                    "--memory-limit, and cannot be written to TMPDIR ({})",
                                    size_bytes, directory))
            .message());
  };
  LOCKSTEP_ASSIGN_OR_RETURN(PageBuffer buffer, PageBuffer::Allocate(size_bytes));
  std::string path = directory + "/lockstep-codes-XXXXXX";
  const int descriptor = mkostemp(path.data(), O_CLOEXEC);
  if (descriptor < 0) return make_error();
  const absl::Cleanup close_file = [descriptor] { close(descriptor); };
  unlink(path.c_str());
  // Without reserved blocks, a full disk would raise SIGBUS.
  errno = posix_fallocate(descriptor, 0, static_cast<off_t>(size_bytes));
  if (errno != 0 || mmap(buffer.GetBytes().data(), size_bytes, PROT_READ | PROT_WRITE,
                         MAP_SHARED | MAP_FIXED, descriptor, 0) == MAP_FAILED) {
    return make_error();
  }
  return buffer;
}

// Returns all rows in chunks, and those in steps of up to `max_step_row_count` rows.
std::vector<std::vector<RowRange>> ListSearchSteps(std::span<const Segment* const> segments,
                                                   uint32_t max_chunk_row_count,
                                                   uint64_t max_step_row_count) {
  std::vector<std::vector<RowRange>> steps;
  uint64_t step_row_count = max_step_row_count;
  for (uint32_t segment = 0; segment < segments.size(); ++segment) {
    const auto row_count = static_cast<uint32_t>(segments[segment]->GetRowCount());
    for (uint32_t row = 0; row < row_count; row += max_chunk_row_count) {
      const RowRange chunk = {segment, row, std::min(max_chunk_row_count, row_count - row)};
      step_row_count += chunk.row_count;
      // Hit::location identifies a chunk of a step.
      if (step_row_count > max_step_row_count || steps.back().size() == kLocationShardModulus) {
        steps.emplace_back();
        step_row_count = chunk.row_count;
      }
      steps.back().push_back(chunk);
    }
  }
  return steps;
}

struct ExactChunk {
  PageBuffer bytes;
  std::unique_ptr<Segment> segment;
};

ExactChunk BuildExactChunk(const Segment& segment, const RowRange& rows, uint32_t shard) {
  const Schema& schema = segment.GetSchema();
  std::vector<float> values(size_t{rows.row_count} * schema.dimension);
  segment.ReadVectors(rows.first_row, values);
  ExactChunk chunk;
  chunk.bytes = BuildSegment({.schema = {schema.metric, IndexType::kExact, schema.dimension},
                              .shard = shard,
                              .ids = segment.GetIds().subspan(rows.first_row, rows.row_count),
                              .vectors = {values, schema.dimension}})
                    .value();
  chunk.segment = Segment::Open(chunk.bytes.GetBytes()).value();
  return chunk;
}

// Merges the hits of `queries` in `chunks`, which have the rows of `ranges`, into `true_hits`.
void SearchChunks(Searcher& searcher, std::span<const Segment* const> chunks,
                  std::span<const RowRange> ranges, std::vector<SearchQuery> queries,
                  std::span<std::vector<Hit>> true_hits) {
  for (size_t i = 0; i < queries.size(); ++i) {
    queries[i].segments = chunks;
    if (true_hits[i].size() == queries[i].limit)
      queries[i].minimum_score = true_hits[i].back().score;
  }
  auto results = searcher.Search(queries, nullptr);
  std::vector<Hit> merged;
  for (size_t i = 0; i < queries.size(); ++i) {
    std::vector<Hit>& hits = results[i].value().hits;
    for (Hit& hit : hits) hit.location = ranges[hit.location % kLocationShardModulus].segment;
    merged.clear();
    std::ranges::merge(true_hits[i], hits, std::back_inserter(merged), RanksBefore);
    merged.resize(std::min<size_t>(merged.size(), queries[i].limit));
    true_hits[i] = merged;
  }
}

}  // namespace

absl::StatusOr<StreamedCatalog> StreamedCatalog::Open(std::span<const SegmentSource> sources,
                                                      uint64_t memory_limit_bytes) {
  StreamedCatalog catalog({});
  catalog.memory_limit_bytes_ = memory_limit_bytes;
  std::vector<PartialSegment>& partial_segments = catalog.partial_segments_;
  partial_segments.resize(sources.size());
  LOCKSTEP_RETURN_IF_ERROR(RunInParallel(sources.size(), [&](size_t i) -> absl::Status {
    LOCKSTEP_ASSIGN_OR_RETURN(
        partial_segments[i],
        PartialSegment::OpenWithoutColumns(sources[i].fill_range, sources[i].size_bytes));
    return absl::OkStatus();
  }));
  uint64_t vector_bytes = 0;
  uint64_t max_segment_bytes = 1;
  for (const PartialSegment& partial : partial_segments) {
    const Segment& segment = *catalog.segments_.emplace_back(&partial.GetSegment());
    const uint64_t segment_bytes = segment.GetRowCount() * segment.GetVectorBytes(0).size();
    vector_bytes += segment_bytes;
    max_segment_bytes = std::max(max_segment_bytes, segment_bytes);
  }
  catalog.is_streamed_ =
      vector_bytes > memory_limit_bytes / 2 && catalog.CountRows() >= kMinStreamedRowCount;
  const auto read_vectors = [&](size_t i) {
    return catalog.is_streamed_ ? partial_segments[i].ComputeMissingChecksums()
                                : partial_segments[i].LoadAllVectors();
  };
  LOCKSTEP_RETURN_IF_ERROR(
      RunInParallel(sources.size(), read_vectors,
                    std::clamp<uint64_t>(memory_limit_bytes / 2 / max_segment_bytes, 1,
                                         kMaxConcurrentReadCount)));
  return catalog;
}

size_t StreamedCatalog::CountRows() const {
  size_t row_count = 0;
  for (const Segment* segment : segments_) row_count += segment->GetRowCount();
  return row_count;
}

absl::Status StreamedCatalog::VisitRanges(std::span<const RowRange> ranges,
                                          absl::FunctionRef<void()> visit) {
  if (!is_streamed_) {
    visit();
    return absl::OkStatus();
  }
  const absl::Status status = RunInParallel(segments_.size(), [&](size_t segment) -> absl::Status {
    for (const RowRange& range :
         std::ranges::equal_range(ranges, segment, {}, &RowRange::segment)) {
      LOCKSTEP_RETURN_IF_ERROR(
          partial_segments_[segment].LoadVectorRange(range.first_row, range.row_count));
    }
    return absl::OkStatus();
  });
  if (status.ok()) visit();
  for (PartialSegment& partial : partial_segments_) partial.ReleaseVectors();
  return status;
}

absl::StatusOr<std::vector<float>> StreamedCatalog::ReadVectors(std::span<const RowRange> ranges) {
  std::vector<float> values;
  LOCKSTEP_RETURN_IF_ERROR(VisitRanges(ranges, [&] {
    for (const RowRange& range : ranges) {
      const Segment& segment = *segments_[range.segment];
      const size_t value_count = size_t{range.row_count} * segment.GetSchema().dimension;
      values.resize(values.size() + value_count);
      segment.ReadVectors(range.first_row, std::span(values).last(value_count));
    }
  }));
  return values;
}

absl::StatusOr<std::vector<std::shared_ptr<const MergedLists>>> StreamedCatalog::MergeLists(
    const Quantizer& quantizer) {
  if (!is_streamed_) return MergedLists::MergeAll(segments_, &quantizer);
  uint64_t remaining_bytes = memory_limit_bytes_ / 2;
  const auto allocate = [&](size_t size_bytes) {
    if (size_bytes > remaining_bytes) return AllocateInTemporaryFile(size_bytes);
    remaining_bytes -= size_bytes;
    return PageBuffer::Allocate(size_bytes);
  };
  const uint32_t end_cell = quantizer.GetModel().GetOutlierCell() + 1;
  const uint64_t max_step_bytes = std::min(memory_limit_bytes_ / 4, kMaxMergeStepBytes);
  // A segment's rows are ordered by cell, so each step reads one range of each segment.
  const auto run_steps = [&](std::span<const Segment* const> segments,
                             const MergedLists::CellEncoder& encode_cells) -> absl::Status {
    std::vector<RowRange> ranges;
    for (const Segment* segment : segments)
      ranges.push_back(
          {static_cast<uint32_t>(std::ranges::find(segments_, segment) - segments_.begin())});
    for (uint32_t cell = 0; cell < end_cell;) {
      const uint32_t first_cell = cell;
      for (uint64_t step_bytes = 0; cell < end_cell && step_bytes <= max_step_bytes; ++cell) {
        for (size_t i = 0; i < segments.size(); ++i) {
          const ListDirectory& lists = segments[i]->GetLists();
          const uint32_t* const offsets = lists.FindOffsets(cell);
          if (offsets == nullptr) continue;
          const uint32_t row_count = offsets[lists.GetBandCount()] - offsets[0];
          ranges[i].row_count += row_count;
          step_bytes += row_count * segments[i]->GetVectorBytes(0).size();
        }
      }
      LOCKSTEP_RETURN_IF_ERROR(VisitRanges(ranges, [&] { encode_cells(first_cell, cell); }));
      for (RowRange& range : ranges) range.first_row += std::exchange(range.row_count, 0);
    }
    return absl::OkStatus();
  };
  return MergedLists::MergeAll(segments_, &quantizer, allocate, run_steps);
}

absl::StatusOr<std::vector<std::vector<Hit>>> StreamedCatalog::FindTrueHits(
    std::span<const SearchQuery> queries) {
  std::vector<std::vector<Hit>> true_hits(queries.size());
  if (segments_.empty()) return true_hits;
  const uint32_t dimension = segments_.front()->GetSchema().dimension;
  const uint64_t step_value_count = std::clamp(memory_limit_bytes_ / kLimitBytesPerStepValue,
                                               kMinStepValueCount, kMaxStepValueCount);
  tbb::enumerable_thread_specific<Searcher> searchers;
  for (const std::vector<RowRange>& ranges :
       ListSearchSteps(segments_, std::min(step_value_count, kMaxChunkValueCount) / dimension,
                       step_value_count / dimension)) {
    std::vector<ExactChunk> chunks(ranges.size());
    std::vector<const Segment*> chunk_segments(ranges.size());
    LOCKSTEP_RETURN_IF_ERROR(VisitRanges(ranges, [&] {
      tbb::parallel_for(size_t{0}, ranges.size(), [&](size_t i) {
        chunks[i] = BuildExactChunk(*segments_[ranges[i].segment], ranges[i], i);
        chunk_segments[i] = chunks[i].segment.get();
      });
    }));
    tbb::parallel_for(size_t{0}, queries.size(), kBatchSize, [&](size_t first) {
      const std::span batch = queries.subspan(first, std::min(kBatchSize, queries.size() - first));
      SearchChunks(searchers.local(), chunk_segments, ranges, {batch.begin(), batch.end()},
                   std::span(true_hits).subspan(first));
    });
  }
  return true_hits;
}

}  // namespace lockstep::index
