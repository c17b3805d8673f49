#include "common/status.h"

#include <spdlog/spdlog.h>

#include <cerrno>
#include <cstdlib>

namespace lockstep {

void FailCheck(std::string_view condition, std::source_location location) {
  spdlog::critical("{}:{}: check failed: {}", location.file_name(), location.line(), condition);
  std::abort();
}

absl::Status AddContext(const absl::Status& status, std::string_view context) {
  return status.ok() ? status : absl::Status(status.code(), fmt::format("{}: {}", context, status));
}

absl::Status MakeErrnoStatus(std::string_view context) {
  const int error_number = errno;
  return absl::ErrnoToStatus(error_number, std::string(context));
}

}  // namespace lockstep
