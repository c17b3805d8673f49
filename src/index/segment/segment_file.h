// The container of a segment: a header, a section table, and checksummed, aligned sections.
// docs/internals/formats.md gives the layout.

#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "common/page_buffer.h"
#include "common/status.h"
#include "index/types.h"

namespace lockstep::index {

inline constexpr size_t kSectionAlignment = 64;

// The values are stored in files and never reused.
enum class SectionKind : uint32_t {
  kIds = 1,
  kVectors = 2,
  kRowsById = 3,
  kTagEntries = 4,
  kTagNames = 5,
  kTagRows = 6,
  kTagBitmaps = 7,
  kVectorChecksums = 8,
  kStringIdOffsets = 12,
  kStringIdBytes = 13,
  // From here to kFirstAttribute: the sections that only a search needs.
  kExactCenter = 16,
  kExactTileBounds = 17,
  kExactCodes = 18,
  // Formats 1 and 2 also have sections with codes, 33 to 35 and 42 to 44, which are not read.
  kFormat1QuantizerHash = 32,
  kIvfQuantizerHash = 40,
  kIvfLists = 41,
  // From here on, each attribute has 8 kinds.
  kFirstAttribute = 256,
};

struct SegmentProperties {
  Schema schema;
  uint32_t shard = 0;
  uint32_t row_count = 0;
  VectorType vector_type = VectorType::kFloat32;
};

// The content of a section before it is written.
struct Section {
  SectionKind kind;
  std::vector<std::byte> bytes;
};

// `values` is a contiguous range of a trivially copyable type without padding bytes.
template <typename Range>
Section MakeSection(SectionKind kind, const Range& values) {
  const std::span<const std::byte> bytes = std::as_bytes(std::span(values));
  return {kind, {bytes.begin(), bytes.end()}};
}

struct SectionSize {
  SectionKind kind;
  size_t size_bytes;
};

// Returns zero-filled memory.
using ZeroedAllocator = std::function<absl::StatusOr<PageBuffer>(size_t size_bytes)>;

// Lays out a file whose sections the caller then fills in place. Not thread-safe.
class SegmentFileWriter {
 public:
  static absl::StatusOr<SegmentFileWriter> Create(
      const SegmentProperties& properties, std::span<const SectionSize> sections,
      const ZeroedAllocator& allocate = PageBuffer::Allocate);

  // The zero-filled memory of the section at `index` of Create's `sections`.
  std::span<std::byte> GetSectionBytes(size_t index);
  // Computes the checksums. May be called once.
  PageBuffer FinishFile();

 private:
  PageBuffer buffer_;
};

// Returns a file with a copy of `sections`.
absl::StatusOr<PageBuffer> WriteSections(const SegmentProperties& properties,
                                         std::span<const Section> sections);

// Recomputes every checksum that the section table of `bytes` locates inside `bytes`.
void UpdateChecksums(std::span<std::byte> bytes);

// Fills all of `output` with the bytes of a file from `offset` on.
using RangeFiller = std::function<absl::Status(uint64_t offset, std::span<std::byte> output)>;

// Returns the error for a damaged segment.
template <typename... Arguments>
absl::Status MakeDataLoss(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return absl::DataLossError(fmt::format(format, std::forward<Arguments>(arguments)...));
}

// A view of a file whose structure and checksums are valid. Every error is DATA_LOSS. Thread-safe.
class SegmentFile {
 public:
  // `bytes` outlives the view. It is aligned to kSectionAlignment, or the error is
  // INVALID_ARGUMENT.
  static absl::StatusOr<SegmentFile> Parse(std::span<const std::byte> bytes);

  // Like Parse, for a file that starts at offset 0 of `fill_range` and is no larger than `bytes`.
  // Fills and verifies only the header and the needed sections; the others keep their content.
  static absl::StatusOr<SegmentFile> LoadSections(
      std::span<std::byte> bytes, const RangeFiller& fill_range,
      const std::function<bool(SectionKind)>& is_needed);

  const SegmentProperties& GetProperties() const { return properties_; }

  bool HasSection(SectionKind kind) const;

  // Returns a section as an array, which must have `expected_count` elements if that is given.
  template <typename Element>
  absl::StatusOr<std::span<const Element>> GetArray(
      SectionKind kind, std::optional<size_t> expected_count = std::nullopt) const {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::span<const std::byte> bytes,
                              GetSectionBytes(kind, sizeof(Element), expected_count));
    return std::span(reinterpret_cast<const Element*>(bytes.data()),
                     bytes.size() / sizeof(Element));
  }

 private:
  absl::StatusOr<std::span<const std::byte>> GetSectionBytes(
      SectionKind kind, size_t element_size, std::optional<size_t> expected_count) const;

  std::span<const std::byte> bytes_;
  SegmentProperties properties_;
};

}  // namespace lockstep::index
