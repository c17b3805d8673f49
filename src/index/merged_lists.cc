#include "index/merged_lists.h"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "index/quantizer.h"

namespace lockstep::index {
namespace {

// Of one task; a multiple of kBlockRowCount.
constexpr size_t kBatchRowCount = 4096;
constexpr size_t kPrefetchDistance = 8;

bool CanMerge(const Segment& segment, const Quantizer* quantizer) {
  return quantizer != nullptr && quantizer->CheckSegment(segment).ok() &&
         segment.GetRowCount() < MergedLists::kMaxSegmentRowCount;
}

// The order of the merged rows: by list, then by segment, then as in the segment.
struct MergedOrder {
  // By merged row.
  std::vector<uint32_t> list_keys;
  // By segment and row.
  std::vector<std::vector<uint32_t>> merged_rows;
};

// Calls `visit(key, first_row, end_row)` for the lists of the cells that have rows.
template <typename Visit>
void VisitLists(const Segment& segment, Visit visit) {
  const ListDirectory& lists = segment.GetLists();
  for (const uint32_t cell : lists.ListCells()) {
    const uint32_t* const offsets = lists.FindOffsets(cell);
    for (uint32_t band = 0; band < lists.GetBandCount(); ++band) {
      visit(GetListKey(cell, band), offsets[band], offsets[band + 1]);
    }
  }
}

MergedOrder OrderRows(std::span<const Segment* const> segments) {
  // By key: first the row count of each list, and then its next free row.
  std::vector<uint32_t> next_rows;
  for (const Segment* segment : segments) {
    VisitLists(*segment, [&](uint32_t key, uint32_t first_row, uint32_t end_row) {
      if (key >= next_rows.size()) next_rows.resize(key + 1);
      next_rows[key] += end_row - first_row;
    });
  }
  MergedOrder order;
  for (uint32_t key = 0; key < next_rows.size(); ++key) {
    const uint32_t row_count = std::exchange(next_rows[key], order.list_keys.size());
    order.list_keys.insert(order.list_keys.end(), row_count, key);
  }
  for (const Segment* segment : segments) {
    std::vector<uint32_t>& merged_rows = order.merged_rows.emplace_back(segment->GetRowCount());
    VisitLists(*segment, [&](uint32_t key, uint32_t first_row, uint32_t end_row) {
      for (uint32_t row = first_row; row < end_row; ++row) merged_rows[row] = next_rows[key]++;
    });
  }
  return order;
}

// Writes the codes of the rows with `sources` and `list_keys`, the first of which begins a block
// and has the number `first_row`. Returns the long ones.
std::vector<LongRow> EncodeRows(std::span<const Segment* const> segments,
                                const Quantizer& quantizer, size_t first_row,
                                std::span<const uint32_t> sources, const uint32_t* list_keys,
                                uint8_t* blocks, uint8_t* fine_codes) {
  constexpr uint32_t kRowCount = MergedLists::kMaxSegmentRowCount;
  const IvfModel& model = quantizer.GetModel();
  const size_t dimension = model.centroids.dimension;
  std::vector<float> vector(model.dimension);
  std::vector<float> points(kBlockRowCount * dimension);
  std::vector<float> centroids(points.size());
  std::vector<UncodedRow> rows;
  std::vector<LongRow> long_rows;
  for (size_t i = 0; i < sources.size(); ++i) {
    const uint32_t later = sources[std::min(i + kPrefetchDistance, sources.size() - 1)];
    segments[later / kRowCount]->PrefetchVector(later % kRowCount);
    segments[sources[i] / kRowCount]->ReadVectors(sources[i] % kRowCount, vector);
    const std::span<float> point(&points[rows.size() * dimension], dimension);
    std::span<const float> centroid;
    if (!rows.empty() && list_keys[i] / kBandCount == list_keys[i - 1] / kBandCount) {
      centroid = rows.back().centroid;
    } else {
      const std::span<float> decoded(&centroids[rows.size() * dimension], dimension);
      model.centroids.DecodeRow(list_keys[i] / kBandCount, decoded);
      centroid = decoded;
    }
    rows.push_back({point, quantizer.GetTransform().CenterRow(vector, point), centroid});
    const LongRow row = {static_cast<uint32_t>(first_row + i), list_keys[i], rows.back().terms};
    if (IsLongRow(model, row)) long_rows.push_back(row);
    if (rows.size() < kBlockRowCount && i + 1 < sources.size()) continue;
    quantizer.GetTransform().RotatePoints({points.data(), rows.size() * dimension});
    const size_t block = i / kBlockRowCount;
    EncodeBlock(model.metric, rows, blocks + block * GetBlockSizeBytes(dimension),
                fine_codes + block * kBlockRowCount * GetFineCodeSizeBytes(dimension));
    rows.clear();
  }
  return long_rows;
}

absl::StatusOr<PageBuffer> WriteMergedFile(std::span<const Segment* const> segments,
                                           const Quantizer& quantizer,
                                           const ZeroedAllocator& allocate,
                                           std::vector<LongRow>& long_rows) {
  const MergedOrder order = OrderRows(segments);
  const size_t row_count = order.list_keys.size();
  const uint32_t outlier_cell = quantizer.GetModel().GetOutlierCell();
  if (row_count > 0 && order.list_keys.back() / kBandCount > outlier_cell) {
    return MakeDataLoss("a segment has rows in cell {}, but the quantizer has {} cells",
                        order.list_keys.back() / kBandCount, outlier_cell);
  }
  std::vector<MergeSource> sources;
  sources.reserve(segments.size());
  for (size_t i = 0; i < segments.size(); ++i) {
    sources.push_back({&segments[i]->GetFilterIndex(), order.merged_rows[i]});
  }
  std::vector<Section> sections = MergeFilterIndexes(sources, row_count);
  std::ranges::move(ListDirectory::EncodeSections(quantizer.GetHash(), order.list_keys),
                    std::back_inserter(sections));
  const size_t block_size = GetBlockSizeBytes(quantizer.GetModel().centroids.dimension);
  const size_t fine_code_size = GetFineCodeSizeBytes(quantizer.GetModel().centroids.dimension);
  std::vector<SectionSize> sizes = {
      {SectionKind::kIvfCodeBlocks, GetBlockCount(row_count) * block_size},
      {SectionKind::kIvfFineCodes, row_count * fine_code_size + kFineCodePaddingBytes},
      {SectionKind::kIvfRowSources, row_count * sizeof(uint32_t)}};
  for (const Section& section : sections) sizes.push_back({section.kind, section.bytes.size()});
  LOCKSTEP_ASSIGN_OR_RETURN(
      SegmentFileWriter writer,
      SegmentFileWriter::Create(
          {.schema = quantizer.GetSchema(), .row_count = static_cast<uint32_t>(row_count)}, sizes,
          allocate));
  for (size_t i = 0; i < sections.size(); ++i) {
    std::ranges::copy(sections[i].bytes, writer.GetSectionBytes(i + 3).begin());
  }
  auto* const blocks = reinterpret_cast<uint8_t*>(writer.GetSectionBytes(0).data());
  auto* const fine_codes = reinterpret_cast<uint8_t*>(writer.GetSectionBytes(1).data());
  auto* const row_sources = reinterpret_cast<uint32_t*>(writer.GetSectionBytes(2).data());
  for (size_t i = 0; i < segments.size(); ++i) {
    for (size_t row = 0; row < order.merged_rows[i].size(); ++row) {
      row_sources[order.merged_rows[i][row]] = i * MergedLists::kMaxSegmentRowCount + row;
    }
  }
  std::vector<std::vector<LongRow>> batch_rows(row_count / kBatchRowCount + 1);
  tbb::parallel_for(size_t{0}, row_count, kBatchRowCount, [&](size_t first) {
    batch_rows[first / kBatchRowCount] = EncodeRows(
        segments, quantizer, first,
        {row_sources + first, std::min(kBatchRowCount, row_count - first)}, &order.list_keys[first],
        blocks + first / kBlockRowCount * block_size, fine_codes + first * fine_code_size);
  });
  long_rows = SelectLongestRows(quantizer.GetModel(), batch_rows, row_count);
  return writer.FinishFile();
}

}  // namespace

uint64_t MergedLists::EstimateSizeBytes(const Segment& segment, const Quantizer* quantizer) {
  if (!CanMerge(segment, quantizer)) return 0;
  const size_t dimension = quantizer->GetModel().centroids.dimension;
  // Of the segment, all but the vectors, the ids and the id lookup, whose 4 bytes per row hold the
  // row's source.
  const uint64_t row_bytes = segment.GetVectorBytes(0).size() + sizeof(uint64_t);
  return segment.GetSizeBytes() - segment.GetRowCount() * row_bytes +
         (GetBlockCount(segment.GetRowCount()) + 1) *
             (GetBlockSizeBytes(dimension) + kBlockRowCount * GetFineCodeSizeBytes(dimension));
}

absl::StatusOr<std::unique_ptr<MergedLists>> MergedLists::Merge(
    std::span<const Segment* const> segments, const Quantizer* quantizer,
    const ZeroedAllocator& allocate) {
  LOCKSTEP_CHECK(!segments.empty() && segments.size() <= kMaxSegmentCount);
  auto merged = std::make_unique<MergedLists>();
  for (const Segment* segment : segments) {
    if (!CanMerge(*segment, quantizer)) {
      return MakeDataLoss("the segment of shard {} has no lists of the version's quantizer",
                          segment->GetShard());
    }
    const auto index = static_cast<uint32_t>(merged->segment_indexes_.size());
    const uint64_t serial_number = segment->GetLists().GetSerialNumber();
    LOCKSTEP_CHECK(merged->segment_indexes_.emplace(serial_number, index).second);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(merged->buffer_,
                            WriteMergedFile(segments, *quantizer, allocate, merged->long_rows_));
  LOCKSTEP_ASSIGN_OR_RETURN(const SegmentFile file, SegmentFile::Parse(merged->buffer_.GetBytes()));
  LOCKSTEP_ASSIGN_OR_RETURN(merged->lists_, ListDirectory::Open(file));
  LOCKSTEP_ASSIGN_OR_RETURN(merged->filter_index_, FilterIndex::Open(file));
  LOCKSTEP_ASSIGN_OR_RETURN(merged->blocks_, file.GetArray<uint8_t>(SectionKind::kIvfCodeBlocks));
  LOCKSTEP_ASSIGN_OR_RETURN(merged->fine_codes_,
                            file.GetArray<uint8_t>(SectionKind::kIvfFineCodes));
  LOCKSTEP_ASSIGN_OR_RETURN(merged->row_sources_,
                            file.GetArray<uint32_t>(SectionKind::kIvfRowSources));
  merged->blocked_rows_ = BlockedRowCache(merged->row_sources_.size());
  return merged;
}

std::optional<uint32_t> MergedLists::FindSegment(const Segment& segment) const {
  const auto entry = segment_indexes_.find(segment.GetLists().GetSerialNumber());
  if (entry == segment_indexes_.end()) return std::nullopt;
  return entry->second;
}

absl::StatusOr<std::vector<std::shared_ptr<const MergedLists>>> MergedLists::MergeAll(
    std::span<const Segment* const> segments, const Quantizer* quantizer) {
  std::vector<const Segment*> accepted;
  std::ranges::copy_if(segments, std::back_inserter(accepted),
                       [&](const Segment* segment) { return CanMerge(*segment, quantizer); });
  std::vector<std::shared_ptr<const MergedLists>> merged;
  for (size_t first = 0; first < accepted.size(); first += kMaxSegmentCount) {
    LOCKSTEP_ASSIGN_OR_RETURN(
        merged.emplace_back(),
        Merge({&accepted[first], std::min(accepted.size() - first, kMaxSegmentCount)}, quantizer));
  }
  return merged;
}

}  // namespace lockstep::index
