// The error policy: an expected failure is returned as an absl::Status, and a broken invariant
// stops the process.

#pragma once

#include <fmt/format.h>

#include <source_location>
#include <string>
#include <string_view>
#include <utility>

#include "absl/status/status.h"
#include "absl/status/statusor.h"

#define LOCKSTEP_RETURN_IF_ERROR(expression)                                  \
  do {                                                                        \
    if (absl::Status returned_status = (expression); !returned_status.ok()) { \
      return returned_status;                                                 \
    }                                                                         \
  } while (false)

#define LOCKSTEP_JOIN_TOKENS(left, right) left##right
#define LOCKSTEP_JOIN_EXPANDED(left, right) LOCKSTEP_JOIN_TOKENS(left, right)

// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define LOCKSTEP_ASSIGN_OR_RETURN_AS(result, target, ...) \
  auto result = (__VA_ARGS__);                            \
  if (!result.ok()) return std::move(result).status();    \
  target = *std::move(result)
// NOLINTEND(bugprone-macro-parentheses)

// Usage: LOCKSTEP_ASSIGN_OR_RETURN(const std::string bytes, ReadFile(path));
#define LOCKSTEP_ASSIGN_OR_RETURN(target, ...) \
  LOCKSTEP_ASSIGN_OR_RETURN_AS(LOCKSTEP_JOIN_EXPANDED(result_, __COUNTER__), target, __VA_ARGS__)

// Stops the process if `condition` is false, in every build type.
#define LOCKSTEP_CHECK(condition) \
  ((condition) ? static_cast<void>(0) : ::lockstep::FailCheck(#condition))

namespace lockstep {

[[noreturn]] void FailCheck(std::string_view condition,
                            std::source_location location = std::source_location::current());

// Returns `status` with "<context>: " before its message. An OK status stays OK.
absl::Status AddContext(const absl::Status& status, std::string_view context);

// Returns the status for the current errno, with the message "<context>: <strerror>".
absl::Status MakeErrnoStatus(std::string_view context);

}  // namespace lockstep

// Formats a status as its message.
template <>
struct fmt::formatter<absl::Status> : fmt::formatter<std::string_view> {
  auto format(const absl::Status& status, fmt::format_context& context) const {
    return fmt::formatter<std::string_view>::format(
        {status.message().data(), status.message().size()}, context);
  }
};
