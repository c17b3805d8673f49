#include "change_log/change_values.h"

#include <charconv>
#include <cmath>

#include "common/text.h"
#include "index/columns/numbers.h"
#include "index/columns/string_ids.h"

namespace lockstep::change_log {
namespace {

std::optional<std::string> ConvertNumber(double number, index::ValueType type) {
  if (!std::isfinite(number) || type == index::ValueType::kString) return std::nullopt;
  if (type == index::ValueType::kInt64) {
    if (number != std::trunc(number) || std::abs(number) >= kExactDoubleLimit) return std::nullopt;
    return index::EncodeInteger(static_cast<int64_t>(number));
  }
  std::string bytes = index::EncodeFloat(number, type);
  if (!std::isfinite(index::DecodeFloat(bytes))) return std::nullopt;
  return bytes;
}

// Two spellings of one number would be two items in a checkpoint.
template <typename Integer>
std::optional<uint64_t> ParseCanonicalId(std::string_view id) {
  Integer number = 0;
  const auto [end, error] = std::from_chars(id.data(), id.data() + id.size(), number);
  const bool has_leading_zero = id.starts_with("-0") || (id.size() > 1 && id.front() == '0');
  if (error != std::errc() || end != id.data() + id.size() || has_leading_zero) return std::nullopt;
  return static_cast<uint64_t>(number);
}

// Holds every double and every int64 exactly.
using Number = long double;

// A string counts if it is an int64 in its only spelling.
std::optional<Number> GetNumber(const v1::AttributeValue& value) {
  if (value.has_integer_value()) return value.integer_value();
  if (value.has_float_value() && std::isfinite(value.float_value())) return value.float_value();
  const std::optional<uint64_t> bits = ParseCanonicalId<int64_t>(value.string_value());
  return bits ? std::optional<Number>(static_cast<int64_t>(*bits)) : std::nullopt;
}

}  // namespace

const std::string& GetChangeId(const v1::Change& change) {
  if (change.has_put()) return change.put().id();
  if (change.has_update()) return change.update().id();
  if (change.has_add_vector()) return change.add_vector().id();
  return change.delete_().id();
}

std::optional<uint64_t> ConvertId(std::string_view id, v1::IdType id_type) {
  if (id_type == v1::ID_TYPE_STRING) return index::HashStringId(id);
  return id_type == v1::ID_TYPE_SIGNED ? ParseCanonicalId<int64_t>(id)
                                       : ParseCanonicalId<uint64_t>(id);
}

bool FitsIdType(std::string_view id, v1::IdType id_type) {
  return id_type == v1::ID_TYPE_STRING || ConvertId(id, id_type).has_value();
}

bool MayCreateItem(const v1::Change& change) {
  return change.has_put() || change.update().create_if_absent();
}

bool HasValueType(const v1::AttributeValue& value, index::ValueType type) {
  if (type == index::ValueType::kString) return value.has_string_value();
  const std::optional<std::string> bytes = ConvertValue(value, type);
  return bytes && (type == index::ValueType::kInt64 || !value.has_integer_value() ||
                   Number{index::DecodeFloat(*bytes)} == value.integer_value());
}

bool CanHoldValue(const v1::AttributeValue& value, index::ValueType type) {
  if (type == index::ValueType::kString) {
    return value.has_string_value() || value.has_integer_value();
  }
  const std::optional<Number> number = GetNumber(value);
  if (!number) return false;
  return type == index::ValueType::kInt64 ? *number >= -0x1p63 && *number < 0x1p63
                                          : *number == static_cast<double>(*number);
}

std::string EncodeWrittenValue(const v1::AttributeValue& value, index::ValueType type) {
  if (!CanHoldValue(value, type)) return ConvertValue(value, type).value_or("");
  if (type == index::ValueType::kString) return FormatValue(value);
  const Number number = *GetNumber(value);
  if (type == index::ValueType::kInt64) {
    return value.has_float_value() ? index::EncodeIntegerOrFraction(value.float_value())
                                   : index::EncodeInteger(static_cast<int64_t>(number));
  }
  const bool is_rounded =
      value.has_float_value() && std::isfinite(index::RoundFloat(value.float_value(), type));
  return index::EncodeFloat(static_cast<double>(number),
                            is_rounded ? type : index::ValueType::kFloat64);
}

std::optional<std::string> ConvertValue(const v1::AttributeValue& value, index::ValueType type) {
  switch (value.value_case()) {
    case v1::AttributeValue::kStringValue:
      if (type != index::ValueType::kString) return std::nullopt;
      return value.string_value();
    case v1::AttributeValue::kIntegerValue:
      if (type == index::ValueType::kInt64) return index::EncodeInteger(value.integer_value());
      return ConvertNumber(static_cast<double>(value.integer_value()), type);
    case v1::AttributeValue::kFloatValue:
      return ConvertNumber(value.float_value(), type);
    default:
      return std::nullopt;
  }
}

v1::AttributeValue DecodeValue(std::string_view bytes, index::ValueType type) {
  v1::AttributeValue value;
  if (type == index::ValueType::kString) {
    value.set_string_value(std::string(bytes));
  } else if (bytes.size() == index::kFractionBytes) {
    value.set_float_value(index::DecodeFraction(bytes));
  } else if (type == index::ValueType::kInt64) {
    value.set_integer_value(index::DecodeInteger(bytes));
  } else {
    const double number = index::DecodeFloat(bytes);
    // A written integer may be stored with more precision than the type has.
    const auto narrow = static_cast<float>(number);
    const bool is_float32 = type != index::ValueType::kFloat64 && narrow == number;
    value.set_float_value(is_float32 ? index::WidenFloat(narrow) : number);
  }
  return value;
}

std::string FormatValue(const v1::AttributeValue& value) {
  if (value.has_string_value()) return value.string_value();
  return value.has_integer_value() ? fmt::to_string(value.integer_value())
                                   : fmt::to_string(value.float_value());
}

std::string DescribeUnfitValue(std::string_view attribute, std::string_view type_name,
                               const v1::AttributeValue& value) {
  return fmt::format(
      "attribute {} has type {}, which cannot hold {}", QuoteText(attribute), type_name,
      value.has_string_value() ? QuoteText(value.string_value()) : FormatValue(value));
}

}  // namespace lockstep::change_log
