// The token check of a service that runs on the gRPC library, as mocks and experiments do.

#pragma once

#include <grpcpp/server_context.h>

#include <string_view>

#include "net/security.h"

namespace lockstep {

// Fails with UNAUTHENTICATED unless the call carries `expected_token` or that is empty.
inline absl::Status CheckCallToken(const grpc::ServerContextBase& context,
                                   std::string_view expected_token) {
  if (expected_token.empty()) return absl::OkStatus();
  const auto entry = context.client_metadata().find("authorization");
  if (entry == context.client_metadata().end()) return CheckAuthorization("", expected_token);
  return CheckAuthorization({entry->second.data(), entry->second.size()}, expected_token);
}

}  // namespace lockstep
