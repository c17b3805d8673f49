// The file of one attribute: a numeric .npy array, or UTF-8 text with one value per line. NaN and
// an empty line are missing values, but the text nan is a value if the declared type is string.

#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/status.h"
#include "index/columns/columns.h"

namespace lockstep::builder {

struct AttributeFile {
  std::string name;
  std::string path;
  // By default, an array keeps its float type, and its integers are int64 or, if one is too large,
  // strings. Text is int64 if all lines are plain integers, else float64 if all are plain numbers.
  // Text that is numeric apart from a few lines needs a declared type.
  // No type rounds an integer above 2^53: such a row is an error.
  std::optional<index::ValueType> type;
  // The file replaces the other one of `name` if the base stores that attribute as strings.
  bool is_string_alternative = false;
  // An int64 attribute takes numbers with a fraction too. See index::EncodeIntegerOrFraction.
  bool allows_fractions = false;
};

// Reads NAME=FILE or NAME:TYPE=FILE.
absl::StatusOr<AttributeFile> ParseAttributeArgument(std::string_view argument);

absl::StatusOr<index::Attribute> ReadAttributeFile(const AttributeFile& file);

struct ConvertedAttribute {
  index::Attribute attribute;
  // The type is string, and the file has numbers, which are stored as their digits.
  bool has_numbers_as_strings = false;
};

// Reads values for an attribute that has `type` already. Fails for one that this would change: a
// code such as 007 in a numeric type, or a fraction of a numeric type in a string.
absl::StatusOr<ConvertedAttribute> ReadAttributeFile(const AttributeFile& file,
                                                     index::ValueType type);

}  // namespace lockstep::builder
