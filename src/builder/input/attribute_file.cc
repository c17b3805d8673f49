#include "builder/input/attribute_file.h"

#include <algorithm>
#include <charconv>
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

template <typename Number>
std::optional<Number> ParseNumber(std::string_view text) {
  Number number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc() || end != text.data() + text.size()) return std::nullopt;
  return number;
}

template <typename Number>
absl::StatusOr<std::string> EncodeNumber(Number number, ValueType type) {
  constexpr bool kIsFloat = std::is_floating_point_v<Number>;
  const auto value = static_cast<double>(number);
  if (std::isnan(value)) return "";
  if (type == ValueType::kString) {
    if (!kIsFloat) return fmt::to_string(number);
  } else if (type == ValueType::kInt64) {
    if constexpr (kIsFloat) {
      if (value == std::trunc(value) && std::abs(value) < 0x1p63)
        return index::EncodeInteger(value);
    } else if (std::in_range<int64_t>(number)) {
      return index::EncodeInteger(number);
    }
  } else if (std::string bytes = index::EncodeFloat(value, type);
             std::isfinite(index::DecodeFloat(bytes))) {
    return bytes;
  }
  return absl::InvalidArgumentError(
      fmt::format("{} is not a finite value of type {}", number, index::GetValueTypeName(type)));
}

absl::StatusOr<std::string> EncodeNumberText(std::string_view text, ValueType type) {
  if (text.empty()) return "";
  if (const auto integer = ParseNumber<int64_t>(text)) return EncodeNumber(*integer, type);
  if (const auto number = ParseNumber<double>(text)) return EncodeNumber(*number, type);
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

// Codes such as 007, 12E4 or 30 digits stay strings, because as numbers they could equal others.
ValueType InferTextType(const index::ValueList& lines) {
  bool has_integer = false;
  bool has_fraction = false;
  for (size_t row = 0; row < lines.GetRowCount(); ++row) {
    const std::string_view text = lines.GetValue(row);
    if (text.empty() || text == "nan" || text == "NaN") continue;
    const std::string_view digits = text.substr(text.starts_with('-') ? 1 : 0);
    if (digits.size() > 1 && digits[0] == '0' && absl::ascii_isdigit(digits[1])) {
      return ValueType::kString;
    }
    if (ParseNumber<int64_t>(text)) {
      has_integer = true;
    } else if (digits.find_first_of(".+-") != std::string_view::npos && ParseNumber<double>(text)) {
      has_fraction = true;
    } else {
      return ValueType::kString;
    }
  }
  if (has_fraction) return ValueType::kFloat64;
  return has_integer ? ValueType::kInt64 : ValueType::kString;
}

absl::StatusOr<index::Attribute> ReadTextAttribute(const AttributeFile& file) {
  index::ValueList lines;
  LOCKSTEP_RETURN_IF_ERROR(ReadTextLines(file.path, [&](std::string_view line) {
    const std::string value = NormalizeText(line);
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
  const auto encode_values = [&](const auto& values) {
    return EncodeRows(
        file.path, values.size(),
        [&](size_t row) { return EncodeNumber(values[row], attribute.type); }, attribute.values);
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
