#include "index/ivf/format1/list_directory.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <vector>

#include "absl/synchronization/mutex.h"
#include "index/kernels/table_memory.h"

namespace lockstep::index::format1 {

ListDirectory::Entry ListDirectory::EncodeEntry(std::span<const uint32_t> offsets) {
  if (offsets.front() > kMaxBegin) return ~Entry{0};
  Entry entry = offsets.front();
  for (uint32_t band_count = 1; band_count < offsets.size(); ++band_count) {
    entry |= Entry{std::min(offsets[band_count] - offsets.front(), kMaxCount)}
             << GetCountShift(band_count);
  }
  return entry;
}

struct DirectoryColumn::Table {
  Table(uint64_t hash, size_t cells)
      : quantizer_hash(hash), cell_count(cells), entries(cells * kColumnCount) {}

  const uint64_t quantizer_hash;
  const size_t cell_count;
  TableMemory<Entry> entries;
  // Bit i is set while a segment has column i.
  std::atomic<uint32_t> used_columns = 0;
};

DirectoryColumn::DirectoryColumn(uint64_t quantizer_hash, std::span<const uint32_t> list_offsets,
                                 uint32_t band_count) {
  const size_t cell_count = (list_offsets.size() - 1) / band_count;
  AcquireColumn(quantizer_hash, cell_count);
  Entry* const column = table_->entries.GetData() + column_index_;
  for (size_t cell = 0; cell < cell_count; ++cell) {
    column[cell * kColumnCount] =
        ListDirectory::EncodeEntry(list_offsets.subspan(cell * band_count, band_count + 1));
  }
  directory_.column_ = column;
  directory_.list_offsets_ = list_offsets.data();
  directory_.band_count_ = band_count;
}

DirectoryColumn::~DirectoryColumn() { table_->used_columns &= ~(1U << column_index_); }

void DirectoryColumn::AcquireColumn(uint64_t quantizer_hash, size_t cell_count) {
  static absl::Mutex mutex(absl::kConstInit);
  static std::vector<std::weak_ptr<Table>> tables ABSL_GUARDED_BY(mutex);
  const absl::MutexLock lock(&mutex);
  std::erase_if(tables, [](const std::weak_ptr<Table>& table) { return table.expired(); });
  for (const std::weak_ptr<Table>& reference : tables) {
    const std::shared_ptr<Table> table = reference.lock();
    if (table != nullptr && table->quantizer_hash == quantizer_hash &&
        table->cell_count == cell_count &&
        std::countr_one(table->used_columns.load()) < static_cast<int>(kColumnCount)) {
      table_ = table;
      break;
    }
  }
  if (table_ == nullptr) {
    table_ = std::make_shared<Table>(quantizer_hash, cell_count);
    tables.push_back(table_);
  }
  column_index_ = std::countr_one(table_->used_columns.load());
  table_->used_columns |= 1U << column_index_;
}

}  // namespace lockstep::index::format1
