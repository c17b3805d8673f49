// The services and programs that issue temporary S3 credentials.

#pragma once

#include <string>

#include "store/s3/credentials.h"

namespace lockstep::store {

struct WebIdentity {
  std::string sts_url;
  std::string ca_bundle_path;
  std::string role_arn;
  std::string session_name;
  // Read for each call, because the platform rotates it.
  std::string token_path;
};

struct ContainerEndpoint {
  std::string url;
  std::string ca_bundle_path;
  // The value of the Authorization header. The file takes precedence. Both are optional.
  std::string token;
  std::string token_path;
};

// Calls AssumeRoleWithWebIdentity.
absl::StatusOr<Credentials> FetchWebIdentityCredentials(const WebIdentity& identity);
absl::StatusOr<Credentials> FetchContainerCredentials(const ContainerEndpoint& endpoint);
// Uses version 2 of the instance metadata protocol, which has a session token.
absl::StatusOr<Credentials> FetchInstanceCredentials(const std::string& metadata_url);
// Runs the shell command of a profile's `credential_process`, with a timeout.
absl::StatusOr<Credentials> RunCredentialProcess(const std::string& command);

}  // namespace lockstep::store
