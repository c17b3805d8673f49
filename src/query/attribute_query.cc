#include "query/attribute_query.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "absl/strings/numbers.h"
#include "change_log/change_values.h"
#include "common/text.h"
#include "index/columns/numbers.h"
#include "version/column_schema.h"

namespace lockstep::query {
namespace {

using index::ValueType;

// Holds every double and every int64 exactly.
using Bound = long double;

// A written number that a float type lacks may be stored unrounded, so the range includes `bound`
// both as it is and rounded.
std::string EncodeFloatBound(double bound, ValueType type, bool is_upper) {
  const double rounded = index::RoundFloat(bound, type);
  if (std::isfinite(rounded) && (rounded > bound) == is_upper) bound = rounded;
  return index::EncodeFloat(bound, ValueType::kFloat64);
}

// `bound` is in the range of int64.
std::string EncodeIntegerBound(Bound bound) {
  return bound == std::floor(bound) ? index::EncodeInteger(static_cast<int64_t>(bound))
                                    : index::EncodeIntegerOrFraction(static_cast<double>(bound));
}

void EncodeBounds(Bound min, Bound max, ValueType type, internal::AttributeQuery::Range& range) {
  if (type != ValueType::kInt64) {
    range.set_min(EncodeFloatBound(static_cast<double>(min), type, /*is_upper=*/false));
    range.set_max(EncodeFloatBound(static_cast<double>(max), type, /*is_upper=*/true));
    // Rounding may have passed integers, which a write stores exactly.
    if (std::ceil(index::DecodeFloat(range.min())) < min ||
        std::floor(index::DecodeFloat(range.max())) > max) {
      range.set_exact_min(index::EncodeFloat(static_cast<double>(min), ValueType::kFloat64));
      range.set_exact_max(index::EncodeFloat(static_cast<double>(max), ValueType::kFloat64));
    }
    return;
  }
  min = std::max<Bound>(min, std::numeric_limits<int64_t>::min());
  max = std::min<Bound>(max, std::numeric_limits<int64_t>::max());
  // The bounds of an empty range may be outside int64.
  range.set_min(EncodeIntegerBound(min <= max ? min : 1));
  range.set_max(EncodeIntegerBound(min <= max ? max : 0));
}

// For a numeric type, a string is read as a number.
v1::AttributeValue ParseFilterValue(v1::AttributeValue value, ValueType type) {
  if (type == ValueType::kString || !value.has_string_value()) return value;
  const std::string text = value.string_value();
  if (int64_t integer = 0; absl::SimpleAtoi(text, &integer)) {
    value.set_integer_value(integer);
  } else if (const std::optional<long double> number = ParseNumber(text)) {
    value.set_float_value(static_cast<double>(*number));
  }
  return value;
}

absl::Status AddRange(const v1::AttributeRange& range, const internal::ColumnSchema& schema,
                      internal::AttributeQuery& query) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ValueType type,
                            version::GetAttributeType(schema, range.attribute()));
  if (type == ValueType::kString) {
    return absl::InvalidArgumentError(
        fmt::format("attribute {} holds strings, not numbers", QuoteText(range.attribute())));
  }
  Bound min = -std::numeric_limits<Bound>::infinity();
  Bound max = std::numeric_limits<Bound>::infinity();
  if (range.has_min()) min = range.min();
  if (range.has_max()) max = range.max();
  if (range.has_integer_min()) min = range.integer_min();
  if (range.has_integer_max()) max = range.integer_max();
  if (std::isnan(min) || std::isnan(max)) return absl::InvalidArgumentError("a bound is NaN");
  internal::AttributeQuery::Range& encoded = *query.add_ranges();
  encoded.set_attribute(range.attribute());
  EncodeBounds(min, max, type, encoded);
  return absl::OkStatus();
}

absl::Status AddValueSets(const v1::ValueCondition& condition, const internal::ColumnSchema& schema,
                          internal::AttributeQuery& query) {
  LOCKSTEP_ASSIGN_OR_RETURN(const ValueType type,
                            version::GetAttributeType(schema, condition.attribute()));
  const bool holds_any_number = std::ranges::find(schema.attributes(), condition.attribute(),
                                                  &internal::AttributeSchema::name)
                                    ->holds_any_number();
  for (const bool is_negated : {false, true}) {
    const auto& values = is_negated ? condition.none_of() : condition.any_of();
    if (values.empty()) continue;
    internal::AttributeQuery::ValueSet& value_set = *query.add_value_sets();
    value_set.set_attribute(condition.attribute());
    value_set.set_is_negated(is_negated);
    for (const v1::AttributeValue& value : values) {
      std::optional<std::string> bytes = EncodeFilterValue(value, type);
      // A write may have stored the value in another form than a build.
      if (const v1::AttributeValue parsed = ParseFilterValue(value, type);
          holds_any_number && change_log::CanHoldValue(parsed, type)) {
        std::string written = change_log::EncodeWrittenValue(parsed, type);
        if (bytes && *bytes != written) value_set.add_values(*std::move(bytes));
        bytes = std::move(written);
      }
      if (!bytes) {
        return absl::InvalidArgumentError(change_log::DescribeUnfitValue(
            condition.attribute(), index::GetValueTypeName(type), value));
      }
      value_set.add_values(*std::move(bytes));
    }
    // That spares each node the sort.
    std::sort(value_set.mutable_values()->pointer_begin(),
              value_set.mutable_values()->pointer_end(),
              [](const std::string* left, const std::string* right) { return *left < *right; });
  }
  return absl::OkStatus();
}

}  // namespace

std::optional<std::string> EncodeFilterValue(v1::AttributeValue value, ValueType type) {
  std::optional<std::string> bytes =
      change_log::ConvertValue(ParseFilterValue(std::move(value), type), type);
  if (bytes && bytes->empty()) bytes.reset();
  return bytes;
}

absl::StatusOr<internal::AttributeQuery> MakeAttributeQuery(const v1::SearchRequest& request,
                                                            const internal::ColumnSchema& schema) {
  internal::AttributeQuery query;
  for (const v1::AttributeRange& range : request.filter().ranges()) {
    LOCKSTEP_RETURN_IF_ERROR(AddContext(AddRange(range, schema, query), "filter.ranges"));
  }
  for (const v1::ValueCondition& condition : request.filter().values()) {
    LOCKSTEP_RETURN_IF_ERROR(AddContext(AddValueSets(condition, schema, query), "filter.values"));
  }
  const auto add_attribute = [&](const std::string& name, std::string_view field) {
    query.add_returned_attributes(name);
    return AddContext(version::GetAttributeType(schema, name).status(), field);
  };
  if (request.has_group_limit()) {
    LOCKSTEP_RETURN_IF_ERROR(add_attribute(request.group_limit().attribute(), "group_limit"));
  }
  for (const std::string& name : request.return_attributes()) {
    LOCKSTEP_RETURN_IF_ERROR(add_attribute(name, "return_attributes"));
  }
  return query;
}

}  // namespace lockstep::query
