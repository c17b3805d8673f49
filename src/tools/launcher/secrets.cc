#include "tools/launcher/secrets.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <string_view>

#include "absl/strings/str_replace.h"
#include "common/file.h"

namespace lockstep::launcher {
namespace {

struct SecretField {
  const char* file_name;
  const char* flag;
  std::string Security::* content;
  std::filesystem::path SecretPaths::* path;
};

constexpr std::array<SecretField, 5> kSecretFields = {{
    {"certificate.pem", "--tls-certificate", &Security::certificate, &SecretPaths::certificate},
    {"key.pem", "--tls-key", &Security::private_key, &SecretPaths::private_key},
    {"ca.pem", "--tls-ca", &Security::certificate_authority, &SecretPaths::certificate_authority},
    {"search-token", "--search-token-file", &Security::search_token, &SecretPaths::search_token},
    {"admin-token", "--admin-token-file", &Security::admin_token, &SecretPaths::admin_token},
}};

constexpr const char* kSecretDirectoryName = "secrets";

absl::Status WriteSecret(const std::filesystem::path& path, const std::string& content) {
  LOCKSTEP_RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
  if (chmod(path.parent_path().c_str(), S_IRWXU) != 0) {
    return MakeErrnoStatus(fmt::format("cannot restrict access to {}", path.string()));
  }
  return WriteFileAtomically(path, content);
}

std::string FormatStoreEnvironment() {
  std::string script;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (std::string_view(*variable).starts_with("AWS_")) {
      script += fmt::format("export '{}'\n", absl::StrReplaceAll(*variable, {{"'", R"('\'')"}}));
    }
  }
  return script;
}

}  // namespace

absl::Status LoadSecrets(const std::filesystem::path& cluster_directory, Security& security) {
  for (const SecretField& field : kSecretFields) {
    if (!(security.*field.content).empty()) continue;
    absl::StatusOr<std::string> content =
        ReadFile(cluster_directory / kSecretDirectoryName / field.file_name);
    if (absl::IsNotFound(content.status())) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(security.*field.content, std::move(content));
  }
  return absl::OkStatus();
}

absl::StatusOr<SecretPaths> SaveSecrets(const std::filesystem::path& cluster_directory,
                                        const Security& security, const std::string& store_uri) {
  const std::filesystem::path directory = cluster_directory / kSecretDirectoryName;
  SecretPaths paths;
  for (const SecretField& field : kSecretFields) {
    if ((security.*field.content).empty()) continue;
    paths.*field.path = directory / field.file_name;
    LOCKSTEP_RETURN_IF_ERROR(WriteSecret(paths.*field.path, security.*field.content));
  }
  if (store_uri.starts_with("s3://")) {
    paths.store_environment = directory / "store-environment.sh";
    const std::string script = FormatStoreEnvironment();
    std::error_code error;
    if (!script.empty() || !std::filesystem::exists(paths.store_environment, error)) {
      LOCKSTEP_RETURN_IF_ERROR(WriteSecret(paths.store_environment, script));
    }
  }
  return paths;
}

std::vector<std::string> ListSecurityFlags(const SecretPaths& paths) {
  std::vector<std::string> flags;
  for (const SecretField& field : kSecretFields) {
    if ((paths.*field.path).empty()) continue;
    flags.push_back(fmt::format("{}={}", field.flag, (paths.*field.path).string()));
  }
  return flags;
}

}  // namespace lockstep::launcher
