#include "index/merged_lists.h"

#include <algorithm>
#include <iterator>
#include <numeric>
#include <utility>
#include <vector>

#include "index/ivf/format/ivf_index.h"

namespace lockstep::index {
namespace {

const ListTable& GetListTable(const Segment& segment) { return segment.GetIndex<IvfIndex>().table; }

// The order of the merged rows: by list, then by segment, then as in the segment.
struct MergedOrder {
  std::vector<ListEntry> lists;
  uint32_t row_count = 0;
  // By segment and row.
  std::vector<std::vector<uint32_t>> merged_rows;
};

MergedOrder OrderRows(std::span<const Segment* const> segments) {
  // By key: first the row count of each list, and then its next free row.
  std::vector<uint32_t> next_rows;
  for (const Segment* segment : segments) {
    const std::span<const ListEntry> lists = GetListTable(*segment).GetLists();
    for (size_t i = 0; i + 1 < lists.size(); ++i) {
      if (lists[i].key >= next_rows.size()) next_rows.resize(lists[i].key + 1);
      next_rows[lists[i].key] += lists[i + 1].first_row - lists[i].first_row;
    }
  }
  MergedOrder order;
  for (uint32_t key = 0; key < next_rows.size(); ++key) {
    if (next_rows[key] > 0) order.lists.push_back({key, order.row_count});
    order.row_count += std::exchange(next_rows[key], order.row_count);
  }
  for (const Segment* segment : segments) {
    std::vector<uint32_t>& merged_rows = order.merged_rows.emplace_back(segment->GetRowCount());
    const std::span<const ListEntry> lists = GetListTable(*segment).GetLists();
    for (size_t i = 0; i + 1 < lists.size(); ++i) {
      for (uint32_t row = lists[i].first_row; row < lists[i + 1].first_row; ++row) {
        merged_rows[row] = next_rows[lists[i].key]++;
      }
    }
  }
  return order;
}

absl::StatusOr<PageBuffer> WriteMergedFile(std::span<const Segment* const> segments,
                                           const ZeroedAllocator& allocate) {
  const QuantizerReference& quantizer = GetListTable(*segments.front()).GetQuantizer();
  MergedOrder order = OrderRows(segments);
  std::vector<MergeSource> sources;
  sources.reserve(segments.size());
  for (size_t i = 0; i < segments.size(); ++i) {
    sources.push_back({&segments[i]->GetFilterIndex(), order.merged_rows[i]});
  }
  std::vector<Section> sections = MergeFilterIndexes(sources, order.row_count);
  std::ranges::move(EncodeListDirectory(quantizer, std::move(order.lists), order.row_count),
                    std::back_inserter(sections));
  const auto [blocks_size, fine_codes_size] = GetCodeSectionSizes(quantizer, order.row_count);
  std::vector<SectionSize> sizes = {
      blocks_size,
      fine_codes_size,
      {SectionKind::kIvfRowSources, order.row_count * sizeof(uint32_t)}};
  for (const Section& section : sections) sizes.push_back({section.kind, section.bytes.size()});
  LOCKSTEP_ASSIGN_OR_RETURN(SegmentFileWriter writer,
                            SegmentFileWriter::Create({.schema = segments.front()->GetSchema(),
                                                       .row_count = order.row_count},
                                                      sizes, allocate));
  for (size_t i = 0; i < sections.size(); ++i) {
    std::ranges::copy(sections[i].bytes, writer.GetSectionBytes(i + 3).begin());
  }
  const TableCodes<uint8_t> codes = {reinterpret_cast<uint8_t*>(writer.GetSectionBytes(0).data()),
                                     reinterpret_cast<uint8_t*>(writer.GetSectionBytes(1).data())};
  auto* const row_sources = reinterpret_cast<uint32_t*>(writer.GetSectionBytes(2).data());
  for (size_t i = 0; i < segments.size(); ++i) {
    for (size_t row = 0; row < order.merged_rows[i].size(); ++row) {
      row_sources[order.merged_rows[i][row]] = i * MergedLists::kMaxSegmentRowCount + row;
    }
  }
  // In merged order, so that each segment is read, and the copy is written, sequentially.
  std::vector<TableCodes<const uint8_t>> source_codes;
  for (const Segment* segment : segments) {
    const ListTable& table = GetListTable(*segment);
    source_codes.push_back({table.GetBlocks(), table.GetFineCodes()});
  }
  for (size_t row = 0; row < order.row_count; ++row) {
    CopyRowCodes(quantizer, source_codes[row_sources[row] / MergedLists::kMaxSegmentRowCount],
                 row_sources[row] % MergedLists::kMaxSegmentRowCount, codes, row);
  }
  return writer.FinishFile();
}

}  // namespace

bool MergedLists::CanMerge(const Segment& segment) {
  return segment.HasIndex<IvfIndex>() && segment.GetRowCount() < kMaxSegmentRowCount;
}

uint64_t MergedLists::EstimateSizeBytes(const Segment& segment) {
  if (!CanMerge(segment)) return 0;
  // All but the vectors, the ids and the id lookup, whose 4 bytes per row hold the row's source.
  const uint64_t row_bytes = segment.GetVectorBytes(0).size() + sizeof(uint64_t);
  return segment.GetSizeBytes() - segment.GetRowCount() * row_bytes;
}

absl::StatusOr<std::unique_ptr<MergedLists>> MergedLists::Merge(
    std::span<const Segment* const> segments, const ZeroedAllocator& allocate) {
  LOCKSTEP_CHECK(!segments.empty() && segments.size() <= kMaxSegmentCount);
  auto merged = std::make_unique<MergedLists>();
  for (const Segment* segment : segments) {
    LOCKSTEP_CHECK(CanMerge(*segment));
    if (GetListTable(*segment).GetQuantizer() != GetListTable(*segments[0]).GetQuantizer()) {
      return absl::InvalidArgumentError(
          fmt::format("the segments of shards {} and {} have different quantizers",
                      segments[0]->GetShard(), segment->GetShard()));
    }
    const auto index = static_cast<uint32_t>(merged->segment_indexes_.size());
    const uint64_t serial_number = segment->GetIndex<IvfIndex>().serial_number;
    LOCKSTEP_CHECK(merged->segment_indexes_.emplace(serial_number, index).second);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(merged->buffer_, WriteMergedFile(segments, allocate));
  LOCKSTEP_ASSIGN_OR_RETURN(const SegmentFile file, SegmentFile::Parse(merged->buffer_.GetBytes()));
  LOCKSTEP_ASSIGN_OR_RETURN(merged->table_, ListTable::Open(file));
  LOCKSTEP_ASSIGN_OR_RETURN(merged->filter_index_, FilterIndex::Open(file));
  LOCKSTEP_ASSIGN_OR_RETURN(merged->row_sources_,
                            file.GetArray<uint32_t>(SectionKind::kIvfRowSources));
  return merged;
}

std::optional<uint32_t> MergedLists::FindSegment(const Segment& segment) const {
  const auto entry = segment_indexes_.find(segment.GetIndex<IvfIndex>().serial_number);
  if (entry == segment_indexes_.end()) return std::nullopt;
  return entry->second;
}

absl::StatusOr<std::vector<std::shared_ptr<const MergedLists>>> MergedLists::MergeAll(
    std::span<const Segment* const> segments) {
  std::vector<std::shared_ptr<const MergedLists>> merged;
  if (segments.size() < 2 || !std::ranges::all_of(segments, [](const Segment* segment) {
        return MergedLists::CanMerge(*segment);
      })) {
    return merged;
  }
  while (!segments.empty()) {
    const size_t count = std::min(segments.size(), MergedLists::kMaxSegmentCount);
    LOCKSTEP_ASSIGN_OR_RETURN(merged.emplace_back(), MergedLists::Merge(segments.first(count)));
    segments = segments.subspan(count);
  }
  return merged;
}

}  // namespace lockstep::index
