#include "net/json/search_json.h"

#include <cmath>

#include "common/text.h"
#include "net/json/json_reader.h"

namespace lockstep {

absl::Status ParseSearchJson(std::string_view text, google::protobuf::Message& request) {
  return JsonReader::Create(request)->ReadText(text, request.GetDescriptor()->name());
}

void SetRangeBound(long double bound, bool is_min, v1::AttributeRange& range) {
  const long double integer = is_min ? std::ceil(bound) : std::floor(bound);
  if (std::abs(bound) > kExactDoubleLimit && integer >= -0x1p63 && integer < 0x1p63) {
    is_min ? range.set_integer_min(integer) : range.set_integer_max(integer);
  } else {
    is_min ? range.set_min(bound) : range.set_max(bound);
  }
}

}  // namespace lockstep
