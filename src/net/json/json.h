// Protobuf's JSON mapping, with snake_case names and default values written out.

#pragma once

#include <google/protobuf/message.h>

#include <string>
#include <string_view>

#include "common/status.h"

namespace lockstep {

enum class JsonLayout { kCompact, kIndented };

std::string FormatJson(const google::protobuf::Message& message,
                       JsonLayout layout = JsonLayout::kCompact);

// Fails with INVALID_ARGUMENT, also for an unknown field.
absl::Status ParseJson(std::string_view text, google::protobuf::Message& message);

}  // namespace lockstep
