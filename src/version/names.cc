#include "version/names.h"

#include <google/protobuf/stubs/common.h>

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"

namespace lockstep::version {

absl::Status ValidateText(std::string_view subject, std::string_view text, size_t max_bytes) {
  if (text.empty() || text.size() > max_bytes) {
    return absl::InvalidArgumentError(
        fmt::format("{} has {} bytes, expected 1 to {}", subject, text.size(), max_bytes));
  }
  if (!google::protobuf::internal::IsStructurallyValidUTF8(text.data(), text.size()) ||
      std::ranges::any_of(text, absl::ascii_iscntrl)) {
    return absl::InvalidArgumentError(
        fmt::format("{} \"{}\" must be UTF-8 without control characters", subject,
                    absl::CHexEscape({text.data(), text.size()})));
  }
  return absl::OkStatus();
}

absl::Status ValidateName(std::string_view role, std::string_view name, size_t max_bytes) {
  return ValidateText(fmt::format("the {} name", role), name, max_bytes);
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

}  // namespace lockstep::version
