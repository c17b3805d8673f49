#include "tools/launcher/secrets.h"

#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <set>
#include <span>

#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "common/file.h"

namespace lockstep::launcher {
namespace {

struct SecretField {
  const char* file_name;
  const char* flag;
  std::string Security::* content;
  std::filesystem::path SecretPaths::* path;
};

constexpr std::array<SecretField, 6> kSecretFields = {{
    {"certificate.pem", "--tls-certificate", &Security::certificate, &SecretPaths::certificate},
    {"key.pem", "--tls-key", &Security::private_key, &SecretPaths::private_key},
    {"ca.pem", "--tls-ca", &Security::certificate_authority, &SecretPaths::certificate_authority},
    {"search-token", "--search-token-file", &Security::search_token, &SecretPaths::search_token},
    {"admin-token", "--admin-token-file", &Security::admin_token, &SecretPaths::admin_token},
    {"write-token", "--write-token-file", &Security::write_token, &SecretPaths::write_token},
}};

constexpr const char* kSecretDirectoryName = "secrets";
constexpr const char* kStoreEnvironmentFileName = "store-environment.sh";

absl::Status WriteSecret(const std::filesystem::path& path, const std::string& content) {
  LOCKSTEP_RETURN_IF_ERROR(CreateDirectories(path.parent_path()));
  if (chmod(path.parent_path().c_str(), S_IRWXU) != 0) {
    return MakeErrnoStatus(fmt::format("cannot restrict access to {}", path.string()));
  }
  return WriteFileAtomically(path, content);
}

// Returns the exports of `saved_script` that this process's AWS_* variables do not replace,
// followed by those variables.
std::string FormatStoreEnvironment(const std::string& saved_script) {
  // No value contains it, because a quote in a value is escaped.
  constexpr const char* kExportPrefix = "export 'AWS_";
  std::set<std::string> replaced_names;
  std::string given_script;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string variable = *entry;
    if (!variable.starts_with("AWS_")) continue;
    replaced_names.insert(variable.substr(0, variable.find('=')));
    given_script += fmt::format("export '{}'\n", absl::StrReplaceAll(variable, {{"'", R"('\'')"}}));
  }
  // A session token is valid only with its own key.
  if (replaced_names.contains("AWS_ACCESS_KEY_ID")) replaced_names.insert("AWS_SESSION_TOKEN");
  const std::vector<std::string> parts = absl::StrSplit(saved_script, kExportPrefix);
  std::string script = parts.front();
  for (const std::string& suffix : std::span(parts).subspan(1)) {
    if (!replaced_names.contains("AWS_" + suffix.substr(0, suffix.find('='))))
      script += kExportPrefix + suffix;
  }
  return script + given_script;
}

absl::StatusOr<std::optional<std::string>> ReadSecret(const std::filesystem::path& path) {
  absl::StatusOr<std::string> content = ReadFile(path);
  if (absl::IsNotFound(content.status())) return std::nullopt;
  LOCKSTEP_RETURN_IF_ERROR(content.status());
  return *std::move(content);
}

}  // namespace

absl::Status LoadSecrets(const std::filesystem::path& cluster_directory, Security& security) {
  for (const SecretField& field : kSecretFields) {
    if (!(security.*field.content).empty()) continue;
    LOCKSTEP_ASSIGN_OR_RETURN(
        const auto content, ReadSecret(cluster_directory / kSecretDirectoryName / field.file_name));
    security.*field.content = content.value_or("");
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
    paths.store_environment = directory / kStoreEnvironmentFileName;
    LOCKSTEP_ASSIGN_OR_RETURN(const auto saved_script, ReadSecret(paths.store_environment));
    LOCKSTEP_RETURN_IF_ERROR(
        WriteSecret(paths.store_environment, FormatStoreEnvironment(saved_script.value_or(""))));
  }
  return paths;
}

absl::StatusOr<SecretFiles> ReadSecretFiles(const std::filesystem::path& cluster_directory) {
  const std::filesystem::path directory = cluster_directory / kSecretDirectoryName;
  SecretFiles files = {{directory / kStoreEnvironmentFileName, std::nullopt}};
  for (const SecretField& field : kSecretFields) files.try_emplace(directory / field.file_name);
  for (auto& [path, content] : files) {
    LOCKSTEP_ASSIGN_OR_RETURN(content, ReadSecret(path));
  }
  return files;
}

absl::Status RestoreSecretFiles(const SecretFiles& files) {
  for (const auto& [path, content] : files) {
    if (content.has_value()) {
      LOCKSTEP_RETURN_IF_ERROR(WriteSecret(path, *content));
    } else if (unlink(path.c_str()) != 0 && errno != ENOENT) {
      return MakeErrnoStatus(fmt::format("cannot delete {}", path.string()));
    }
  }
  return absl::OkStatus();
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
