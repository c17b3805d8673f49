// Parses the input as the changes of a write, with each byte above 0x7F replaced by a field name.
// A change that was not read must be empty.

#include <string>
#include <vector>

#include "net/json/write_json.h"
#include "net/testing/json_tokens.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const std::vector<std::string> kTokens =
      lockstep::AddFieldNames({"true", "null", R"("a")", "18446744073709551615", "1e39"},
                              *lockstep::v1::WriteRequest::descriptor()->file());
  const std::string text = R"({"changes":[{)" + lockstep::ExpandTokens({data, size}, kTokens);
  lockstep::v1::WriteRequest request;
  const auto unreadable_changes = lockstep::ParseWriteJson(text + "}]}", request);
  if (!unreadable_changes.ok()) return 0;
  for (const auto& [index, cause] : *unreadable_changes) {
    LOCKSTEP_CHECK(request.changes(static_cast<int>(index)).ByteSizeLong() == 0);
  }
  return 0;
}
