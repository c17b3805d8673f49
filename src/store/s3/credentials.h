// S3 credentials, and their renewal before they expire.

#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "absl/synchronization/mutex.h"
#include "absl/time/clock.h"
#include "common/status.h"

namespace lockstep::store {

struct Credentials {
  std::string access_key_id;
  std::string secret_access_key;
  // Empty for permanent credentials.
  std::string session_token;
  // Unset if the source states none.
  std::optional<absl::Time> expiration_time;

  bool operator==(const Credentials&) const = default;
};

// Reads or fetches the current credentials. May block. UNAVAILABLE means that a retry may succeed.
using CredentialSource = std::function<absl::StatusOr<Credentials>()>;

// Parses the document of a container endpoint, an instance role or a `credential_process`.
absl::StatusOr<Credentials> ParseJsonCredentials(std::string_view text);
// Parses the response to AssumeRoleWithWebIdentity.
absl::StatusOr<Credentials> ParseStsCredentials(std::string_view text);
// Fails if a field is missing, or has a character that cannot be part of an HTTP header.
absl::Status ValidateCredentials(const Credentials& credentials);

// Calls a source only when its credentials are due for renewal. Thread-safe.
class CredentialCache {
 public:
  explicit CredentialCache(CredentialSource source) : source_(std::move(source)) {}

  // Renews the credentials after half of their lifetime, or every minute if they state no
  // expiration time. While one caller renews, and if the renewal fails, the others continue with
  // the current credentials until those expire.
  absl::StatusOr<Credentials> GetCredentials(absl::Time now = absl::Now());

  // Call when S3 has refused `rejected`. Returns whether the source now has other credentials.
  bool ReplaceRejected(const Credentials& rejected, absl::Time now = absl::Now());

 private:
  absl::StatusOr<Credentials> RenewCredentials(absl::Time now)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  bool IsUsable(absl::Time now) const ABSL_SHARED_LOCKS_REQUIRED(mutex_);
  bool IsIdle() const ABSL_SHARED_LOCKS_REQUIRED(mutex_) { return !is_renewing_; }

  const CredentialSource source_;
  absl::Mutex mutex_;
  std::optional<Credentials> credentials_ ABSL_GUARDED_BY(mutex_);
  absl::Time renewal_time_ ABSL_GUARDED_BY(mutex_);
  bool is_renewing_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace lockstep::store
