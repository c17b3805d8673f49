// Reads the input as each kind of flag value. What parses must be in range, or survive formatting.

#include "builder/input/attribute_file.h"
#include "builder/input/shard_list.h"
#include "common/units.h"
#include "net/address.h"
#include "version/column_schema.h"

namespace lockstep::builder {
namespace {

void ParseAsEveryType(const std::string& text) {
  constexpr uint32_t kShardCount = 48;
  if (const auto duration = ParseDuration(text); duration.ok()) {
    LOCKSTEP_CHECK(ParseDuration(FormatDuration(*duration)).ok());
  }
  if (const auto size_bytes = ParseSize(text); size_bytes.ok()) {
    LOCKSTEP_CHECK(std::in_range<int64_t>(*size_bytes));
  }
  if (const auto address = ParseAddress(text); address.ok()) {
    LOCKSTEP_CHECK(address->host.size() < text.size());
  }
  if (const auto shards = ParseShardList({text}, kShardCount); shards.ok()) {
    LOCKSTEP_CHECK(!shards->empty() && shards->back() < kShardCount);
  }
  for (const v1::IdType type : {v1::ID_TYPE_UNSIGNED, v1::ID_TYPE_SIGNED}) {
    if (const auto id = version::ParseIntegerId(text, type); id.ok()) {
      LOCKSTEP_CHECK(version::ParseIntegerId(version::FormatIntegerId(*id, type), type) == id);
    }
  }
  version::ValidateStringId(text).IgnoreError();
  ParseAttributeArgument(text).IgnoreError();
}

}  // namespace
}  // namespace lockstep::builder

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  lockstep::builder::ParseAsEveryType({reinterpret_cast<const char*>(data), size});
  return 0;
}
