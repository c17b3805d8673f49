#pragma once

#include <optional>
#include <string>

#include "common/status.h"
#include "tools/launcher/secrets.h"

namespace lockstep::launcher {

// Sends GET, or POST with `body`, to a process of the cluster, and returns the response's
// body. Blocks for up to 2 s. Fails with INVALID_ARGUMENT if the server's certificate is not valid,
// and with UNAVAILABLE for any other error or any status but 200.
absl::StatusOr<std::string> SendHttpRequest(const std::string& url, const SecretPaths& secrets,
                                            const std::optional<std::string>& body = std::nullopt);

}  // namespace lockstep::launcher
