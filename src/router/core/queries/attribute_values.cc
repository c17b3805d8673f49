#include "router/core/queries/attribute_values.h"

#include "index/columns/numbers.h"

namespace lockstep::router {
namespace {

using index::ValueType;

// A written number may need more than the attribute's type, and a response has one list for all.
void AppendDouble(double number, v1::AttributeValues& values) {
  for (const int64_t integer : values.integers()) values.add_doubles(static_cast<double>(integer));
  for (const float narrow : values.floats()) values.add_doubles(index::WidenFloat(narrow));
  values.clear_integers();
  values.clear_floats();
  values.add_doubles(number);
}

}  // namespace

void AppendAttributeValue(std::string_view value, ValueType type, uint32_t hit_index,
                          v1::AttributeValues& values) {
  if (value.empty()) values.add_missing_indexes(hit_index);
  if (type == ValueType::kString) return values.add_strings(value.data(), value.size());
  if (value.size() == index::kFractionBytes) {
    return AppendDouble(index::DecodeFraction(value), values);
  }
  const bool is_number = value.size() == index::kNumberBytes;
  if (type == ValueType::kInt64) {
    const int64_t integer = is_number ? index::DecodeInteger(value) : 0;
    return values.doubles().empty() ? values.add_integers(integer)
                                    : values.add_doubles(static_cast<double>(integer));
  }
  const double number = is_number ? index::DecodeFloat(value) : 0;
  if (type == ValueType::kFloat64) return values.add_doubles(number);
  const auto narrow = static_cast<float>(number);
  if (narrow != number) return AppendDouble(number, values);
  return values.doubles().empty() ? values.add_floats(narrow)
                                  : values.add_doubles(index::WidenFloat(narrow));
}

}  // namespace lockstep::router
