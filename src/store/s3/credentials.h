// S3 credentials, and their renewal before they expire.

#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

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

// Calls a source only when its credentials are due for renewal, and on a separate thread, so that a
// source that hangs blocks neither a caller with valid credentials nor the exit. Thread-safe.
class CredentialCache {
 public:
  explicit CredentialCache(CredentialSource source);

  // Starts a renewal after half of the lifetime, or every minute if the credentials state no
  // expiration time. Only without valid credentials does it wait for the renewal, for a few
  // seconds.
  absl::StatusOr<Credentials> GetCredentials(absl::Time now = absl::Now());

  // Call when S3 has refused `rejected`. Returns whether the source now has other credentials.
  bool ReplaceRejected(const Credentials& rejected, absl::Time now = absl::Now());

 private:
  struct State;
  // Shared with the thread of a renewal, which may outlive this object.
  const std::shared_ptr<State> state_;
};

}  // namespace lockstep::store
