#pragma once

#include <string>

#include "net/security.h"

namespace lockstep {

// Fails unless a process with the same `security` could open a mutual TLS connection to this one at
// `advertised_host`. Succeeds if `security` has no certificate.
absl::Status CheckCertificate(const Security& security, const std::string& advertised_host);

}  // namespace lockstep
