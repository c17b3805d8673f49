// Parses the input as it is, and with each byte above 0x7F replaced by a field name or a value.
// What both ParseSearchJson and protobuf accept must give the same message.

#include <span>
#include <string>
#include <vector>

#include "net/catalog_fields.h"
#include "net/json.h"
#include "net/search_json.h"

namespace lockstep {
namespace {

std::vector<std::string> ListTokens() {
  std::vector<std::string> tokens = {"true", "null", R"("a")", "16777217", "-9007199254740993",
                                     "1e39"};
  const google::protobuf::FileDescriptor& file = *v1::SearchRequest::descriptor()->file();
  for (int type = 0; type < file.message_type_count(); ++type) {
    for (int field = 0; field < file.message_type(type)->field_count(); ++field) {
      tokens.push_back(fmt::format(R"("{}":)", file.message_type(type)->field(field)->name()));
    }
  }
  return tokens;
}

void CheckRequest(std::string_view text) {
  v1::BatchSearchRequest batch;
  ParseSearchJson(text, batch).IgnoreError();
  v1::SearchRequest request;
  v1::SearchRequest expected;
  // ParseSearchJson moves some ids and bounds to the catalog fields.
  if (ParseSearchJson(text, request).ok() && !HasCatalogFields(request) &&
      ParseJson(text, expected).ok()) {
    LOCKSTEP_CHECK(request.SerializeAsString() == expected.SerializeAsString());
  }
}

}  // namespace
}  // namespace lockstep

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  static const std::vector<std::string> kTokens = lockstep::ListTokens();
  lockstep::CheckRequest({reinterpret_cast<const char*>(data), size});
  std::string text = "{";
  for (const uint8_t byte : std::span(data, size)) {
    text += byte < 0x80 ? std::string(1, static_cast<char>(byte)) : kTokens[byte % kTokens.size()];
  }
  lockstep::CheckRequest(text + "}");
  return 0;
}
