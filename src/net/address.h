// Network addresses in the form host:port or [host]:port.

#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/status.h"

namespace lockstep {

struct Address {
  std::string host = "127.0.0.1";
  // A listener with port 0 takes a free port.
  uint16_t port = 0;
};

absl::StatusOr<Address> ParseAddress(std::string_view text);
std::string FormatAddress(const Address& address);

}  // namespace lockstep
