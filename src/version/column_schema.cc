#include "version/column_schema.h"

#include <fmt/ranges.h>

#include "absl/strings/numbers.h"
#include "common/text.h"
#include "index/columns/columns.h"
#include "version/names.h"

namespace lockstep::version {

absl::Status ValidateColumnSchema(const internal::ColumnSchema& schema) {
  if (!v1::IdType_IsValid(schema.id_type())) {
    return absl::InvalidArgumentError("the id type is unknown");
  }
  if (static_cast<size_t>(schema.attributes_size()) > index::kMaxAttributeCount) {
    return absl::InvalidArgumentError(fmt::format("there are {} attributes; the limit is {}",
                                                  schema.attributes_size(),
                                                  index::kMaxAttributeCount));
  }
  std::string_view previous_name;
  for (const internal::AttributeSchema& attribute : schema.attributes()) {
    LOCKSTEP_RETURN_IF_ERROR(ValidateName("attribute", attribute.name()));
    if (attribute.name() <= previous_name) {
      return absl::InvalidArgumentError(
          fmt::format("attribute {} is repeated or out of order", QuoteText(attribute.name())));
    }
    if (!index::ParseValueType(attribute.type())) {
      return absl::InvalidArgumentError(fmt::format("attribute {} has the unknown type {}",
                                                    QuoteText(attribute.name()),
                                                    QuoteText(attribute.type())));
    }
    previous_name = attribute.name();
  }
  return absl::OkStatus();
}

std::string_view GetIdTypeName(v1::IdType id_type) {
  if (id_type == v1::ID_TYPE_STRING) return "string";
  return id_type == v1::ID_TYPE_SIGNED ? "signed" : "unsigned";
}

std::string DescribeColumns(const internal::ColumnSchema& schema) {
  std::vector<std::string> attributes;
  for (const internal::AttributeSchema& attribute : schema.attributes()) {
    attributes.push_back(fmt::format("{} ({})", attribute.name(), attribute.type()));
  }
  return fmt::format("{} ids and {}{}", GetIdTypeName(schema.id_type()),
                     attributes.empty() ? "no attributes" : "the attributes ",
                     fmt::join(attributes, ", "));
}

absl::StatusOr<index::ValueType> GetAttributeType(const internal::ColumnSchema& schema,
                                                  std::string_view name) {
  for (const internal::AttributeSchema& attribute : schema.attributes()) {
    if (attribute.name() != name) continue;
    if (const auto type = index::ParseValueType(attribute.type())) return *type;
  }
  return absl::InvalidArgumentError(fmt::format("there is no attribute {}; the version has {}",
                                                QuoteText(name), DescribeColumns(schema)));
}

bool AreTypesCompatible(const internal::ColumnSchema& left, const internal::ColumnSchema& right) {
  for (const internal::AttributeSchema& attribute : left.attributes()) {
    const absl::StatusOr<index::ValueType> type = GetAttributeType(right, attribute.name());
    const bool is_string = index::ParseValueType(attribute.type()) == index::ValueType::kString;
    if (type.ok() && is_string != (*type == index::ValueType::kString)) return false;
  }
  return (left.id_type() == v1::ID_TYPE_STRING) == (right.id_type() == v1::ID_TYPE_STRING);
}

absl::StatusOr<uint64_t> ParseIntegerId(std::string_view text, v1::IdType id_type) {
  // An invisible character that was pasted with a number cannot be part of it.
  const std::string digits = NormalizeText(text);
  if (id_type == v1::ID_TYPE_SIGNED) {
    if (int64_t id = 0; absl::SimpleAtoi(digits, &id)) return static_cast<uint64_t>(id);
  } else if (uint64_t id = 0; absl::SimpleAtoi(digits, &id)) {
    return id;
  }
  return absl::InvalidArgumentError(
      fmt::format("{} is not an id: expected an integer from {}", QuoteText(text),
                  id_type == v1::ID_TYPE_SIGNED ? "-2^63 to 2^63 - 1" : "0 to 2^64 - 1"));
}

std::string FormatIntegerId(uint64_t id, v1::IdType id_type) {
  return id_type == v1::ID_TYPE_SIGNED ? fmt::to_string(static_cast<int64_t>(id))
                                       : fmt::to_string(id);
}

absl::Status ValidateStringId(std::string_view string_id) {
  if (TrimText(string_id).size() != string_id.size()) {
    return absl::InvalidArgumentError(
        fmt::format("the string id {} starts or ends with whitespace or a byte order mark",
                    QuoteText(string_id)));
  }
  return ValidateText("the string id", string_id, index::kMaxValueBytes);
}

}  // namespace lockstep::version
