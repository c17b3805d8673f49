// The settings of an S3 store, from the AWS_* variables and the shared configuration files.

#pragma once

#include <map>
#include <string>
#include <string_view>

#include "common/status.h"
#include "store/s3/credentials.h"

namespace lockstep::store {

struct S3Config {
  // Such as https://s3.us-east-1.amazonaws.com. The bucket is part of the path.
  std::string endpoint_url;
  std::string region;
  CredentialSource credential_source;
  // Optional.
  std::string ca_bundle_path;
};

using ProfileSettings = std::map<std::string, std::string>;

// Returns the settings in the sections `[name]` and `[prefix name]` of a shared credentials or
// configuration file. A setting that is indented below `s3 =` has the key `s3.KEY`.
ProfileSettings ParseSection(std::string_view text, const std::string& prefix,
                             const std::string& name);

// Returns the URL of an AWS `service`, such as "s3", in `region`.
std::string FormatDefaultEndpoint(std::string_view service, std::string_view region);

// Selects the first source of credentials that is configured, in the order of
// docs/reference/store.md, and fails if there is none. Sends no request.
absl::StatusOr<S3Config> ReadS3ConfigFromEnvironment();

}  // namespace lockstep::store
