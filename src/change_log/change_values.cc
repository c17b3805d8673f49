#include "change_log/change_values.h"

#include <charconv>
#include <cmath>

#include "common/text.h"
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
  } else if (type == index::ValueType::kInt64) {
    value.set_integer_value(index::DecodeInteger(bytes));
  } else {
    value.set_float_value(index::DecodeFloat(bytes));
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

absl::Status CheckChangeFits(const v1::Change& change, const internal::ColumnSchema& columns) {
  const std::string& id = GetChangeId(change);
  if (!ConvertId(id, columns.id_type())) {
    if (!change.has_put() && !change.update().create_if_absent()) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("id {} is not an {} id", QuoteText(id),
                    columns.id_type() == v1::ID_TYPE_SIGNED ? "int64" : "unsigned integer"));
  }
  const auto& values = change.has_put() ? change.put().attributes() : change.update().attributes();
  for (const internal::AttributeSchema& attribute : columns.attributes()) {
    const auto value = values.find(attribute.name());
    const std::optional<index::ValueType> type = index::ParseValueType(attribute.type());
    if (value != values.end() && type && !ConvertValue(value->second, *type)) {
      return absl::FailedPreconditionError(
          fmt::format("the value of attribute {} of item {} does not fit type {}",
                      QuoteText(attribute.name()), QuoteText(id), attribute.type()));
    }
  }
  return absl::OkStatus();
}

}  // namespace lockstep::change_log
