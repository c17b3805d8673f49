#include "net/parsed_size.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>

#include "absl/strings/ascii.h"

namespace lockstep {
namespace {

using google::protobuf::Descriptor;
using google::protobuf::FieldDescriptor;
using google::protobuf::internal::WireFormatLite;

constexpr int kMaxDepth = 32;
// Ten times the longest list of a valid request, so that validation names a limit that is just
// exceeded. It also bounds the whitespace between two values, which the parser's errors copy
// slowly.
constexpr size_t kMaxJsonRunLength = 1'000'000;
// Each includes the unused capacity of the array that holds the value.
constexpr size_t kMessageBytes = 256;
constexpr size_t kStringBytes = 64;
constexpr size_t kNumberBytes = 12;

absl::Status MakeSizeError(size_t max_bytes) {
  return absl::ResourceExhaustedError(
      fmt::format("the request would take more than {} bytes when parsed", max_bytes));
}

size_t EstimatePackedBytes(const FieldDescriptor& field, std::string_view bytes) {
  const auto type = static_cast<WireFormatLite::FieldType>(field.type());
  if (WireFormatLite::WireTypeForFieldType(type) != WireFormatLite::WIRETYPE_VARINT) {
    return bytes.size();
  }
  return kNumberBytes * std::ranges::count_if(bytes, [](uint8_t byte) { return byte < 0x80; });
}

// Adds to `size_bytes` until that exceeds `max_bytes`. Returns false if `bytes` is malformed.
// NOLINTNEXTLINE(misc-no-recursion): bounded by kMaxDepth.
bool ScanMessage(const Descriptor& descriptor, std::string_view bytes, int depth, size_t max_bytes,
                 size_t& size_bytes) {
  if (depth > kMaxDepth) return false;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(bytes.data()),
                                               static_cast<int>(bytes.size()));
  while (size_bytes <= max_bytes && input.CurrentPosition() < std::ssize(bytes)) {
    const uint32_t tag = input.ReadTag();
    const auto* field = descriptor.FindFieldByNumber(WireFormatLite::GetTagFieldNumber(tag));
    const WireFormatLite::WireType wire_type = WireFormatLite::GetTagWireType(tag);
    if (wire_type != WireFormatLite::WIRETYPE_LENGTH_DELIMITED) {
      // Groups do not exist in proto3, and skipping one would hide its fields.
      if (wire_type == WireFormatLite::WIRETYPE_START_GROUP) return false;
      if (!WireFormatLite::SkipField(&input, tag)) return false;
      // A field of the wrong wire type is kept as an unknown one, which takes more than a number.
      const bool is_known = field != nullptr &&
                            wire_type == WireFormatLite::WireTypeForFieldType(
                                             static_cast<WireFormatLite::FieldType>(field->type()));
      size_bytes += is_known ? kNumberBytes : kStringBytes;
      continue;
    }
    int length = 0;
    if (!input.ReadVarintSizeAsInt(&length) || !input.Skip(length)) return false;
    const std::string_view value = bytes.substr(input.CurrentPosition() - length, length);
    if (field != nullptr && field->message_type() != nullptr) {
      size_bytes += kMessageBytes;
      if (!ScanMessage(*field->message_type(), value, depth + 1, max_bytes, size_bytes)) {
        return false;
      }
    } else if (field != nullptr && field->is_packable()) {
      size_bytes += EstimatePackedBytes(*field, value);
    } else {
      size_bytes += kStringBytes + value.size();
    }
  }
  return true;
}

// Returns the index of the quote that ends the string at `start`, or at least the size of `text`.
size_t FindStringEnd(std::string_view text, size_t start) {
  size_t index = start + 1;
  while (index < text.size() && text[index] != text[start]) index += text[index] == '\\' ? 2 : 1;
  return index;
}

}  // namespace

absl::StatusOr<size_t> EstimateParsedBytes(const Descriptor& descriptor, std::string_view bytes,
                                           size_t max_bytes) {
  size_t size_bytes = 0;
  if (!ScanMessage(descriptor, bytes, 0, max_bytes, size_bytes)) {
    return absl::InvalidArgumentError(
        fmt::format("the request is not a valid {}", descriptor.full_name()));
  }
  if (size_bytes > max_bytes) return MakeSizeError(max_bytes);
  return size_bytes;
}

absl::StatusOr<size_t> EstimateParsedJsonBytes(std::string_view text, size_t max_bytes) {
  size_t size_bytes = 0;
  int depth = 0;
  // Since the last bracket, and since the last string or digit.
  size_t entry_count = 0;
  size_t gap_bytes = 0;
  for (size_t index = 0; index < text.size(); ++index) {
    if (text[index] == '"' || absl::ascii_isdigit(text[index])) gap_bytes = 0;
    if (absl::ascii_isspace(text[index])) ++gap_bytes;
    if (entry_count > kMaxJsonRunLength || gap_bytes > kMaxJsonRunLength) {
      return absl::InvalidArgumentError(
          fmt::format("invalid JSON: at byte {}, over {} {}", index, kMaxJsonRunLength,
                      gap_bytes > kMaxJsonRunLength ? "bytes of whitespace without a value"
                                                    : "entries in a list"));
    }
    switch (text[index]) {
      case ',':
        size_bytes += kNumberBytes;
        ++entry_count;
        break;
      // Protobuf's parser also accepts strings in single quotes.
      case '"':
      case '\'': {
        const size_t start = std::exchange(index, FindStringEnd(text, index));
        size_bytes += kStringBytes + index - start;
        break;
      }
      case '{':
        size_bytes += kMessageBytes;
        [[fallthrough]];
      case '[':
        if (++depth > kMaxDepth) {
          return absl::InvalidArgumentError(
              fmt::format("invalid JSON: arrays and objects are nested over {} deep", kMaxDepth));
        }
        break;
      case '}':
      case ']':
        depth = std::max(0, depth - 1);
        entry_count = 0;
        break;
      default:
        continue;
    }
    if (size_bytes > max_bytes) return MakeSizeError(max_bytes);
  }
  return size_bytes;
}

}  // namespace lockstep
