#include "router/core/queries/attribute_values.h"

namespace lockstep::router {

using index::ValueType;

void AppendAttributeValue(std::string_view value, ValueType type, uint32_t hit_index,
                          v1::AttributeValues& values) {
  const bool is_number = value.size() == index::kNumberBytes;
  if (value.empty()) values.add_missing_indexes(hit_index);
  if (type == ValueType::kString) {
    values.add_strings(value.data(), value.size());
  } else if (type == ValueType::kInt64) {
    values.add_integers(is_number ? index::DecodeInteger(value) : 0);
  } else if (type == ValueType::kFloat64) {
    values.add_doubles(is_number ? index::DecodeFloat(value) : 0);
  } else {
    values.add_floats(is_number ? static_cast<float>(index::DecodeFloat(value)) : 0);
  }
}

}  // namespace lockstep::router
