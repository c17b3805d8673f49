#include "store/s3/s3_config.h"

#include <cstdlib>
#include <regex>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "common/file.h"
#include "store/s3/credential_sources.h"

namespace lockstep::store {
namespace {

// Amazon ECS defines AWS_CONTAINER_CREDENTIALS_RELATIVE_URI as a path on this host.
constexpr const char* kContainerAgentUrl = "http://169.254.170.2";

// Returns the first of the variables that is set and not empty.
std::string GetVariable(std::initializer_list<const char*> names, std::string default_value = "") {
  for (const char* name : names) {
    if (const char* value = std::getenv(name); value != nullptr && *value != '\0') return value;
  }
  return default_value;
}

std::string GetSetting(const ProfileSettings& profile, const char* key,
                       const std::string& default_value = "") {
  return profile.contains(key) ? profile.at(key) : default_value;
}

// The variable AWS_KEY takes precedence over the profile's setting `key`.
std::string GetOption(const ProfileSettings& profile, const char* key,
                      const std::string& default_value = "") {
  return GetVariable({("AWS_" + absl::AsciiStrToUpper(key)).c_str()},
                     GetSetting(profile, key, default_value));
}

bool IsEnabled(const ProfileSettings& profile, const char* key) {
  return absl::EqualsIgnoreCase(GetOption(profile, key), "true");
}

// The result has no final slash.
absl::StatusOr<std::string> CheckUrl(std::string_view setting, const std::string& url) {
  if (url.starts_with("http://") || url.starts_with("https://")) {
    return std::string(absl::StripSuffix(url, "/"));
  }
  return absl::InvalidArgumentError(
      fmt::format("{} is {:?}, expected http://host or https://host", setting, url));
}

// `service` is "s3" or "sts".
absl::StatusOr<std::string> GetEndpoint(const ProfileSettings& profile, const std::string& service,
                                        const std::string& region) {
  const std::string variable = "AWS_ENDPOINT_URL_" + absl::AsciiStrToUpper(service);
  const std::string url =
      GetVariable({variable.c_str(), "AWS_ENDPOINT_URL"},
                  GetSetting(profile, fmt::format("services.{}.endpoint_url", service).c_str(),
                             GetSetting(profile, "endpoint_url")));
  if (!url.empty() && !IsEnabled(profile, "ignore_configured_endpoint_urls")) {
    return CheckUrl(variable + ", AWS_ENDPOINT_URL or endpoint_url", url);
  }
  for (const char* key : {"use_fips_endpoint", "use_dualstack_endpoint"}) {
    if (!IsEnabled(profile, key)) continue;
    return absl::InvalidArgumentError(
        fmt::format("{} is not supported; set {} to that endpoint", key, variable));
  }
  return FormatDefaultEndpoint(service, region);
}

// Returns an empty text if the file does not exist.
absl::StatusOr<std::string> ReadSharedFile(const char* variable, const std::string& default_path) {
  std::string path = GetVariable({variable}, default_path);
  const bool is_default = path == default_path;
  if (path.starts_with("~/")) path.replace(0, 1, GetVariable({"HOME"}));
  const absl::StatusOr<std::string> text = ReadFile(path);
  if (text.ok()) return *text;
  if (is_default || absl::IsNotFound(text.status())) return "";
  return AddContext(text.status(), variable);
}

std::string GetProfileName() { return GetVariable({"AWS_PROFILE", "AWS_DEFAULT_PROFILE"}); }

// The credentials file takes precedence over the configuration file. The settings of the profile's
// services section have the keys `services.SERVICE.KEY`.
absl::StatusOr<ProfileSettings> ReadProfile() {
  const std::string name = GetProfileName().empty() ? "default" : GetProfileName();
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string credentials_text,
                            ReadSharedFile("AWS_SHARED_CREDENTIALS_FILE", "~/.aws/credentials"));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string config_text,
                            ReadSharedFile("AWS_CONFIG_FILE", "~/.aws/config"));
  ProfileSettings settings = ParseSection(credentials_text, "profile", name);
  ProfileSettings config = ParseSection(config_text, "profile", name);
  // The keys and their token come from one file. A process precedes the configuration file's keys.
  if (settings.contains("aws_access_key_id") || settings.contains("credential_process") ||
      config.contains("credential_process")) {
    for (const char* key :
         {"aws_access_key_id", "aws_secret_access_key", "aws_session_token", "aws_security_token"})
      config.erase(key);
  } else if (config.contains("aws_access_key_id")) {
    for (const char* key : {"aws_secret_access_key", "aws_session_token", "aws_security_token"})
      settings.erase(key);
  }
  settings.merge(config);
  if (!settings.contains("services")) return settings;
  const ProfileSettings services = ParseSection(config_text, "services", settings["services"]);
  if (services.empty()) {
    return absl::InvalidArgumentError(fmt::format(
        "the AWS profile names the missing section [services {}]", settings["services"]));
  }
  for (const auto& [key, value] : services) settings["services." + key] = value;
  return settings;
}

