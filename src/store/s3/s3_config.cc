#include "store/s3/s3_config.h"

#include <cstdlib>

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

// Like GetVariable, for a URL. The result has no final slash.
absl::StatusOr<std::string> GetUrlVariable(std::initializer_list<const char*> names,
                                           std::string default_value = "") {
  const std::string url = GetVariable(names, std::move(default_value));
  if (url.starts_with("http://") || url.starts_with("https://")) {
    return std::string(absl::StripSuffix(url, "/"));
  }
  return absl::InvalidArgumentError(fmt::format("{} is {:?}, expected http://host or https://host",
                                                fmt::join(names, " or "), url));
}

// The credentials file takes precedence over the configuration file.
absl::StatusOr<ProfileSettings> ReadProfile() {
  const std::string name = GetVariable({"AWS_PROFILE"}, "default");
  const std::string home = GetVariable({"HOME"});
  ProfileSettings settings;
  for (const auto& [variable, file_name] : {std::pair("AWS_SHARED_CREDENTIALS_FILE", "credentials"),
                                            std::pair("AWS_CONFIG_FILE", "config")}) {
    const std::string path = GetVariable({variable});
    const absl::StatusOr<std::string> text =
        ReadFile(path.empty() ? fmt::format("{}/.aws/{}", home, file_name) : path);
    if (!text.ok() && (path.empty() || absl::IsNotFound(text.status()))) continue;
    LOCKSTEP_RETURN_IF_ERROR(AddContext(text.status(), variable));
    settings.merge(ParseProfile(*text, name));
  }
  return settings;
}

absl::StatusOr<Credentials> ReadProfileCredentials() {
  LOCKSTEP_ASSIGN_OR_RETURN(ProfileSettings profile, ReadProfile());
  Credentials credentials{profile["aws_access_key_id"], profile["aws_secret_access_key"],
                          profile["aws_session_token"]};
  LOCKSTEP_RETURN_IF_ERROR(AddContext(ValidateCredentials(credentials), "the AWS profile"));
  return credentials;
}

absl::StatusOr<CredentialSource> MakeWebIdentitySource(const S3Config& config, std::string role_arn,
                                                       std::string token_path) {
  WebIdentity identity{.ca_bundle_path = config.ca_bundle_path,
                       .role_arn = std::move(role_arn),
                       .session_name = GetVariable({"AWS_ROLE_SESSION_NAME"}, "lockstep"),
                       .token_path = std::move(token_path)};
  LOCKSTEP_ASSIGN_OR_RETURN(
      identity.sts_url, GetUrlVariable({"AWS_ENDPOINT_URL_STS", "AWS_ENDPOINT_URL"},
                                       fmt::format("https://sts.{}.amazonaws.com", config.region)));
  return std::bind_front(FetchWebIdentityCredentials, identity);
}

// Returns an empty function if the profile names no credentials.
absl::StatusOr<CredentialSource> SelectProfileSource(const S3Config& config,
                                                     const ProfileSettings& profile) {
  if (profile.contains("role_arn") && profile.contains("web_identity_token_file")) {
    return MakeWebIdentitySource(config, profile.at("role_arn"),
                                 profile.at("web_identity_token_file"));
  }
  // A later source would sign as another identity than the profile names.
  for (const char* key : {"role_arn", "sso_session", "sso_start_url"}) {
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
  if (const std::string name = GetVariable({"AWS_PROFILE"}); !name.empty() && profile.empty()) {
    return absl::InvalidArgumentError(
        fmt::format("AWS_PROFILE is {:?}, but the shared files have no such profile", name));
  }
  return CredentialSource();
}

// No endpoint is tried unless a variable names it.
absl::StatusOr<CredentialSource> SelectPlatformSource(const S3Config& config) {
  const std::string path = GetVariable({"AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"});
  const std::string url = path.starts_with('/')
                              ? kContainerAgentUrl + path
                              : GetVariable({"AWS_CONTAINER_CREDENTIALS_FULL_URI"});
  if (!url.empty()) {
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
                              GetUrlVariable({"AWS_EC2_METADATA_SERVICE_ENDPOINT"}));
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
  if (const std::string path = GetVariable({"AWS_WEB_IDENTITY_TOKEN_FILE"}); !path.empty()) {
    return MakeWebIdentitySource(config, GetVariable({"AWS_ROLE_ARN"}), path);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(CredentialSource source, SelectProfileSource(config, profile));
  return source ? source : SelectPlatformSource(config);
}

}  // namespace

ProfileSettings ParseProfile(std::string_view text, const std::string& profile_name) {
  ProfileSettings settings;
  bool is_selected = false;
  bool is_in_service_block = false;
  const absl::string_view content = absl::StripPrefix({text.data(), text.size()}, "\xEF\xBB\xBF");
  for (const absl::string_view raw_line : absl::StrSplit(content, '\n', absl::SkipWhitespace())) {
    absl::string_view line = absl::StripAsciiWhitespace(raw_line);
    if (line.front() == '#' || line.front() == ';') continue;
    if (absl::ConsumePrefix(&line, "[")) {
      const absl::string_view section = absl::StripAsciiWhitespace(line.substr(0, line.find(']')));
      is_selected =
          absl::StripAsciiWhitespace(absl::StripPrefix(section, "profile ")) == profile_name;
      is_in_service_block = false;
    } else if (is_selected && !(is_in_service_block && absl::ascii_isspace(raw_line.front()))) {
      const std::pair<absl::string_view, absl::string_view> entry =
          absl::StrSplit(line, absl::MaxSplits('=', 1));
      const std::string value(absl::StripAsciiWhitespace(entry.second));
      is_in_service_block = value.empty();
      if (value.empty()) continue;
      settings[absl::AsciiStrToLower(absl::StripAsciiWhitespace(entry.first))] = value;
    }
  }
  return settings;
}

absl::StatusOr<S3Config> ReadS3ConfigFromEnvironment() {
  LOCKSTEP_ASSIGN_OR_RETURN(const ProfileSettings profile, ReadProfile());
  S3Config config{
      .region = GetVariable({"AWS_REGION", "AWS_DEFAULT_REGION"},
                            profile.contains("region") ? profile.at("region") : "us-east-1"),
      .ca_bundle_path = GetVariable({"AWS_CA_BUNDLE"})};
  LOCKSTEP_ASSIGN_OR_RETURN(
      config.endpoint_url,
      GetUrlVariable({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"},
                     profile.contains("endpoint_url")
                         ? profile.at("endpoint_url")
                         : fmt::format("https://s3.{}.amazonaws.com", config.region)));
  LOCKSTEP_ASSIGN_OR_RETURN(config.credential_source, SelectSource(config, profile));
  return config;
}

}  // namespace lockstep::store
