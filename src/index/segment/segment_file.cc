#include "index/segment/segment_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>

namespace lockstep::index {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::array<char, 8> kMagic = {'L', 'O', 'C', 'K', 'S', 'E', 'G', '\n'};
constexpr uint32_t kFormatVersion = 1;

struct Header {
  std::array<char, 8> magic;
  // Covers the bytes from `format_version` to the first section.
  uint64_t checksum;
  uint32_t format_version;
  uint32_t section_count;
  uint64_t file_size_bytes;
  uint32_t metric;
  uint32_t index_type;
  uint32_t dimension;
  uint32_t shard;
  uint32_t row_count;
  uint32_t vector_type;
  std::array<uint32_t, 2> reserved;
};
static_assert(sizeof(Header) == 64);

struct TableEntry {
  SectionKind kind;
  uint32_t reserved;
  uint64_t offset;
  uint64_t size_bytes;
  // Covers the section and its padding.
  uint64_t checksum;
};
static_assert(sizeof(TableEntry) == 32);

size_t AlignSize(size_t size_bytes) {
  return (size_bytes + kSectionAlignment - 1) / kSectionAlignment * kSectionAlignment;
}

size_t GetTableEnd(size_t section_count) {
  return AlignSize(sizeof(Header) + section_count * sizeof(TableEntry));
}

const Header& GetHeader(std::span<const std::byte> bytes) {
  return *reinterpret_cast<const Header*>(bytes.data());
}

std::span<const TableEntry> GetTable(std::span<const std::byte> bytes) {
  return {reinterpret_cast<const TableEntry*>(bytes.data() + sizeof(Header)),
          GetHeader(bytes).section_count};
}

std::span<TableEntry> GetMutableTable(std::span<std::byte> bytes) {
  return {reinterpret_cast<TableEntry*>(bytes.data() + sizeof(Header)),
          GetHeader(bytes).section_count};
}

bool IsInsideFile(const TableEntry& entry, size_t file_size_bytes) {
  return entry.offset <= file_size_bytes && entry.size_bytes <= file_size_bytes &&
         AlignSize(entry.size_bytes) <= file_size_bytes - entry.offset;
}

uint64_t ComputeHeaderChecksum(std::span<const std::byte> bytes) {
  constexpr size_t kBegin = offsetof(Header, format_version);
  return XXH3_64bits(bytes.data() + kBegin, GetTableEnd(GetHeader(bytes).section_count) - kBegin);
}

uint64_t ComputeSectionChecksum(std::span<const std::byte> bytes, const TableEntry& entry) {
  return XXH3_64bits(bytes.data() + entry.offset, AlignSize(entry.size_bytes));
}

absl::Status ValidateHeader(std::span<const std::byte> bytes) {
  if (bytes.size() < sizeof(Header)) {
    return MakeDataLoss("the segment has {} bytes, fewer than its header", bytes.size());
  }
  const Header& header = GetHeader(bytes);
  if (header.magic != kMagic) return MakeDataLoss("the segment has the wrong magic number");
  if (header.format_version != kFormatVersion) {
    return MakeDataLoss("the segment has format version {}, but this program reads version {}",
                        header.format_version, kFormatVersion);
  }
  if (header.file_size_bytes != bytes.size()) {
    return MakeDataLoss("the segment has {} bytes, but its header states {}", bytes.size(),
                        header.file_size_bytes);
  }
  if (GetTableEnd(header.section_count) > bytes.size()) {
    return MakeDataLoss("the table of {} sections ends after the segment", header.section_count);
  }
  if (header.checksum != ComputeHeaderChecksum(bytes)) {
    return MakeDataLoss("the checksum of the segment header does not match");
  }
  return absl::OkStatus();
}

absl::StatusOr<SegmentProperties> ParseProperties(const Header& header) {
  if (header.metric > static_cast<uint32_t>(Metric::kL2)) {
    return MakeDataLoss("the segment has the unknown metric {}", header.metric);
  }
  if (header.index_type > static_cast<uint32_t>(IndexType::kIvf)) {
    return MakeDataLoss("the segment has the unknown index type {}", header.index_type);
  }
  if (header.vector_type > static_cast<uint32_t>(VectorType::kFloat16)) {
    return MakeDataLoss("the segment has the unknown vector type {}", header.vector_type);
  }
  if (header.dimension < 1 || header.dimension > kMaxDimension) {
    return MakeDataLoss("the segment's dimension {} is not between 1 and {}", header.dimension,
                        kMaxDimension);
  }
  return SegmentProperties{.schema = {.metric = static_cast<Metric>(header.metric),
                                      .type = static_cast<IndexType>(header.index_type),
                                      .dimension = header.dimension},
                           .shard = header.shard,
                           .row_count = header.row_count,
                           .vector_type = static_cast<VectorType>(header.vector_type)};
}

// The sections must tile the file, so that a checksum covers every byte.
absl::Status ValidateLayout(std::span<const std::byte> bytes) {
  size_t offset = GetTableEnd(GetHeader(bytes).section_count);
  for (const TableEntry& entry : GetTable(bytes)) {
    const auto kind = static_cast<uint32_t>(entry.kind);
    if (entry.offset != offset) {
      return MakeDataLoss("section {} has offset {}, expected {}", kind, entry.offset, offset);
    }
    if (!IsInsideFile(entry, bytes.size())) {
      return MakeDataLoss("section {} of {} bytes ends after the segment", kind, entry.size_bytes);
    }
    offset += AlignSize(entry.size_bytes);
  }
  if (offset != bytes.size()) {
    return MakeDataLoss("the segment has {} bytes after its last section", bytes.size() - offset);
  }
  return absl::OkStatus();
}

absl::Status VerifySection(std::span<const std::byte> bytes, const TableEntry& entry) {
  if (entry.checksum == ComputeSectionChecksum(bytes, entry)) return absl::OkStatus();
  return MakeDataLoss("the checksum of section {} does not match",
                      static_cast<uint32_t>(entry.kind));
}

}  // namespace

