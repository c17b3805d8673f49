#include "store/s3/write_claim.h"

#include <algorithm>

#include "absl/random/random.h"

namespace lockstep::store {

WriteClaim::WriteClaim(Store& store, const std::string& key)
    : store_(store),
      prefix_(fmt::format("claims/{}/", key)),
      claim_key_(fmt::format("{}{:016x}", prefix_, absl::Uniform<uint64_t>(absl::BitGen()))) {}

absl::Status WriteClaim::AcquireClaim() {
  if (!CheckHeld().ok()) {
    const TimePoint start_time = Clock::now();
    LOCKSTEP_RETURN_IF_ERROR(store_.PutObject(claim_key_, "", PutMode::kReplace));
    claim_time_ = start_time;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const auto claims, store_.ListObjects(prefix_));
  const auto own_claim = std::ranges::find(claims, claim_key_, &ObjectInfo::key);
  if (own_claim == claims.end()) {
    return absl::UnavailableError(fmt::format("the listing of {} lacks {}", prefix_, claim_key_));
  }
  for (const ObjectInfo& claim : claims) {
    if (claim.key == claim_key_ ||
        own_claim->modification_time - claim.modification_time > kClaimTimeout) {
      continue;
    }
    if (claim.key < claim_key_) ReleaseClaim();
    return absl::UnavailableError(fmt::format("another writer holds {}", claim.key));
  }
  return absl::OkStatus();
}

// The second half of the timeout is the margin for a request in flight.
absl::Status WriteClaim::CheckHeld() const {
  if (claim_time_ != TimePoint() && Clock::now() - claim_time_ < kClaimTimeout / 2) {
    return absl::OkStatus();
  }
  return absl::UnavailableError(fmt::format("{} has expired", claim_key_));
}

void WriteClaim::ReleaseClaim() {
  claim_time_ = {};
  // A claim that cannot be deleted expires.
  store_.DeleteObject(claim_key_).IgnoreError();
}

}  // namespace lockstep::store
