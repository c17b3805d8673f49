#include "builder/input/attribute_file.h"

#include <algorithm>
#include <cmath>
#include <variant>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "builder/input/text_lines.h"
#include "builder/input/vector_file.h"
#include "common/text.h"
#include "manifest/names.h"

namespace lockstep::builder {
namespace {

using index::ValueType;

// `is_integer` is false for a fraction, and for a float that may be a rounded integer.
absl::StatusOr<std::string> EncodeNumber(long double number, bool is_integer, ValueType type) {
  if (std::isnan(number)) return "";
  const auto rounded = static_cast<double>(number);
  if (type == ValueType::kString) {
    if (is_integer)
      return number < 0 ? fmt::to_string(static_cast<int64_t>(number))
                        : fmt::to_string(static_cast<uint64_t>(number));
  } else if (type == ValueType::kInt64) {
    if (is_integer && number >= -0x1p63 && number < 0x1p63) return index::EncodeInteger(number);
    if (!is_integer && std::isfinite(number) && std::abs(number) >= kExactDoubleLimit) {
      return absl::InvalidArgumentError(fmt::format(
          "the float {} may be a rounded integer; type int64 needs all of its digits", rounded));
    }
  } else if (is_integer && rounded != number) {
    return absl::InvalidArgumentError(
        fmt::format("type {} would round the integer {:.0f}; use type int64 or string",
                    index::GetValueTypeName(type), number));
  } else if (std::string bytes = index::EncodeFloat(rounded, type);
             std::isfinite(index::DecodeFloat(bytes))) {
    return bytes;
  }
  return absl::InvalidArgumentError(
      fmt::format("{} is not a finite value of type {}", rounded, index::GetValueTypeName(type)));
}

absl::StatusOr<std::string> EncodeNumberText(std::string_view text, ValueType type) {
  if (text.empty()) return "";
  if (const auto number = ParseNumber(text))
    return EncodeNumber(*number, IsExactInteger(*number, text), type);
  return absl::InvalidArgumentError(fmt::format("{} is not a number, but the attribute has type {}",
                                                QuoteText(text), index::GetValueTypeName(type)));
}

template <typename Encode>
absl::Status EncodeRows(const std::string& path, size_t row_count, Encode encode_row,
                        index::ValueList& values) {
  for (size_t row = 0; row < row_count; ++row) {
    const absl::StatusOr<std::string> value = encode_row(row);
    if (!value.ok()) return AddContext(value.status(), fmt::format("{}: row {}", path, row));
    values.AppendValue(*value);
  }
  return absl::OkStatus();
}

// Codes such as 007, +49, 12E4 or 30 digits stay strings, because as numbers they could equal
// others. Integers with a decimal point are float64, unless that would round one.
ValueType InferTextType(const index::ValueList& lines) {
  bool has_number = false;
  bool has_float_syntax = false;
  bool has_fraction = false;
  bool has_large_integer = false;
  for (size_t row = 0; row < lines.GetRowCount(); ++row) {
    const std::string_view text = lines.GetValue(row);
    if (text.empty() || text == "nan" || text == "NaN") continue;
    const std::string_view digits = text.substr(text.starts_with('-') ? 1 : 0);
    const std::optional<long double> number = ParseNumber(text);
    const bool is_code = digits.starts_with('+') ||
                         (digits.size() > 1 && digits[0] == '0' && absl::ascii_isdigit(digits[1]));
    if (!number || is_code) return ValueType::kString;
    has_number = true;
    if (digits.find_first_of(".+-") != std::string_view::npos) {
      has_float_syntax = true;
      has_fraction |= !IsExactInteger(*number, text);
    } else if (!std::ranges::all_of(digits, absl::ascii_isdigit) || *number < -0x1p63 ||
               *number >= 0x1p63) {
      return ValueType::kString;
    }
    has_large_integer |= *number != static_cast<double>(*number);
  }
  if (has_fraction || (has_float_syntax && !has_large_integer)) return ValueType::kFloat64;
  return has_number ? ValueType::kInt64 : ValueType::kString;
}

absl::StatusOr<index::Attribute> ReadTextAttribute(const AttributeFile& file) {
  index::ValueList lines;
  LOCKSTEP_RETURN_IF_ERROR(ReadTextValues(file.path, [&](std::string_view value) {
    lines.AppendValue(value);
    return value.empty() ? absl::OkStatus()
                         : manifest::ValidateText("the value", value, index::kMaxValueBytes);
  }));
  const ValueType type = file.type ? *file.type : InferTextType(lines);
  if (type == ValueType::kString) return index::Attribute{file.name, type, std::move(lines)};
  index::Attribute attribute = {file.name, type};
  LOCKSTEP_RETURN_IF_ERROR(EncodeRows(
      file.path, lines.GetRowCount(),
      [&](size_t row) { return EncodeNumberText(lines.GetValue(row), type); }, attribute.values));
  return attribute;
}

ValueType GetArrayType(const NumberArray& array) {
  if (array.element_type.kind == 'f') {
    if (array.element_type.size_bytes == 2) return ValueType::kFloat16;
    return array.element_type.size_bytes == 4 ? ValueType::kFloat32 : ValueType::kFloat64;
  }
  const auto* const values = std::get_if<std::vector<uint64_t>>(&array.values);
  const bool fits =
      values == nullptr || std::ranges::all_of(*values, std::in_range<int64_t, uint64_t>);
  return fits ? ValueType::kInt64 : ValueType::kString;
}

absl::StatusOr<index::Attribute> ReadArrayAttribute(const AttributeFile& file) {
  LOCKSTEP_ASSIGN_OR_RETURN(const NumberArray array, ReadNumberFile(file.path));
  index::Attribute attribute = {file.name, file.type.value_or(GetArrayType(array))};
  const auto encode_values = [&]<typename Number>(const std::vector<Number>& values) {
    const auto encode_row = [&](size_t row) {
      const long double number = values[row];
      const bool is_integer = std::is_integral_v<Number> ||
                              (std::abs(number) < kExactDoubleLimit && number == std::rint(number));
      return EncodeNumber(number, is_integer, attribute.type);
    };
    return EncodeRows(file.path, values.size(), encode_row, attribute.values);
  };
  LOCKSTEP_RETURN_IF_ERROR(std::visit(encode_values, array.values));
  return attribute;
}

}  // namespace

absl::StatusOr<AttributeFile> ParseAttributeArgument(std::string_view argument) {
  const size_t separator = argument.find('=');
  if (separator == std::string_view::npos || separator + 1 == argument.size()) {
    return absl::InvalidArgumentError(
        fmt::format("expected NAME=FILE or NAME:TYPE=FILE, got {}", QuoteText(argument)));
  }
  AttributeFile file = {std::string(argument.substr(0, separator)),
                        std::string(argument.substr(separator + 1))};
  if (const size_t colon = file.name.rfind(':'); colon != std::string::npos) {
    file.type = index::ParseValueType(file.name.substr(colon + 1));
    if (!file.type) {
      return absl::InvalidArgumentError(fmt::format(
          "the type in {} is not string, int64, float16, float32 or float64", QuoteText(argument)));
    }
    file.name.resize(colon);
  }
  LOCKSTEP_RETURN_IF_ERROR(manifest::ValidateName("attribute", file.name));
  return file;
}

absl::StatusOr<index::Attribute> ReadAttributeFile(const AttributeFile& file) {
  return absl::EndsWithIgnoreCase(file.path, ".npy") ? ReadArrayAttribute(file)
                                                     : ReadTextAttribute(file);
}

}  // namespace lockstep::builder
