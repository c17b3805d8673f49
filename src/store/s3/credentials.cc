#include "store/s3/credentials.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <pugixml.hpp>

#include "absl/strings/ascii.h"
#include "common/metrics.h"

namespace lockstep::store {
namespace {

constexpr absl::Duration kRereadInterval = absl::Minutes(1);
// An instance role returns the same credentials until shortly before they expire.
constexpr absl::Duration kMinRenewalInterval = absl::Seconds(1);
constexpr absl::Duration kFailedRenewalInterval = absl::Seconds(10);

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

absl::StatusOr<Credentials> CredentialCache::GetCredentials(absl::Time now) {
  const absl::MutexLock lock(&mutex_);
  if (!IsUsable(now)) mutex_.Await(absl::Condition(this, &CredentialCache::IsIdle));
  if (IsUsable(now) && (is_renewing_ || now < renewal_time_)) return *credentials_;
  absl::StatusOr<Credentials> renewed = RenewCredentials(now);
  if (renewed.ok() || !IsUsable(now)) return renewed;
  spdlog::warn("continuing with the current S3 credentials: {}", renewed.status());
  return *credentials_;
}

bool CredentialCache::ReplaceRejected(const Credentials& rejected, absl::Time now) {
  const absl::MutexLock lock(&mutex_, absl::Condition(this, &CredentialCache::IsIdle));
  if (credentials_ == rejected) RenewCredentials(now).IgnoreError();
  return credentials_ != rejected;
}

absl::StatusOr<Credentials> CredentialCache::RenewCredentials(absl::Time now) {
  is_renewing_ = true;
  mutex_.Unlock();
  absl::StatusOr<Credentials> renewed = source_();
  mutex_.Lock();
  is_renewing_ = false;
  if (!renewed.ok()) {
    GetCounter("lockstep_store_credential_errors_total", "Failed renewals of S3 credentials.")
        .Increment();
    renewal_time_ = now + kFailedRenewalInterval;
    return renewed;
  }
  credentials_ = *renewed;
  renewal_time_ = now + (renewed->expiration_time
                             ? std::max((*renewed->expiration_time - now) / 2, kMinRenewalInterval)
                             : kRereadInterval);
  return renewed;
}

bool CredentialCache::IsUsable(absl::Time now) const {
  return credentials_ && now < credentials_->expiration_time.value_or(absl::InfiniteFuture());
}

}  // namespace lockstep::store
