#include "index/ivf/calibration/streamed_catalog.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <string>

#include "absl/cleanup/cleanup.h"
#include "common/parallel.h"
#include "index/merged_lists.h"

namespace lockstep::index {
namespace {

// A search of fewer rows may score all of them, so their vectors stay in memory.
constexpr size_t kMinStreamedRowCount = 5000;
// The vectors that one step reads.
constexpr uint64_t kMaxStepBytes = uint64_t{1} << 30;
// A smaller read takes about as long as one of this size.
constexpr uint64_t kMinReadBytes = 1 << 18;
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

absl::Status StreamedCatalog::VisitRanges(std::span<const SegmentRows> ranges,
                                          absl::FunctionRef<void()> visit) {
  if (!is_streamed_) {
    visit();
    return absl::OkStatus();
  }
  const auto read_segment = [&](size_t segment) -> absl::Status {
    for (const SegmentRows& range :
         std::ranges::equal_range(ranges, segment, {}, &SegmentRows::segment)) {
      LOCKSTEP_RETURN_IF_ERROR(
          partial_segments_[segment].LoadVectorRange(range.first_row, range.row_count));
    }
    return absl::OkStatus();
  };
  const absl::Status status = RunOnThreads(segments_.size(), read_segment, kMaxConcurrentReadCount);
  if (status.ok()) visit();
  for (PartialSegment& partial : partial_segments_) partial.ReleaseVectors();
  return status;
}

absl::StatusOr<std::vector<float>> StreamedCatalog::ReadVectors(
    std::span<const SegmentRows> ranges) {
  std::vector<float> values;
  LOCKSTEP_RETURN_IF_ERROR(VisitRanges(ranges, [&] {
    for (const SegmentRows& range : ranges) {
      const Segment& segment = *segments_[range.segment];
      const size_t value_count = size_t{range.row_count} * segment.GetSchema().dimension;
      values.resize(values.size() + value_count);
      segment.ReadVectors(range.first_row, std::span(values).last(value_count));
    }
  }));
  return values;
}

absl::StatusOr<StreamedCatalog::ListsAndHits> StreamedCatalog::MergeListsAndFindTrueHits(
    const Quantizer& quantizer, std::span<const SearchQuery> queries) {
  TrueHitFinder finder(segments_, queries, memory_limit_bytes_);
  std::vector<uint32_t> searched_row_counts(segments_.size());
  const auto search_rows = [&](std::span<const SegmentRows> ranges) {
    finder.SearchRows(ranges);
    for (const SegmentRows& range : ranges) searched_row_counts[range.segment] += range.row_count;
  };
  LOCKSTEP_ASSIGN_OR_RETURN(auto lists, MergeLists(quantizer, search_rows));
  LOCKSTEP_RETURN_IF_ERROR(SearchRemainingRows(std::move(searched_row_counts), finder));
  return ListsAndHits{std::move(lists), finder.TakeHits()};
}

absl::StatusOr<std::vector<std::shared_ptr<const MergedLists>>> StreamedCatalog::MergeLists(
    const Quantizer& quantizer, absl::FunctionRef<void(std::span<const SegmentRows>)> visit_rows) {
  if (!is_streamed_) return MergedLists::MergeAll(segments_, &quantizer);
  uint64_t remaining_bytes = memory_limit_bytes_ / 2;
  const auto allocate = [&](size_t size_bytes) {
    if (size_bytes > remaining_bytes) return AllocateInTemporaryFile(size_bytes);
    remaining_bytes -= size_bytes;
    return PageBuffer::Allocate(size_bytes);
  };
  const uint32_t end_cell = quantizer.GetModel().GetOutlierCell() + 1;
  const uint64_t max_step_bytes = GetMaxStepBytes();
  // A segment's rows are ordered by cell, so each step reads one range of each segment.
  const auto run_steps = [&](std::span<const Segment* const> segments,
                             const MergedLists::CellEncoder& encode_cells) -> absl::Status {
    std::vector<SegmentRows> ranges;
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
      LOCKSTEP_RETURN_IF_ERROR(VisitRanges(ranges, [&] {
        encode_cells(first_cell, cell);
        visit_rows(ranges);
      }));
      for (SegmentRows& range : ranges) range.first_row += std::exchange(range.row_count, 0);
    }
    return absl::OkStatus();
  };
  return MergedLists::MergeAll(segments_, &quantizer, allocate, run_steps);
}

absl::StatusOr<StreamedCatalog::TrueHits> StreamedCatalog::FindTrueHits(
    std::span<const SearchQuery> queries) {
  TrueHitFinder finder(segments_, queries, memory_limit_bytes_);
  LOCKSTEP_RETURN_IF_ERROR(SearchRemainingRows(std::vector<uint32_t>(segments_.size()), finder));
  return finder.TakeHits();
}

uint64_t StreamedCatalog::GetMaxStepBytes() const {
  return std::min(memory_limit_bytes_ / 4, kMaxStepBytes);
}

absl::Status StreamedCatalog::SearchRemainingRows(std::vector<uint32_t> searched_row_counts,
                                                  TrueHitFinder& finder) {
  const uint64_t read_bytes = std::max(GetMaxStepBytes() / kMaxConcurrentReadCount, kMinReadBytes);
  while (true) {
    // A segment is read by one request at a time, so a step takes a range of several.
    std::vector<SegmentRows> ranges;
    for (uint32_t i = 0; i < segments_.size() && ranges.size() * read_bytes <= GetMaxStepBytes();
         ++i) {
      const uint64_t remaining_count = segments_[i]->GetRowCount() - searched_row_counts[i];
      if (remaining_count == 0) continue;
      const auto row_count = static_cast<uint32_t>(
          std::min(remaining_count, read_bytes / segments_[i]->GetVectorBytes(0).size()));
      ranges.push_back({i, searched_row_counts[i], row_count});
      searched_row_counts[i] += row_count;
    }
    if (ranges.empty()) return absl::OkStatus();
    LOCKSTEP_RETURN_IF_ERROR(VisitRanges(ranges, [&] { finder.SearchRows(ranges); }));
  }
}

}  // namespace lockstep::index
