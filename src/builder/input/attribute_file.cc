#include "builder/input/attribute_file.h"

#include <algorithm>
#include <cmath>
#include <variant>

#include "absl/strings/match.h"
#include "builder/input/text_lines.h"
#include "builder/input/text_type.h"
#include "builder/input/vector_file.h"
#include "common/text.h"
#include "index/columns/numbers.h"
#include "version/names.h"

namespace lockstep::builder {
namespace {

using index::ValueType;

// `is_integer` is false for a fraction, and for a float that may be a rounded integer.
// `has_integer_form` is true for digits alone, and in an array of integers.
absl::StatusOr<std::string> EncodeNumber(long double number, bool is_integer, bool has_integer_form,
                                         ValueType type, bool allows_fractions) {
  if (std::isnan(number)) return "";
  const auto rounded = static_cast<double>(number);
  if (type == ValueType::kString) {
    if (is_integer && number >= -0x1p63 && number < 0x1p64)
      return number < 0 ? fmt::to_string(static_cast<int64_t>(number))
                        : fmt::to_string(static_cast<uint64_t>(number));
    return absl::InvalidArgumentError(
        fmt::format("{} is a number, but the attribute has type string", rounded));
  } else if (type == ValueType::kInt64) {
    if (is_integer && number >= -0x1p63 && number < 0x1p63) return index::EncodeInteger(number);
    if (!is_integer && std::isfinite(number) && std::abs(number) >= kExactDoubleLimit) {
      return absl::InvalidArgumentError(fmt::format(
          "the float {} may be a rounded integer; type int64 needs all of its digits", rounded));
    }
    if (allows_fractions && std::isfinite(number) && rounded != std::floor(rounded))
      return index::EncodeIntegerOrFraction(rounded);
  } else if (is_integer && std::isfinite(index::RoundFloat(rounded, type)) &&
             (has_integer_form ? index::RoundFloat(rounded, type) : rounded) != number) {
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

absl::StatusOr<std::string> EncodeNumberText(std::string_view text, size_t row, ValueType type,
                                             bool allows_fractions) {
  if (text.empty()) return "";
  if (const auto number = ParseNumber(text)) {
    const bool has_integer_form = text.find_first_of(".eE") == std::string_view::npos;
    return EncodeNumber(*number, IsExactInteger(*number, text), has_integer_form, type,
                        allows_fractions);
  }
  return absl::InvalidArgumentError(
      fmt::format("{} is not a number, but the attribute has type {}; in line {}, write a number "
                  "as 1250.5, or nothing for a missing value",
                  QuoteText(text), index::GetValueTypeName(type), row + 1));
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

bool IsNanText(std::string_view text) { return text == "nan" || text == "NaN"; }

// For a file without a declared type, whose inferred type is string.
absl::Status CheckLinesAreStrings(const AttributeFile& file, const index::ValueList& lines) {
  const std::optional<size_t> row = FindIrregularNumber(lines);
  if (!row) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "{0}: row {1} (line {2}): {3} is not a plain number, so attribute \"{4}\" would be stored as "
      "strings although it seems to be numeric; write numbers as 1250.5 and a missing value as an "
      "empty line, or declare strings with --attribute {4}:string=FILE",
      file.path, *row, *row + 1, QuoteText(lines.GetValue(*row)), file.name));
}

absl::StatusOr<ConvertedAttribute> ReadTextAttribute(const AttributeFile& file,
                                                     std::optional<ValueType> stored_type) {
  index::ValueList lines;
  LOCKSTEP_RETURN_IF_ERROR(ReadTextValues(file.path, [&](std::string_view value) {
    lines.AppendValue(file.type != ValueType::kString && IsNanText(value) ? "" : value);
    return value.empty() ? absl::OkStatus()
                         : version::ValidateText("the value", value, index::kMaxValueBytes);
  }));
  const ValueType file_type = file.type ? *file.type : InferTextType(lines);
  const ValueType type = stored_type.value_or(file_type);
  if (!file.type && !stored_type && type == ValueType::kString)
    LOCKSTEP_RETURN_IF_ERROR(CheckLinesAreStrings(file, lines));
  const bool has_numbers_as_strings = type == ValueType::kString && file_type != type;
  if (type == ValueType::kString && file.type.value_or(type) == type) {
    return ConvertedAttribute{{file.name, type, std::move(lines)}, has_numbers_as_strings};
  }
  // Text without a declared type may have any notation of a float.
  const bool may_have_codes =
      file_type == ValueType::kString && (file.type || type == ValueType::kInt64);
  const auto encode_row = [&](size_t row) -> absl::StatusOr<std::string> {
    const std::string_view text = lines.GetValue(row);
    LOCKSTEP_ASSIGN_OR_RETURN(std::string value,
                              EncodeNumberText(text, row, type, file.allows_fractions));
    if (!may_have_codes || value.empty() || !IsCode(text)) return value;
    return absl::InvalidArgumentError(fmt::format(
        "{0} is a string, but the attribute has type {1}; only a full build changes the type, and "
        "--attribute {2}:{1}=FILE reads the value as a number",
        QuoteText(text), index::GetValueTypeName(type), file.name));
  };
  ConvertedAttribute result{{file.name, type}, has_numbers_as_strings};
  LOCKSTEP_RETURN_IF_ERROR(
      EncodeRows(file.path, lines.GetRowCount(), encode_row, result.attribute.values));
  return result;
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

absl::StatusOr<ConvertedAttribute> ReadArrayAttribute(const AttributeFile& file,
                                                      std::optional<ValueType> stored_type) {
  LOCKSTEP_ASSIGN_OR_RETURN(const NumberArray array, ReadNumberFile(file.path));
  const ValueType file_type = file.type.value_or(GetArrayType(array));
  index::Attribute attribute = {file.name, stored_type.value_or(file_type)};
  const bool widens_fractions = array.element_type.kind == 'f' &&
                                GetArrayType(array) != ValueType::kFloat64 &&
                                (attribute.type == ValueType::kFloat64 ||
                                 (attribute.type == ValueType::kInt64 && file.allows_fractions));
  const auto encode_values = [&]<typename Number>(const std::vector<Number>& values) {
    const auto encode_row = [&](size_t row) {
      long double number = values[row];
      if (widens_fractions && number != std::rint(number)) {
        number = index::WidenFloat(static_cast<float>(number));
      }
      const bool is_integer = std::is_integral_v<Number> ||
                              (std::abs(number) < kExactDoubleLimit && number == std::rint(number));
      return EncodeNumber(number, is_integer, std::is_integral_v<Number>, attribute.type,
                          file.allows_fractions);
    };
    return EncodeRows(file.path, values.size(), encode_row, attribute.values);
  };
  LOCKSTEP_RETURN_IF_ERROR(std::visit(encode_values, array.values));
  const bool has_numbers_as_strings =
      attribute.type == ValueType::kString && file_type != attribute.type;
  return ConvertedAttribute{std::move(attribute), has_numbers_as_strings};
}

absl::StatusOr<ConvertedAttribute> ReadAttribute(const AttributeFile& file,
                                                 std::optional<ValueType> stored_type) {
  return absl::EndsWithIgnoreCase(file.path, ".npy") ? ReadArrayAttribute(file, stored_type)
                                                     : ReadTextAttribute(file, stored_type);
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
    file.is_string_alternative = file.name.ends_with(":if-string");
    file.type = file.is_string_alternative ? ValueType::kString
                                           : index::ParseValueType(file.name.substr(colon + 1));
    if (!file.type) {
      return absl::InvalidArgumentError(fmt::format(
          "the type in {} is not string, int64, float16, float32 or float64", QuoteText(argument)));
    }
    file.name.resize(colon);
  }
  LOCKSTEP_RETURN_IF_ERROR(version::ValidateName("attribute", file.name));
  return file;
}

absl::StatusOr<index::Attribute> ReadAttributeFile(const AttributeFile& file) {
  LOCKSTEP_ASSIGN_OR_RETURN(ConvertedAttribute result, ReadAttribute(file, std::nullopt));
  return std::move(result.attribute);
}

absl::StatusOr<ConvertedAttribute> ReadAttributeFile(const AttributeFile& file, ValueType type) {
  return ReadAttribute(file, type);
}

}  // namespace lockstep::builder
