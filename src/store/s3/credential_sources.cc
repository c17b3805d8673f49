#include "store/s3/credential_sources.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <pugixml.hpp>

#include "absl/strings/ascii.h"
#include "common/file.h"
#include "store/s3/curl_objects.h"

namespace lockstep::store {
namespace {

constexpr long kRequestTimeoutSeconds = 5;
// Long enough to type a one-time password.
constexpr const char* kProcessTimeout = "30s";
constexpr size_t kMaxDocumentBytes = 64 << 10;

struct CredentialRequest {
  std::string method = "GET";
  std::string url;
  std::vector<std::string> headers;
  std::string body;
  std::string ca_bundle_path;
  // False for an endpoint on this host or its link, which no proxy may see.
  bool allows_proxy = false;
};

size_t AppendToDocument(char* data, size_t /*element_size*/, size_t size, void* context) {
  std::string& document = *static_cast<std::string*>(context);
  document.append(data, size);
  return document.size() <= kMaxDocumentBytes ? size : CURL_WRITEFUNC_ERROR;
}

absl::Status MakeHttpError(long http_status, const std::string& body) {
  pugi::xml_document document;
  document.load_buffer(body.data(), body.size());
  const pugi::xml_node error = document.first_element_by_path("ErrorResponse/Error");
  const std::string_view code = error.child_value("Code");
  // STS answers InvalidIdentityToken while it cannot fetch the provider's keys.
  const bool is_transient = http_status >= 500 || http_status == 429 ||
                            code.starts_with("Throttling") || code == "RequestLimitExceeded" ||
                            code == "IDPCommunicationError" || code == "InvalidIdentityToken";
  return {is_transient ? absl::StatusCode::kUnavailable : absl::StatusCode::kPermissionDenied,
          fmt::format("HTTP {} {}: {}", http_status, code, error.child_value("Message"))};
}

absl::StatusOr<std::string> FetchDocument(const CredentialRequest& request) {
  const CurlHandle handle = CreateCurlHandle();
  const CurlHeaderList headers = CreateHeaderList(request.headers);
  std::string document;
  curl_easy_setopt(handle.get(), CURLOPT_URL, request.url.c_str());
  curl_easy_setopt(handle.get(), CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle.get(), CURLOPT_HTTPHEADER, headers.get());
  if (request.method != "GET") {
    curl_easy_setopt(handle.get(), CURLOPT_POSTFIELDS, request.body.c_str());
  }
  if (!request.allows_proxy) curl_easy_setopt(handle.get(), CURLOPT_NOPROXY, "*");
  if (!request.ca_bundle_path.empty()) {
    curl_easy_setopt(handle.get(), CURLOPT_CAINFO, request.ca_bundle_path.c_str());
  }
  curl_easy_setopt(handle.get(), CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle.get(), CURLOPT_TIMEOUT, kRequestTimeoutSeconds);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEFUNCTION, AppendToDocument);
  curl_easy_setopt(handle.get(), CURLOPT_WRITEDATA, &document);
  const CURLcode result = curl_easy_perform(handle.get());
  long http_status = 0;
  curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &http_status);
  if (result == CURLE_OK && http_status == 200) return document;
  return AddContext(result == CURLE_OK ? MakeHttpError(http_status, document)
                                       : absl::UnavailableError(curl_easy_strerror(result)),
                    fmt::format("{} {}", request.method, request.url));
}

absl::StatusOr<std::string> ReadToken(const std::string& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::string token, ReadFile(path));
  absl::StripAsciiWhitespace(&token);
  return token;
}

}  // namespace

absl::StatusOr<Credentials> FetchWebIdentityCredentials(const WebIdentity& identity) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string token, ReadToken(identity.token_path));
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::string document,
      FetchDocument({.method = "POST",
                     .url = identity.sts_url,
                     .body = fmt::format("Action=AssumeRoleWithWebIdentity&Version=2011-06-15"
                                         "&RoleArn={}&RoleSessionName={}&WebIdentityToken={}",
                                         EncodeUrlComponent(identity.role_arn),
                                         EncodeUrlComponent(identity.session_name),
                                         EncodeUrlComponent(token)),
                     .ca_bundle_path = identity.ca_bundle_path,
                     .allows_proxy = true}));
  return ParseStsCredentials(document);
}

absl::StatusOr<Credentials> FetchContainerCredentials(const ContainerEndpoint& endpoint) {
  CredentialRequest request{.url = endpoint.url, .ca_bundle_path = endpoint.ca_bundle_path};
  std::string token = endpoint.token;
  if (!endpoint.token_path.empty()) {
    LOCKSTEP_ASSIGN_OR_RETURN(token, ReadToken(endpoint.token_path));
  }
  if (!token.empty()) request.headers.push_back("Authorization: " + token);
  // The agents also answer with client errors while they start, and the AWS libraries retry those.
  const absl::StatusOr<std::string> document = FetchDocument(request);
  if (!document.ok()) return absl::UnavailableError(document.status().message());
  return ParseJsonCredentials(*document);
}

absl::StatusOr<Credentials> FetchInstanceCredentials(const std::string& metadata_url) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::string token,
      FetchDocument({.method = "PUT",
                     .url = metadata_url + "/latest/api/token",
                     .headers = {"X-aws-ec2-metadata-token-ttl-seconds: 60"}}));
  CredentialRequest request{.url = metadata_url + "/latest/meta-data/iam/security-credentials/",
                            .headers = {"X-aws-ec2-metadata-token: " + token}};
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string role_name, FetchDocument(request));
  request.url += std::string(absl::StripAsciiWhitespace(role_name));
  LOCKSTEP_ASSIGN_OR_RETURN(const std::string document, FetchDocument(request));
  return ParseJsonCredentials(document);
}

absl::StatusOr<Credentials> RunCredentialProcess(const std::string& command) {
  // timeout(1) kills the command's process group, also after this process has exited. A command
  // that may prompt on the terminal has to stay in the foreground group.
  const std::array<const char*, 8> arguments = {"timeout",
                                                "--signal=KILL",
                                                isatty(STDIN_FILENO) != 0 ? "--foreground" : "--",
                                                kProcessTimeout,
                                                "sh",
                                                "-c",
                                                command.c_str(),
                                                nullptr};
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return MakeErrnoStatus("cannot create a pipe");
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pipe_ends[1], STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, arguments[0], &actions, nullptr,
                                 const_cast<char**>(arguments.data()), environ);
  posix_spawn_file_actions_destroy(&actions);
  close(pipe_ends[1]);
  FILE* const output = fdopen(pipe_ends[0], "r");
  LOCKSTEP_CHECK(output != nullptr);
  std::string document(kMaxDocumentBytes, '\0');
  document.resize(std::fread(document.data(), 1, document.size(), output));
  std::fclose(output);
  if (error != 0) {
    errno = error;
    return MakeErrnoStatus("cannot start timeout(1) for credential_process");
  }
  int status = 0;
  TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
  if (status != 0) {
    return absl::UnavailableError(
        WIFEXITED(status)
            ? fmt::format("credential_process exited with status {}", WEXITSTATUS(status))
            : fmt::format("credential_process was killed; its timeout is {}", kProcessTimeout));
  }
  return ParseJsonCredentials(document);
}

}  // namespace lockstep::store
