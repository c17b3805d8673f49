#include "index/ivf/format/list_table.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>

#include "index/filter/bitmap.h"
#include "index/ivf/format/fine_codes.h"

namespace lockstep::index {
namespace {

constexpr uint32_t kEndKey = std::numeric_limits<uint32_t>::max();

// `lists` ends with the entry of kEndKey. There is about one bucket per two to four lists, so the
// directory of a small segment is small however many cells there are.
uint32_t GetBucketShift(std::span<const ListEntry> lists) {
  const uint32_t last_key = lists.size() > 1 ? lists[lists.size() - 2].key : 0;
  uint32_t shift = 0;
  while (shift < 31 && (last_key >> shift) > lists.size() / 2) ++shift;
  return shift;
}

}  // namespace

std::array<SectionSize, 2> GetCodeSectionSizes(const QuantizerReference& quantizer,
                                               size_t row_count) {
  return {{{SectionKind::kIvfCodeBlocks,
            GetBlockCount(row_count) * GetBlockSizeBytes(quantizer.GetCoarseFormat())},
           {SectionKind::kIvfFineCodes, GetFineCodesSizeBytes(quantizer.dimension, row_count)}}};
}

void CopyRowCodes(const QuantizerReference& quantizer, TableCodes<const uint8_t> source,
                  size_t source_row, TableCodes<uint8_t> target, size_t row) {
  CopyBlockRow(quantizer.GetCoarseFormat(), source.blocks, source_row, target.blocks, row);
  const size_t size = GetFineRowSizeBytes(quantizer.dimension);
  std::memcpy(target.fine_codes + row * size, source.fine_codes + source_row * size, size);
}

std::vector<Section> EncodeListDirectory(const QuantizerReference& quantizer,
                                         std::vector<ListEntry> lists, uint32_t row_count) {
  lists.push_back({kEndKey, row_count});
  const uint32_t shift = GetBucketShift(lists);
  std::vector<uint32_t> buckets;
  for (uint32_t i = 0; i + 1 < lists.size(); ++i) buckets.resize((lists[i].key >> shift) + 1, i);
  buckets.push_back(lists.size() - 1);
  return {MakeSection(SectionKind::kIvfCodeFormat, std::array{quantizer}),
          MakeSection(SectionKind::kIvfLists, lists),
          MakeSection(SectionKind::kIvfListBuckets, buckets)};
}

absl::StatusOr<ListTable> ListTable::Open(const SegmentFile& file) {
  const uint32_t row_count = file.GetProperties().row_count;
  ListTable table;
  LOCKSTEP_ASSIGN_OR_RETURN(const auto references,
                            file.GetArray<QuantizerReference>(SectionKind::kIvfCodeFormat, 1));
  table.quantizer_ = references.front();
  const QuantizerReference& quantizer = table.quantizer_;
  if (std::max(quantizer.dimension, quantizer.coarse_dimension) > kMaxDimension) {
    return MakeDataLoss("the codes have {} fine and {} coarse components", quantizer.dimension,
                        quantizer.coarse_dimension);
  }
  const auto [blocks, fine_codes] = GetCodeSectionSizes(quantizer, row_count);
  LOCKSTEP_ASSIGN_OR_RETURN(table.blocks_, file.GetArray<uint8_t>(blocks.kind, blocks.size_bytes));
  LOCKSTEP_ASSIGN_OR_RETURN(table.fine_codes_,
                            file.GetArray<uint8_t>(fine_codes.kind, fine_codes.size_bytes));
  LOCKSTEP_ASSIGN_OR_RETURN(table.lists_, file.GetArray<ListEntry>(SectionKind::kIvfLists));
  LOCKSTEP_ASSIGN_OR_RETURN(table.buckets_, file.GetArray<uint32_t>(SectionKind::kIvfListBuckets));
  const std::span<const ListEntry> lists = table.lists_;
  const auto is_misordered = [](const ListEntry& left, const ListEntry& right) {
    return left.key >= right.key || left.first_row >= right.first_row ||
           left.key >= GetListKey(kMaxCellCount + 1, 0);
  };
  if (lists.empty() || lists.front().first_row != 0 || lists.back().key != kEndKey ||
      lists.back().first_row != row_count ||
      std::ranges::adjacent_find(lists, is_misordered) != lists.end()) {
    return MakeDataLoss("the {} lists do not ascend from row 0 to the row count {}", lists.size(),
                        row_count);
  }
  if (table.buckets_.empty() || std::ranges::max(table.buckets_) >= lists.size()) {
    return MakeDataLoss("one of the {} list buckets is not below the list count {}",
                        table.buckets_.size(), lists.size());
  }
  table.blocked_rows_ = BlockedRowCache(row_count);
  table.bucket_shift_ = GetBucketShift(lists);
  for (const ListEntry& list : lists.first(lists.size() - 1)) {
    const uint32_t cell = list.key / kBandCount;
    table.cell_bitmap_.resize(GetWordCount(cell + 1));
    SetBits({&cell, 1}, table.cell_bitmap_);
  }
  table.cell_count_ = CountBits(table.cell_bitmap_);
  return table;
}

}  // namespace lockstep::index
