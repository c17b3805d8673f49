#include "manifest/names.h"

#include <google/protobuf/stubs/common.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"

namespace lockstep::manifest {

absl::Status ValidateName(std::string_view role, std::string_view name, size_t max_bytes) {
  if (name.empty() || name.size() > max_bytes) {
    return absl::InvalidArgumentError(
        fmt::format("the {} name has {} bytes, expected 1 to {}", role, name.size(), max_bytes));
  }
  const std::string text(name);
  if (!google::protobuf::internal::IsStructurallyValidUTF8(text) ||
      std::ranges::any_of(name, absl::ascii_iscntrl)) {
    return absl::InvalidArgumentError(
        fmt::format("the {} name \"{}\" must be UTF-8 without control characters", role,
                    absl::CHexEscape(text)));
  }
  return absl::OkStatus();
}

std::string EscapeName(std::string_view name) {
  std::string escaped;
  for (const char character : name) {
    // A leading dot would make "..", or a hidden file.
    if (absl::ascii_isalnum(character) || character == '-' || character == '_' ||
        (character == '.' && !escaped.empty())) {
      escaped.push_back(character);
    } else {
      escaped += fmt::format("%{:02X}", static_cast<unsigned char>(character));
    }
  }
  return escaped;
}

}  // namespace lockstep::manifest
