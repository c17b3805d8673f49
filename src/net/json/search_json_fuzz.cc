// Parses the input as it is, and with each byte above 0x7F replaced by a field name or a value.
// What both ParseSearchJson and protobuf accept must give the same message.

#include <string>
#include <vector>

#include "net/json/catalog_fields.h"
#include "net/json/json.h"
#include "net/json/search_json.h"
#include "net/testing/json_tokens.h"

namespace lockstep {
namespace {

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
  static const std::vector<std::string> kTokens =
      lockstep::AddFieldNames({"true", "null", R"("a")", "16777217", "-9007199254740993", "1e39"},
                              *lockstep::v1::SearchRequest::descriptor()->file());
  lockstep::CheckRequest({reinterpret_cast<const char*>(data), size});
  const std::string text = "{" + lockstep::ExpandTokens({data, size}, kTokens);
  lockstep::CheckRequest(text + "}");
  return 0;
}
