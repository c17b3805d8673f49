// The credentials of a local cluster. They are kept in DIR/secrets, which only the owner can read,
// so that they appear in no argv and in no world-readable file.

#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "net/security.h"

namespace lockstep::launcher {

// Each path is empty if the cluster has no such credential.
struct SecretPaths {
  std::filesystem::path certificate;
  std::filesystem::path private_key;
  std::filesystem::path certificate_authority;
  std::filesystem::path search_token;
  std::filesystem::path admin_token;
  std::filesystem::path write_token;
  // A shell script that exports the AWS_* variables.
  std::filesystem::path store_environment;
};

// Fills the empty fields of `security` with those of an earlier run in `cluster_directory`.
absl::Status LoadSecrets(const std::filesystem::path& cluster_directory, Security& security);

// Saves `security` and, for an S3 store, this process's AWS_* variables. The other variables of an
// earlier run stay in effect.
absl::StatusOr<SecretPaths> SaveSecrets(const std::filesystem::path& cluster_directory,
                                        const Security& security, const std::string& store_uri);

// By path: the content, or nothing for an absent file.
using SecretFiles = std::map<std::filesystem::path, std::optional<std::string>>;

// Together, these undo a SaveSecrets call between them.
absl::StatusOr<SecretFiles> ReadSecretFiles(const std::filesystem::path& cluster_directory);
absl::Status RestoreSecretFiles(const SecretFiles& files);

// Returns the security flags of the lockstep executable that name `paths`.
std::vector<std::string> ListSecurityFlags(const SecretPaths& paths);

}  // namespace lockstep::launcher
