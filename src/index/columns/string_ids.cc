#include "index/columns/string_ids.h"

#include <boost/endian/conversion.hpp>
#include <charconv>
#include <limits>

#include "common/digest.h"

namespace lockstep::index {

std::optional<uint64_t> ParsePlainId(std::string_view string_id) {
  uint64_t number = 0;
  const char* const end = string_id.data() + string_id.size();
  const auto result = std::from_chars(string_id.data(), end, number);
  if (result.ec == std::errc() && result.ptr == end && !IsHashedId(number) &&
      (string_id.size() == 1 || string_id.front() != '0')) {
    return number;
  }
  return std::nullopt;
}

StringIdDigest DigestStringId(std::string_view string_id) {
  if (const std::optional<uint64_t> number = ParsePlainId(string_id)) return {*number, 0};
  const auto digest = ComputeBinaryDigest(string_id);
  return {GetStringHash(boost::endian::load_little_u64(digest.data()) | uint64_t{1} << 63),
          boost::endian::load_little_u64(&digest[8])};
}

absl::Status EncodeStringIds(const ValueList& string_ids, std::span<const uint32_t> input_rows,
                             std::vector<Section>& sections) {
  std::string bytes;
  std::vector<uint32_t> offsets = {0};
  for (const uint32_t row : input_rows) {
    offsets.push_back(bytes.append(string_ids.GetValue(row)).size());
  }
  if (bytes.size() > std::numeric_limits<uint32_t>::max()) {
    return absl::InvalidArgumentError("the string ids of the shard exceed 4 GiB; use more shards");
  }
  sections.push_back(MakeSection(SectionKind::kStringIdOffsets, offsets));
  sections.push_back(MakeSection(SectionKind::kStringIdBytes, bytes));
  return absl::OkStatus();
}

absl::StatusOr<StringIdList> StringIdList::Open(const SegmentFile& file) {
  StringIdList list;
  if (!file.HasSection(SectionKind::kStringIdOffsets)) return list;
  const size_t row_count = file.GetProperties().row_count;
  LOCKSTEP_ASSIGN_OR_RETURN(list.offsets_,
                            file.GetArray<uint32_t>(SectionKind::kStringIdOffsets, row_count + 1));
  LOCKSTEP_ASSIGN_OR_RETURN(list.bytes_,
                            file.GetArray<char>(SectionKind::kStringIdBytes, list.offsets_.back()));
  for (size_t row = 0; row < row_count; ++row) {
    if (list.offsets_[row + 1] <= list.offsets_[row] ||
        list.offsets_[row + 1] - list.offsets_[row] > kMaxValueBytes) {
      return MakeDataLoss("the string id of row {} does not have 1 to {} bytes", row,
                          kMaxValueBytes);
    }
  }
  return list;
}

}  // namespace lockstep::index