absl::StatusOr<SegmentFileWriter> SegmentFileWriter::Create(const SegmentProperties& properties,
                                                            std::span<const SectionSize> sections,
                                                            const ZeroedAllocator& allocate) {
  std::vector<TableEntry> table;
  size_t offset = GetTableEnd(sections.size());
  for (const SectionSize& section : sections) {
    table.push_back({.kind = section.kind, .offset = offset, .size_bytes = section.size_bytes});
    offset += AlignSize(section.size_bytes);
  }
  SegmentFileWriter writer;
  LOCKSTEP_ASSIGN_OR_RETURN(writer.buffer_, allocate(offset));
  *reinterpret_cast<Header*>(writer.buffer_.GetBytes().data()) = {
      .magic = kMagic,
      .format_version = kFormatVersion,
      .section_count = static_cast<uint32_t>(sections.size()),
      .file_size_bytes = offset,
      .metric = static_cast<uint32_t>(properties.schema.metric),
      .index_type = static_cast<uint32_t>(properties.schema.type),
      .dimension = properties.schema.dimension,
      .shard = properties.shard,
      .row_count = properties.row_count,
      .vector_type = static_cast<uint32_t>(properties.vector_type)};
  std::ranges::copy(table, GetMutableTable(writer.buffer_.GetBytes()).begin());
  return writer;
}

std::span<std::byte> SegmentFileWriter::GetSectionBytes(size_t index) {
  const TableEntry& entry = GetTable(buffer_.GetBytes())[index];
  return buffer_.GetBytes().subspan(entry.offset, entry.size_bytes);
}

PageBuffer SegmentFileWriter::FinishFile() {
  UpdateChecksums(buffer_.GetBytes());
  return std::move(buffer_);
}

absl::StatusOr<PageBuffer> WriteSections(const SegmentProperties& properties,
                                         std::span<const Section> sections) {
  std::vector<SectionSize> sizes;
  sizes.reserve(sections.size());
  for (const Section& section : sections) sizes.push_back({section.kind, section.bytes.size()});
  LOCKSTEP_ASSIGN_OR_RETURN(SegmentFileWriter writer, SegmentFileWriter::Create(properties, sizes));
  for (size_t i = 0; i < sections.size(); ++i) {
    std::ranges::copy(sections[i].bytes, writer.GetSectionBytes(i).begin());
  }
  return writer.FinishFile();
}

