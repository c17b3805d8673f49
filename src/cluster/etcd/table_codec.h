// The routing table in etcd: kTableKey, and the compressed copy that members watch.

#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "lockstep/internal/table.pb.h"

namespace lockstep::cluster {

// The values of one transaction: etcd's default request limit of 1.5 MiB, less the keys.
inline constexpr size_t kMaxEncodedTableBytes = (1536 << 10) - 1024;

struct EncodedTable {
  // For kTableKey. The plain message, which protoc can decode, unless that is too large for etcd.
  std::string value;
  // For kTableCopyKey. Compressed; empty if it does not fit in one request with `value`.
  std::string copy;
};

EncodedTable EncodeTable(const internal::RoutingTable& table);

// Accepts either encoding. Returns nothing for malformed bytes.
std::optional<internal::RoutingTable> DecodeTable(std::string_view bytes);

}  // namespace lockstep::cluster
