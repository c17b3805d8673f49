#include <cstdint>

#include "store/s3/s3_config.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  namespace store = lockstep::store;
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  for (const auto& parsed : {store::ParseJsonCredentials(text), store::ParseStsCredentials(text)}) {
    LOCKSTEP_CHECK(!parsed.ok() || store::ValidateCredentials(*parsed).ok());
  }
  for (const auto& [key, value] : store::ParseSection(text, "profile", "default")) {
    LOCKSTEP_CHECK(!value.empty());
  }
  return 0;
}