void UpdateChecksums(std::span<std::byte> bytes) {
  if (bytes.size() < sizeof(Header) || bytes.size() < GetTableEnd(GetHeader(bytes).section_count)) {
    return;
  }
  for (TableEntry& entry : GetMutableTable(bytes)) {
    if (IsInsideFile(entry, bytes.size())) entry.checksum = ComputeSectionChecksum(bytes, entry);
  }
  reinterpret_cast<Header*>(bytes.data())->checksum = ComputeHeaderChecksum(bytes);
}

absl::StatusOr<SegmentFile> SegmentFile::Parse(std::span<const std::byte> bytes) {
  if (reinterpret_cast<uintptr_t>(bytes.data()) % kSectionAlignment != 0) {
    return absl::InvalidArgumentError(
        fmt::format("the segment's memory is not aligned to {} bytes", kSectionAlignment));
  }
  LOCKSTEP_RETURN_IF_ERROR(ValidateHeader(bytes));
  SegmentFile file;
  file.bytes_ = bytes;
  LOCKSTEP_ASSIGN_OR_RETURN(file.properties_, ParseProperties(GetHeader(bytes)));
  LOCKSTEP_RETURN_IF_ERROR(ValidateLayout(bytes));
  for (const TableEntry& entry : GetTable(bytes))
    LOCKSTEP_RETURN_IF_ERROR(VerifySection(bytes, entry));
  return file;
}

absl::StatusOr<SegmentFile> SegmentFile::LoadSections(
    std::span<std::byte> bytes, const RangeFiller& fill_range,
    const std::function<bool(SectionKind)>& is_needed) {
  if (bytes.size() >= sizeof(Header)) {
    LOCKSTEP_RETURN_IF_ERROR(fill_range(0, bytes.first(sizeof(Header))));
    const Header header = GetHeader(bytes);
    bytes = bytes.first(std::min<size_t>(bytes.size(), header.file_size_bytes));
    LOCKSTEP_RETURN_IF_ERROR(
        fill_range(0, bytes.first(std::min(bytes.size(), GetTableEnd(header.section_count)))));
  }
  LOCKSTEP_RETURN_IF_ERROR(ValidateHeader(bytes));
  SegmentFile file;
  file.bytes_ = bytes;
  LOCKSTEP_ASSIGN_OR_RETURN(file.properties_, ParseProperties(GetHeader(bytes)));
  LOCKSTEP_RETURN_IF_ERROR(ValidateLayout(bytes));
  // Adjacent sections share one read.
  const std::span<const TableEntry> table = GetTable(bytes);
  for (auto first = table.begin();
       (first = std::ranges::find_if(first, table.end(), is_needed, &TableEntry::kind)) !=
       table.end();) {
    const auto last = std::ranges::find_if_not(first, table.end(), is_needed, &TableEntry::kind);
    const uint64_t end_offset = last == table.end() ? bytes.size() : last->offset;
    LOCKSTEP_RETURN_IF_ERROR(
        fill_range(first->offset, bytes.subspan(first->offset, end_offset - first->offset)));
    for (; first != last; ++first) LOCKSTEP_RETURN_IF_ERROR(VerifySection(bytes, *first));
  }
  return file;
}

bool SegmentFile::HasSection(SectionKind kind) const {
  return std::ranges::count(GetTable(bytes_), kind, &TableEntry::kind) > 0;
}

absl::StatusOr<std::span<const std::byte>> SegmentFile::GetSectionBytes(
    SectionKind kind, size_t element_size, std::optional<size_t> expected_count) const {
  const auto kind_number = static_cast<uint32_t>(kind);
  const std::span<const TableEntry> table = GetTable(bytes_);
  const auto entry = std::ranges::find(table, kind, &TableEntry::kind);
  if (entry == table.end()) return MakeDataLoss("the segment has no section {}", kind_number);
  if (expected_count && entry->size_bytes != *expected_count * element_size) {
    return MakeDataLoss("section {} has {} bytes, expected {}", kind_number, entry->size_bytes,
                        *expected_count * element_size);
  }
  if (entry->size_bytes % element_size != 0) {
    return MakeDataLoss("section {} has {} bytes, which is not a multiple of {}", kind_number,
                        entry->size_bytes, element_size);
  }
  return bytes_.subspan(entry->offset, entry->size_bytes);
}

}  // namespace lockstep::index
