#include "index/ivf/format/list_directory.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <limits>

namespace lockstep::index {
namespace {

// Section kIvfLists has the non-empty lists, and then an entry with kEndKey and the row count.
struct ListEntry {
  uint32_t key;
  uint32_t first_row;
};

constexpr uint32_t kEndKey = std::numeric_limits<uint32_t>::max();

}  // namespace

std::vector<Section> ListDirectory::EncodeSections(uint64_t quantizer_hash,
                                                   std::span<const uint32_t> list_keys) {
  std::vector<ListEntry> lists;
  for (uint32_t row = 0; row < list_keys.size(); ++row) {
    if (row == 0 || list_keys[row] != list_keys[row - 1]) lists.push_back({list_keys[row], row});
  }
  lists.push_back({kEndKey, static_cast<uint32_t>(list_keys.size())});
  return {MakeSection(SectionKind::kIvfQuantizerHash, std::array{quantizer_hash}),
          MakeSection(SectionKind::kIvfLists, lists)};
}

absl::StatusOr<ListDirectory> ListDirectory::Open(const SegmentFile& file) {
  static std::atomic<uint64_t> last_serial_number = 0;
  const bool is_format1 = file.HasSection(SectionKind::kFormat1QuantizerHash);
  LOCKSTEP_ASSIGN_OR_RETURN(const auto hashes,
                            file.GetArray<uint64_t>(is_format1 ? SectionKind::kFormat1QuantizerHash
                                                               : SectionKind::kIvfQuantizerHash));
  if (hashes.empty()) return MakeDataLoss("the segment names no quantizer");
  ListDirectory directory;
  directory.quantizer_hash_ = hashes.front();
  directory.serial_number_ = ++last_serial_number;
  if (is_format1) return directory;

  LOCKSTEP_ASSIGN_OR_RETURN(const auto lists, file.GetArray<ListEntry>(SectionKind::kIvfLists));
  const uint32_t row_count = file.GetProperties().row_count;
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
  for (const ListEntry& list : lists.first(lists.size() - 1)) {
    const uint32_t cell = list.key / kBandCount;
    directory.band_count_ = std::max(directory.band_count_, list.key % kBandCount + 1);
    directory.bitmap_.resize(GetWordCount(cell + 1));
    SetBits({&cell, 1}, directory.bitmap_);
  }
  uint32_t cell_count = 0;
  for (const uint64_t word : directory.bitmap_) {
    directory.ranks_.push_back(cell_count);
    cell_count += std::popcount(word);
  }
  directory.offsets_.assign(size_t{cell_count} * directory.band_count_ + kBandCount + 1, row_count);
  auto offset = directory.offsets_.begin();
  auto list = lists.begin();
  for (const uint32_t cell : directory.ListCells()) {
    for (uint32_t band = 0; band < directory.band_count_; ++band) {
      *offset++ = list->first_row;
      if (list->key == GetListKey(cell, band)) ++list;
    }
  }
  return directory;
}

std::vector<uint32_t> ListDirectory::ListCells() const {
  std::vector<uint32_t> cells;
  VisitBits(bitmap_, [&](uint32_t cell) { cells.push_back(cell); });
  return cells;
}

uint32_t ListDirectory::FindListKey(uint32_t row) const {
  const size_t list = std::ranges::upper_bound(offsets_, row) - offsets_.begin() - 1;
  const size_t rank = list / band_count_;
  const size_t word = std::ranges::upper_bound(ranks_, rank) - ranks_.begin() - 1;
  uint64_t cells = bitmap_[word];
  for (size_t i = ranks_[word]; i < rank; ++i) cells &= cells - 1;
  return GetListKey(64 * word + std::countr_zero(cells), list % band_count_);
}

}  // namespace lockstep::index