absl::StatusOr<Credentials> ReadProfileCredentials() {
  LOCKSTEP_ASSIGN_OR_RETURN(ProfileSettings profile, ReadProfile());
  Credentials credentials{profile["aws_access_key_id"], profile["aws_secret_access_key"],
                          GetSetting(profile, "aws_session_token", profile["aws_security_token"])};
  LOCKSTEP_RETURN_IF_ERROR(AddContext(ValidateCredentials(credentials), "the AWS profile"));
  return credentials;
}

absl::StatusOr<CredentialSource> MakeWebIdentitySource(const S3Config& config,
                                                       const ProfileSettings& profile) {
  WebIdentity identity{.ca_bundle_path = config.ca_bundle_path,
                       .role_arn = GetOption(profile, "role_arn"),
                       .session_name = GetOption(profile, "role_session_name", "lockstep"),
                       .token_path = GetOption(profile, "web_identity_token_file")};
  if (identity.role_arn.empty()) {
    return absl::InvalidArgumentError(
        "a web identity token file requires AWS_ROLE_ARN, or role_arn in the AWS profile");
  }
  // The variables would sign as another identity than the profile names.
  if (profile.contains("role_arn") && !profile.contains("web_identity_token_file") &&
      profile.at("role_arn") != identity.role_arn) {
    return absl::InvalidArgumentError(
        fmt::format("the AWS profile has role_arn {}, but AWS_ROLE_ARN is {}; remove one of them",
                    profile.at("role_arn"), identity.role_arn));
  }
  LOCKSTEP_ASSIGN_OR_RETURN(identity.sts_url, GetEndpoint(profile, "sts", config.region));
  return std::bind_front(FetchWebIdentityCredentials, identity);
}

// Returns an empty function if the profile names no credentials.
absl::StatusOr<CredentialSource> SelectProfileSource(const ProfileSettings& profile) {
  // A later source would sign as another identity than the profile names.
  for (const char* key : {"role_arn", "sso_session", "sso_start_url", "login_session"}) {
    if (!profile.contains(key)) continue;
    return absl::InvalidArgumentError(fmt::format(
        "the AWS profile has {}, which is not supported; select a profile with credential_process "
        "= aws configure export-credentials --profile NAME",
        key));
  }
  if (profile.contains("aws_access_key_id")) return ReadProfileCredentials;
  if (profile.contains("credential_process")) {
    return std::bind_front(RunCredentialProcess, profile.at("credential_process"));
  }
  if (const std::string name = GetProfileName(); !name.empty() && profile.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("AWS_PROFILE is {:?}, but the shared files have no such profile", name));
  }
  return CredentialSource();
}

// The token of a container endpoint goes over plain HTTP only to loopback and to the agents of
// Amazon ECS and EKS.
absl::Status CheckContainerUrl(const std::string& url) {
  if (url.starts_with("https://")) return absl::OkStatus();
  static const std::regex kLocalUrl(
      R"(http://(localhost|127(\.\d{1,3}){3}|\[::1\]|169\.254\.170\.23?|\[fd00:ec2::23\])(:\d+)?(/.*)?)");
  if (std::regex_match(url, kLocalUrl)) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "AWS_CONTAINER_CREDENTIALS_FULL_URI is {:?}; expected https://, or http:// with a "
      "loopback address or that of the ECS or EKS agent",
      url));
}

