#include "cluster/etcd/table_codec.h"

#include <zstd.h>

#include <memory>

#include "common/status.h"

namespace lockstep::cluster {
namespace {

// Precedes a Zstandard frame. No protobuf message starts with it.
constexpr char kCompressedMarker = '\0';
constexpr uint64_t kMaxPlainBytes = 64 << 20;

std::string CompressBytes(std::string_view plain) {
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(),
                                                                     ZSTD_freeCCtx);
  // Most of a table is digests, each of which recurs anywhere in it.
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_windowLog, 24);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, 20);
  std::string bytes(1 + ZSTD_compressBound(plain.size()), kCompressedMarker);
  const size_t frame_bytes =
      ZSTD_compress2(context.get(), &bytes[1], bytes.size() - 1, plain.data(), plain.size());
  LOCKSTEP_CHECK(ZSTD_isError(frame_bytes) == 0);
  bytes.resize(1 + frame_bytes);
  return bytes;
}

}  // namespace

EncodedTable EncodeTable(const internal::RoutingTable& table) {
  std::string plain = table.SerializeAsString();
  EncodedTable encoded{.copy = CompressBytes(plain)};
  encoded.value = plain.size() <= kMaxEncodedTableBytes ? std::move(plain) : encoded.copy;
  if (encoded.value.size() + encoded.copy.size() > kMaxEncodedTableBytes) encoded.copy.clear();
  return encoded;
}

std::optional<internal::RoutingTable> DecodeTable(std::string_view bytes) {
  std::string plain;
  if (bytes.starts_with(kCompressedMarker)) {
    bytes.remove_prefix(1);
    // The error codes are above the limit too.
    const uint64_t plain_bytes = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
    if (plain_bytes > kMaxPlainBytes) return std::nullopt;
    plain.resize(plain_bytes);
    if (ZSTD_decompress(plain.data(), plain.size(), bytes.data(), bytes.size()) != plain_bytes) {
      return std::nullopt;
    }
    bytes = plain;
  }
  internal::RoutingTable table;
  if (!table.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return std::nullopt;
  return table;
}

}  // namespace lockstep::cluster
