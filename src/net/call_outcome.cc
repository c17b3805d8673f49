#include "net/call_outcome.h"

#include <algorithm>
#include <array>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"

namespace lockstep {

bool IsUnanswered(const absl::Status& status) {
  using enum absl::StatusCode;
  return std::ranges::count(
             std::array{kUnavailable, kDeadlineExceeded, kCancelled, kInternal, kUnknown},
             status.code()) > 0 ||
         (absl::IsResourceExhausted(status) && absl::StrContains(status.message(), "RST_STREAM"));
}

absl::Status DescribeDroppedWriteResponse(const absl::Status& cause) {
  return absl::UnavailableError(absl::StrCat(
      "the write may have been applied, but its response was dropped: ", cause.message()));
}

}  // namespace lockstep
