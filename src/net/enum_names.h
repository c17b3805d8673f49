// The names of protobuf enum values in output, logs and metric labels.

#pragma once

#include <google/protobuf/descriptor.h>
#include <google/protobuf/generated_enum_reflection.h>

#include <string>

#include "absl/strings/ascii.h"

namespace lockstep {

// Returns the last word of the value's name in lowercase, such as "staging".
inline std::string GetEnumName(const google::protobuf::EnumValueDescriptor& value) {
  return absl::AsciiStrToLower(value.name().substr(value.name().rfind('_') + 1));
}

// Returns "unknown" for a value of a newer release.
template <typename Enum>
  requires google::protobuf::is_proto_enum<Enum>::value
std::string GetEnumName(Enum number) {
  const auto* const value = google::protobuf::GetEnumDescriptor<Enum>()->FindValueByNumber(number);
  return value != nullptr ? GetEnumName(*value) : "unknown";
}

}  // namespace lockstep