// No endpoint is tried unless a variable names it.
absl::StatusOr<CredentialSource> SelectPlatformSource(const S3Config& config) {
  const std::string path = GetVariable({"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"});
  const std::string url = path.starts_with('/')
                              ? kContainerAgentUrl + path
                              : GetVariable({"AWS_CONTAINER_CREDENTIALS_FULL_URI"});
  if (!url.empty()) {
    LOCKSTEP_RETURN_IF_ERROR(CheckContainerUrl(url));
    return std::bind_front(
        FetchContainerCredentials,
        ContainerEndpoint{.url = url,
                          .ca_bundle_path = config.ca_bundle_path,
                          .token = GetVariable({"AWS_CONTAINER_AUTHORIZATION_TOKEN"}),
                          .token_path = GetVariable({"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"})});
  }
  if (!GetVariable({"AWS_EC2_METADATA_SERVICE_ENDPOINT"}).empty() &&
      !absl::EqualsIgnoreCase(GetVariable({"AWS_EC2_METADATA_DISABLED"}), "true")) {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string metadata_url,
                              CheckUrl("AWS_EC2_METADATA_SERVICE_ENDPOINT",
                                       GetVariable({"AWS_EC2_METADATA_SERVICE_ENDPOINT"})));
    return std::bind_front(FetchInstanceCredentials, metadata_url);
  }
  return absl::InvalidArgumentError(
      "an S3 store requires AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, a profile in "
      "AWS_SHARED_CREDENTIALS_FILE, AWS_WEB_IDENTITY_TOKEN_FILE and AWS_ROLE_ARN, container "
      "credentials or, for an instance role, AWS_EC2_METADATA_SERVICE_ENDPOINT");
}

absl::StatusOr<CredentialSource> SelectSource(const S3Config& config,
                                              const ProfileSettings& profile) {
  Credentials fixed{GetVariable({"AWS_ACCESS_KEY_ID"}), GetVariable({"AWS_SECRET_ACCESS_KEY"}),
                    GetVariable({"AWS_SESSION_TOKEN"})};
  if (!fixed.access_key_id.empty() || !fixed.secret_access_key.empty()) {
    LOCKSTEP_RETURN_IF_ERROR(
        AddContext(ValidateCredentials(fixed),
                   "an S3 store requires AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY together"));
    return [fixed] { return fixed; };
  }
  if (!GetOption(profile, "web_identity_token_file").empty())
    return MakeWebIdentitySource(config, profile);
  LOCKSTEP_ASSIGN_OR_RETURN(CredentialSource source, SelectProfileSource(profile));
  return source ? source : SelectPlatformSource(config);
}

}  // namespace

ProfileSettings ParseSection(std::string_view text, const std::string& prefix,
                             const std::string& name) {
  ProfileSettings settings;
  bool is_selected = false;
  // Of the last line without a value, such as "s3.", while the lines below it are indented more.
  std::string block_prefix;
  ptrdiff_t block_indent = 0;
  const absl::string_view content = absl::StripPrefix({text.data(), text.size()}, "\xEF\xBB\xBF");
  for (const absl::string_view raw_line : absl::StrSplit(content, '\n', absl::SkipWhitespace())) {
    absl::string_view line = absl::StripAsciiWhitespace(raw_line);
    const ptrdiff_t indent = line.data() - raw_line.data();
    if (line.front() == '#' || line.front() == ';') continue;
    if (indent <= block_indent || line.front() == '[') block_prefix.clear();
    if (absl::ConsumePrefix(&line, "[")) {
      line = absl::StripAsciiWhitespace(line.substr(0, line.find(']')));
      line = absl::StripAsciiWhitespace(absl::StripPrefix(line, prefix + " "));
      is_selected = line == name || line == '"' + name + '"';
    } else if (is_selected) {
      const std::pair<absl::string_view, absl::string_view> entry =
          absl::StrSplit(line, absl::MaxSplits(absl::ByAnyChar("=:"), 1));
      const std::string key = absl::AsciiStrToLower(absl::StripAsciiWhitespace(entry.first));
      const std::string value(absl::StripAsciiWhitespace(entry.second));
      if (!value.empty()) {
        settings[block_prefix + key] = value;
      } else if (block_prefix.empty()) {
        block_prefix = key + ".";
        block_indent = indent;
      }
    }
  }
  return settings;
}

std::string FormatDefaultEndpoint(std::string_view service, std::string_view region) {
  std::string_view suffix = "com";
  if (region.starts_with("cn-")) suffix = "com.cn";
  if (region.starts_with("eusc-")) suffix = "eu";
  return fmt::format("https://{}.{}.amazonaws.{}", service, region, suffix);
}

absl::StatusOr<S3Config> ReadS3ConfigFromEnvironment() {
  LOCKSTEP_ASSIGN_OR_RETURN(const ProfileSettings profile, ReadProfile());
  S3Config config{.region = GetVariable({"AWS_REGION", "AWS_DEFAULT_REGION"},
                                        GetSetting(profile, "region", "us-east-1")),
                  .ca_bundle_path = GetOption(profile, "ca_bundle")};
  LOCKSTEP_ASSIGN_OR_RETURN(config.endpoint_url, GetEndpoint(profile, "s3", config.region));
  LOCKSTEP_ASSIGN_OR_RETURN(config.credential_source, SelectSource(config, profile));
  return config;
}

}  // namespace lockstep::store
