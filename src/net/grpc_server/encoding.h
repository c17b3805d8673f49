// The encodings that gRPC adds to HTTP/2.

#pragma once

#include <google/protobuf/message_lite.h>

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"
#include "common/time.h"

namespace lockstep::rpc {

// A compression flag and a 32-bit big-endian length.
inline constexpr size_t kMessagePrefixBytes = 5;

struct EncodedMessage {
  bool is_compressed = false;
  std::string_view payload;
};

// Removes the first message from `input`, or returns nothing if it is incomplete. Fails with
// RESOURCE_EXHAUSTED as soon as the prefix announces more than `max_bytes`.
absl::StatusOr<std::optional<EncodedMessage>> TakeMessage(std::string_view& input,
                                                          size_t max_bytes);

// Returns the size, with the prefix, of the message that `input` begins, as far as it is known.
size_t GetAnnouncedSize(std::string_view input);

void AppendMessage(const google::protobuf::MessageLite& message, std::string& output);

// Accepts the gzip and the deflate encoding, and fails with RESOURCE_EXHAUSTED above `max_bytes`.
absl::StatusOr<std::string> DecompressPayload(std::string_view payload, size_t max_bytes);

// Parses the grpc-timeout header. Returns nothing if it is malformed.
std::optional<Duration> ParseTimeout(std::string_view text);

// Returns the grpc-message header, short enough for the header limit of clients.
std::string EncodeStatusMessage(std::string_view message);

}  // namespace lockstep::rpc
