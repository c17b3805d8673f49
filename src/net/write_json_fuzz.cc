// Parses the input as the changes of a write, with each byte above 0x7F replaced by a field name.
// A change that was not read must be empty.

#include <span>
#include <string>
#include <vector>

#include "net/write_json.h"

namespace lockstep {
namespace {

std::vector<std::string> ListTokens() {
  std::vector<std::string> tokens = {"true", "null", R"("a")", "18446744073709551615", "1e39"};
  const google::protobuf::FileDescriptor& file = *v1::WriteRequest::descriptor()->file();
  for (int type = 0; type < file.message_type_count(); ++type) {
    for (int field = 0; field < file.message_type(type)->field_count(); ++field) {
      tokens.push_back(fmt::format(R"("{}":)", file.message_type(type)->field(field)->name()));
    }
  }
  return tokens;
}

}  // namespace
}  // namespace lockstep

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const std::vector<std::string> kTokens = lockstep::ListTokens();
  std::string text = R"({"changes":[{)";
  for (const uint8_t byte : std::span(data, size)) {
    text += byte < 0x80 ? std::string(1, static_cast<char>(byte)) : kTokens[byte % kTokens.size()];
  }
  lockstep::v1::WriteRequest request;
  const auto unreadable_changes = lockstep::ParseWriteJson(text + "}]}", request);
  if (!unreadable_changes.ok()) return 0;
  for (const auto& [index, cause] : *unreadable_changes) {
    LOCKSTEP_CHECK(request.changes(static_cast<int>(index)).ByteSizeLong() == 0);
  }
  return 0;
}
