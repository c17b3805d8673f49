// Lets a fuzzer write JSON with valid field names.

#pragma once

#include <fmt/format.h>
#include <google/protobuf/descriptor.h>

#include <span>
#include <string>
#include <vector>

namespace lockstep {

// Returns `tokens`, and then "NAME": for each field of the messages of `file`.
inline std::vector<std::string> AddFieldNames(std::vector<std::string> tokens,
                                              const google::protobuf::FileDescriptor& file) {
  for (int type = 0; type < file.message_type_count(); ++type) {
    for (int field = 0; field < file.message_type(type)->field_count(); ++field) {
      tokens.push_back(fmt::format(R"("{}":)", file.message_type(type)->field(field)->name()));
    }
  }
  return tokens;
}

// Replaces each byte above 0x7F with one of `tokens`.
inline std::string ExpandTokens(std::span<const uint8_t> bytes,
                                std::span<const std::string> tokens) {
  std::string text;
  for (const uint8_t byte : bytes) {
    text += byte < 0x80 ? std::string(1, static_cast<char>(byte)) : tokens[byte % tokens.size()];
  }
  return text;
}

}  // namespace lockstep
