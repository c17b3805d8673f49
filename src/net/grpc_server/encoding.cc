#include "net/grpc_server/encoding.h"

#include <zlib.h>

#include <boost/endian/conversion.hpp>
#include <charconv>

namespace lockstep::rpc {
namespace {

absl::Status MakeOversizeError(size_t max_bytes) {
  return absl::ResourceExhaustedError(
      fmt::format("the request message exceeds {} bytes", max_bytes));
}

}  // namespace

size_t GetAnnouncedSize(std::string_view input) {
  if (input.size() < kMessagePrefixBytes) return kMessagePrefixBytes;
  return kMessagePrefixBytes +
         boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(input.data()) + 1);
}

absl::StatusOr<std::optional<EncodedMessage>> TakeMessage(std::string_view& input,
                                                          size_t max_bytes) {
  const size_t length = GetAnnouncedSize(input) - kMessagePrefixBytes;
  if (length > max_bytes) return MakeOversizeError(max_bytes);
  if (input.size() < kMessagePrefixBytes + length) return std::nullopt;
  const EncodedMessage message = {input[0] != 0, input.substr(kMessagePrefixBytes, length)};
  input.remove_prefix(kMessagePrefixBytes + length);
  return message;
}

void AppendMessage(const google::protobuf::MessageLite& message, std::string& output) {
  const size_t offset = output.size();
  const size_t length = message.ByteSizeLong();
  output.resize(offset + kMessagePrefixBytes + length);
  auto* prefix = reinterpret_cast<unsigned char*>(output.data()) + offset;
  boost::endian::store_big_u32(prefix + 1, length);
  message.SerializeWithCachedSizesToArray(prefix + kMessagePrefixBytes);
}

absl::StatusOr<std::string> DecompressPayload(std::string_view payload, size_t max_bytes) {
  constexpr int kDetectFormat = 32;
  constexpr size_t kChunkBytes = 16 << 10;
  z_stream stream = {.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(payload.data())),
                     .avail_in = static_cast<uInt>(payload.size())};
  int result = inflateInit2(&stream, MAX_WBITS + kDetectFormat);
  std::string output;
  while (result == Z_OK && stream.total_out <= max_bytes) {
    output.resize(stream.total_out + kChunkBytes);
    stream.next_out = reinterpret_cast<Bytef*>(output.data() + stream.total_out);
    stream.avail_out = kChunkBytes;
    result = inflate(&stream, Z_NO_FLUSH);
  }
  output.resize(stream.total_out);
  inflateEnd(&stream);
  if (output.size() > max_bytes) return MakeOversizeError(max_bytes);
  if (result != Z_STREAM_END) {
    return absl::InvalidArgumentError("the compressed request is neither valid gzip nor deflate");
  }
  return output;
}

std::optional<Duration> ParseTimeout(std::string_view text) {
  constexpr std::string_view kUnits = "numSMH";
  constexpr std::array kUnitSeconds = {1e-9, 1e-6, 1e-3, 1.0, 60.0, 3600.0};
  // Keeps the sum with a time point from overflowing.
  constexpr double kMaxSeconds = 1e8;
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), count);
  if (error != std::errc() || end + 1 != text.data() + text.size()) return std::nullopt;
  const size_t unit = kUnits.find(*end);
  if (unit == std::string_view::npos) return std::nullopt;
  return FromSeconds(std::min(kMaxSeconds, static_cast<double>(count) * kUnitSeconds[unit]));
}

std::string EncodeStatusMessage(std::string_view message) {
  constexpr size_t kMaxMessageBytes = 2048;
  std::string encoded;
  for (const unsigned char byte : message.substr(0, kMaxMessageBytes)) {
    if (byte >= ' ' && byte <= '~' && byte != '%') {
      encoded += static_cast<char>(byte);
    } else {
      encoded += fmt::format("%{:02X}", byte);
    }
  }
  // HTTP/2 forbids a space at the end of a header value.
  if (encoded.ends_with(' ')) encoded.replace(encoded.size() - 1, 1, "%20");
  return encoded;
}

}  // namespace lockstep::rpc
