#include "store/s3/credentials.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>
#include <thread>

#include "absl/strings/ascii.h"
#include "absl/synchronization/mutex.h"
#include "common/metrics.h"

namespace lockstep::store {
namespace {

constexpr absl::Duration kRereadInterval = absl::Minutes(1);
// An instance role returns the same credentials until shortly before they expire.
constexpr absl::Duration kMinRenewalInterval = absl::Seconds(1);
constexpr absl::Duration kFailedRenewalInterval = absl::Seconds(10);
// A caller then gets UNAVAILABLE, and its own retry period decides whether it waits again.
constexpr absl::Duration kMaxRenewalWait = absl::Seconds(5);

// `get_field` returns an empty string for a missing field. Errors never quote a secret.
absl::StatusOr<Credentials> CollectFields(
    const std::function<std::string(const char*)>& get_field) {
  Credentials credentials{.access_key_id = get_field("AccessKeyId"),
                          .secret_access_key = get_field("SecretAccessKey"),
                          .session_token = get_field("SessionToken")};
  if (credentials.session_token.empty()) credentials.session_token = get_field("Token");
  if (const std::string text = get_field("Expiration");
      !text.empty() &&
      !absl::ParseTime(absl::RFC3339_full, text, &credentials.expiration_time.emplace(), nullptr)) {
    return absl::InvalidArgumentError("the credentials' Expiration is not an RFC 3339 time");
  }
  LOCKSTEP_RETURN_IF_ERROR(ValidateCredentials(credentials));
  return credentials;
}

}  // namespace

absl::Status ValidateCredentials(const Credentials& credentials) {
  if (credentials.access_key_id.empty() || credentials.secret_access_key.empty()) {
    return absl::InvalidArgumentError("the credentials lack an access key id or a secret key");
  }
  if (std::ranges::any_of(credentials.access_key_id + credentials.session_token,
                          absl::ascii_iscntrl)) {
    return absl::InvalidArgumentError(
        "the access key id or the session token has a control character");
  }
  return absl::OkStatus();
}

absl::StatusOr<Credentials> ParseJsonCredentials(std::string_view text) {
  const auto document = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!document.is_object()) {
    return absl::InvalidArgumentError("the credentials are not a JSON object");
  }
  return CollectFields([&](const char* name) {
    const auto field = document.find(name);
    return field != document.end() && field->is_string() ? field->get<std::string>() : "";
  });
}

absl::StatusOr<Credentials> ParseStsCredentials(std::string_view text) {
  pugi::xml_document document;
  document.load_buffer(text.data(), text.size());
  const pugi::xml_node fields = document.first_element_by_path(
      "AssumeRoleWithWebIdentityResponse/AssumeRoleWithWebIdentityResult/Credentials");
  return CollectFields([&](const char* name) { return fields.child_value(name); });
}

struct CredentialCache::State : std::enable_shared_from_this<State> {
  CredentialSource source;
  // The thread uses no logger, which the exit of the process destroys.
  prometheus::Counter& error_count =
      GetCounter("lockstep_store_credential_errors_total", "Failed renewals of S3 credentials.");
  absl::Mutex mutex;
  std::optional<Credentials> credentials ABSL_GUARDED_BY(mutex);
  absl::Status renewal_status ABSL_GUARDED_BY(mutex);
  absl::Time renewal_time ABSL_GUARDED_BY(mutex);
  bool is_idle ABSL_GUARDED_BY(mutex) = true;

  bool IsUsable(absl::Time now) const ABSL_SHARED_LOCKS_REQUIRED(mutex) {
    return credentials && now < credentials->expiration_time.value_or(absl::InfiniteFuture());
  }

  void StartRenewal(absl::Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    if (!std::exchange(is_idle, false)) return;
    if (!renewal_status.ok())
      spdlog::warn("renewing the S3 credentials again after: {}", renewal_status);
    std::thread(&State::RenewCredentials, shared_from_this(), now).detach();
  }

  absl::Status WaitForRenewal(absl::Time now) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    StartRenewal(now);
    if (mutex.AwaitWithTimeout(absl::Condition(&is_idle), kMaxRenewalWait)) return renewal_status;
    return absl::UnavailableError("their source has not answered yet");
  }

  void RenewCredentials(absl::Time now) {
    const absl::StatusOr<Credentials> renewed = source();
    const absl::MutexLock lock(&mutex);
    is_idle = true;
    renewal_status = renewed.status();
    if (!renewed.ok()) {
      error_count.Increment();
      renewal_time = now + kFailedRenewalInterval;
      return;
    }
    credentials = *renewed;
    renewal_time = now + (renewed->expiration_time
                              ? std::max((*renewed->expiration_time - now) / 2, kMinRenewalInterval)
                              : kRereadInterval);
  }
};

CredentialCache::CredentialCache(CredentialSource source) : state_(std::make_shared<State>()) {
  state_->source = std::move(source);
}

absl::StatusOr<Credentials> CredentialCache::GetCredentials(absl::Time now) {
  const absl::MutexLock lock(&state_->mutex);
  if (!state_->IsUsable(now)) {
    LOCKSTEP_RETURN_IF_ERROR(state_->WaitForRenewal(now));
  } else if (now >= state_->renewal_time) {
    state_->StartRenewal(now);
  }
  return *state_->credentials;
}

bool CredentialCache::ReplaceRejected(const Credentials& rejected, absl::Time now) {
  const absl::MutexLock lock(&state_->mutex);
  if (state_->credentials == rejected) state_->WaitForRenewal(now).IgnoreError();
  return state_->credentials != rejected;
}

}  // namespace lockstep::store
